package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// The bucket lags behind the log, by a long way if the writers could not reach it. So a restore
// leaps to a round number at least this far above all that the bucket has seen.
const (
	indexLeap = 1_000_000_000
	termLeap  = 10_000
)

// Report says what a restore keeps, and what may have been lost.
type Report struct {
	Cluster string `json:"cluster"`
	// Alive is set if the cluster still saves changes, so that the restore cannot be applied.
	Alive bool `json:"alive"`
	// Unheard are the addresses of the writers that could not be asked whether they have stopped.
	Unheard []string `json:"unheard"`
	// Source is the state that is restored. Every later change is lost, but for Deletes.
	Source Point `json:"source"`
	Files  int   `json:"files"`
	// Reached is the highest index of the old cluster that the bucket knows of.
	Reached uint64 `json:"reached"`
	// Newer is a checkpoint in the bucket that holds more than the source.
	Newer *Point `json:"newerCheckpoint,omitempty"`
	// Deletes are those that came after the source. They are complete up to the index DeletesKnown.
	Deletes      []Delete `json:"deletes"`
	DeletesKnown uint64   `json:"deletesKnownUpTo"`
	// Missing are the source's files whose objects have been deleted since. They are left out.
	Missing []MissingFile `json:"missing"`
	// Unlisted are the objects that the source does not know. They hold any rows that were written,
	// or moved by compaction, after it.
	Unlisted []Object `json:"unlisted"`
	// Start is where the new epoch begins.
	Start Point `json:"start"`
}

// Point is a place in a cluster's history.
type Point struct {
	Epoch uint64    `json:"epoch"`
	Index uint64    `json:"index"`
	Term  uint64    `json:"term"`
	Time  time.Time `json:"time,omitzero"`
}

// MissingFile is a file whose object is gone.
type MissingFile struct {
	Key     string    `json:"key"`
	Table   string    `json:"table"`
	MinTime time.Time `json:"minTime"`
	MaxTime time.Time `json:"maxTime"`
	Rows    uint64    `json:"rows"`
}

// Object is an object in the bucket.
type Object struct {
	Key      string    `json:"key"`
	Bytes    int64     `json:"bytes"`
	Modified time.Time `json:"modified"`
	// Index, unless it is zero, ranks its rows among those of the lost history.
	Index uint64 `json:"index,omitempty"`
}

// Restore is a restore that has been worked out, and has changed nothing yet.
type Restore struct {
	Report

	store  bucket.Store
	source *state.State
	lost   []model.File
	// later is the state at Newer, or nil.
	later *state.View

	watch     Watch
	addresses []string
	found     look
}

// Survey works out a restore from source, which it takes over, or from the bucket's newest checkpoint if
// that is nil. It only reads, so it harms no cluster that is still running.
func Survey(ctx context.Context, store bucket.Store, source *state.State, watch Watch) (*Restore, error) {
	r := &Restore{store: store, source: source, watch: watch, Report: Report{Unheard: []string{}}}
	err := r.awaitStillness(ctx)
	if r.Alive = errors.Is(err, ErrAlive); err != nil && !r.Alive {
		return nil, err
	}
	if err := r.chooseSource(ctx); err != nil {
		return nil, err
	}
	view := r.source.View()
	r.Cluster, r.Source = view.Roster().Cluster, pointOf(view.Summary())
	for _, owner := range []string{r.found.claim.ID, r.found.head.Cluster} {
		if owner != "" && owner != r.Cluster {
			return nil, fmt.Errorf("the state is of cluster %s, but the bucket belongs to cluster %s", r.Cluster, owner)
		}
	}
	r.DeletesKnown = max(r.DeletesKnown, r.Source.Index)
	r.Reached = max(r.Source.Index, r.found.reached.Index)
	r.Start = Point{
		Epoch: max(r.Source.Epoch, r.found.epoch) + 1,
		Index: (r.Reached/indexLeap + 2) * indexLeap,
		Term:  (max(r.Source.Term, r.found.reached.Term)/termLeap + 2) * termLeap,
	}
	return r, r.compare(ctx, view)
}

func (r *Restore) chooseSource(ctx context.Context) (err error) {
	if r.source == nil {
		r.source, err = checkpoint.Load(ctx, machine.System(), r.store, checkpoint.AnyEpoch)
		if errors.Is(err, snapshot.ErrNone) {
			err = errors.New("the bucket holds no checkpoint; check the bucket and its prefix, or restore from a backup file")
		}
		return err
	}
	r.learnLater(ctx)
	return nil
}

func (r *Restore) compare(ctx context.Context, view *state.View) error {
	r.Missing, r.Unlisted, r.Deletes = []MissingFile{}, []Object{}, append([]Delete{}, r.Deletes...)
	inventory, err := TakeInventory(ctx, r.store, view, func(o bucket.Object) error {
		r.Unlisted = append(r.Unlisted, Object{Key: o.Key, Bytes: o.Size, Modified: o.Modified.UTC()})
		return nil
	})
	if err != nil {
		return err
	}
	for file, size := range inventory.Mismatches() {
		if size == Absent {
			r.lost = append(r.lost, file)
			r.Missing = append(r.Missing, MissingFile{file.Key, file.Table, instant(file.Span.Min), instant(file.Span.Max), file.Rows})
		}
	}
	r.rankUnlisted()
	slices.SortStableFunc(r.Unlisted, func(a, b Object) int { return a.Modified.Compare(b.Modified) })
	r.Files = view.Catalog().Len() - len(r.lost)
	return nil
}

func pointOf(s *logpb.Summary) Point {
	return Point{s.GetRoster().GetEpoch(), s.GetIndex(), s.GetTerm(), instant(s.GetWall())}
}

func instant(nanos int64) time.Time { return time.Unix(0, nanos).UTC() }
