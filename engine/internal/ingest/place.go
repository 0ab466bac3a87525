package ingest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// place is where a flush stands among all writes and deletes, whenever its commit lands.
//
// It is an index that was reserved after the writes arrived, so they override all that was answered before.
// They are committed only if their clients are still there after that. So whatever a client does once it has
// given up has a higher index, and wins.
//
// Below placeLevel the indexes are zero, and a flush stands where it lands.
type place struct {
	// version is the reserved index, which the rows carry.
	version uint64
	// deletes holds, by table, those that were saved after version and up to asOf.
	deletes map[string][]model.Delete
	asOf    uint64
	// took is how long the log did to reserve it.
	took time.Duration
}

func reserve(ctx context.Context, c host.Catalog) (*place, error) {
	if c.Level() < host.PlaceLevel {
		return &place{}, nil
	}
	began := time.Now()
	index, err := c.Reserve(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCommitRefused, err)
	}
	return &place{version: index, asOf: index, took: time.Since(began)}, nil
}

// lateCommit is when a commit that should have been answered is looked into.
const lateCommit = 300 * time.Millisecond

// commitWhileSaving leaves a change in doubt as soon as the cluster is found to have no majority. That is safe only
// for one that has its place, and so undoes nothing if it lands after all.
func commitWhileSaving(ctx context.Context, c host.Catalog, change model.Change, usual time.Duration) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	if change.AsOf != 0 {
		defer time.AfterFunc(lateCommit+2*usual, func() {
			if _, err := c.Reserve(ctx); host.ReasonOf(err) == model.NoMajority {
				giveUp()
			}
		}).Stop()
	}
	_, err := c.Commit(ctx, change)
	return err
}

// catchUp learns of the deletes that have overtaken the flush, and reports whether there are new ones.
func (p *place) catchUp(ctx context.Context, c host.Catalog) bool {
	deletes, through, err := c.DeletesAfter(ctx, p.version)
	if err != nil {
		return false
	}
	known := p.asOf
	p.deletes, p.asOf = deletes, through
	for _, ofTable := range deletes {
		if slices.ContainsFunc(ofTable, func(d model.Delete) bool { return d.Index > known }) {
			return true
		}
	}
	return false
}

// standing returns, by table, the rows of some writes that no known delete has taken, and how many they are.
func (p *place) standing(writes []write) (tables map[string][]*points.Pile, rows int) {
	tables = map[string][]*points.Pile{}
	for _, w := range writes {
		for table, pile := range w.tables {
			if pile = withoutDeleted(pile, p.deletes[table]); len(pile.Times) > 0 {
				tables[table], rows = append(tables[table], pile), rows+len(pile.Times)
			}
		}
	}
	return tables, rows
}

func withoutDeleted(pile *points.Pile, deletes []model.Delete) *points.Pile {
	if len(deletes) == 0 {
		return pile
	}
	var kept []points.Run
	for row := range uint32(len(pile.Times)) {
		tag := func(name string) string { return pile.TagOf(row, name) }
		// A flush's files are in the shard with no name.
		if !slices.ContainsFunc(deletes, func(d model.Delete) bool { return (d.Shard == nil || *d.Shard == "") && d.Hides(pile.Times[row], tag) }) {
			kept = points.AppendRun(kept, points.Run{From: row, To: row + 1})
		}
	}
	rest := new(points.Pile)
	rest.Add(&pile.Vectors, kept, 0)
	return rest
}
