package ingest

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// flusher saves writes: it uploads their points, then commits all of the files as one change.
// It never deletes an object. One that was not committed is left to Keelson's orphan sweep.
type flusher struct {
	uploader
	room *room
}

func newFlusher(c host.Catalog, objects host.Uploader, r *room) *flusher {
	return &flusher{uploader{catalog: c, objects: objects, lane: &r.lane}, r}
}

// flush gives each write its outcome.
func (f *flusher) flush(writes []write) {
	var begun []*txn.Write
	for _, w := range writes {
		begun = append(begun, w.Write)
	}
	txn.CommitAll(begun, func(ctx context.Context, draft txn.Draft) (model.Change, error) {
		var wanted []write
		for _, i := range draft.Writes {
			wanted = append(wanted, writes[i])
		}
		return f.build(ctx, draft, wanted)
	})
}

// build uploads the points of some writes that no delete has taken. A table keeps its last upload if that holds just those.
func (f *flusher) build(ctx context.Context, draft txn.Draft, writes []write) (change model.Change, err error) {
	timed := f.room.timeFlush(writes)
	defer func() { f.room.endFlush(timed, err == nil, ctx.Err() != nil) }()
	if change.Origins, err = f.origins(writes); err != nil {
		return change, err
	}
	tables, uploads := standing(draft, writes)
	change.Schemas = describeColumns(f.catalog, tables)
	for table, u := range uploads {
		u.content.origin = change.Origins[table]
		if last := u.writes[0].uploads.current[table]; last != nil && last.content == u.content && last.left == 0 {
			uploads[table] = last
			delete(tables, table)
		}
	}
	objects, err := f.encode(ctx, tables, draft.Version, change.Origins)
	if err != nil {
		return change, fmt.Errorf("nothing was written: %w", err)
	}
	f.room.noteEncoded(timed, objects)
	unsynced := f.skipsArchive(writes)
	for i := range objects {
		objects[i].unsynced, objects[i].weight = unsynced, timed.weight
	}
	assign(uploads, writes)
	if leftOut := f.sendAll(ctx, objects, uploads, writes); len(leftOut) > 0 {
		return change, txn.LeftOut(leftOut)
	}
	for _, u := range uploads {
		change.Add = append(change.Add, u.files...)
	}
	if unsynced && !slices.ContainsFunc(change.Add, func(file model.File) bool { return !file.IsUnsynced() }) {
		change.Durability = model.Replicated
	}
	return change, nil
}

// skipsArchive reports whether none of some writes asks to wait for the archive. They wait all the same unless the key
// of each of their files is marked, since a restore could not tell otherwise where it has lost points.
func (f *flusher) skipsArchive(writes []write) bool {
	return f.catalog.Level() >= host.UnsyncedLevel && !slices.ContainsFunc(writes, func(w write) bool { return !w.noSync })
}

func (f *flusher) encode(ctx context.Context, tables map[string][]*points.Pile, version uint64, origins map[string]string) ([]tableObject, error) {
	if len(tables) == 0 {
		return nil, nil
	}
	return cores.Do(ctx, f.catalog.Resources().Cores(model.FlushWork), func() ([]tableObject, error) {
		return encode(ctx, tables, version, origins, f.rounds.files(), f.catalog)
	})
}

// assign tells each write which uploads now hold its points.
func assign(byTable map[string]*upload, writes []write) {
	for _, w := range writes {
		w.uploads.current = make(map[string]*upload, len(w.tables))
	}
	for table, one := range byTable {
		for _, w := range one.writes {
			w.uploads.current[table] = one
		}
	}
}

// origins returns those that the writes name. The log is asked even where this node knows the answer, since
// the table may be dropped, and taken by another, before the change lands.
//
// A sender that shares a table never narrows its origin, and sets none once it has had rows. That would shut out the other senders.
func (f *flusher) origins(writes []write) (map[string]string, error) {
	origins := map[string]string{}
	for _, w := range writes {
		for table := range w.tables {
			policy := f.catalog.Policy(table)
			named, first := w.origin, origin(policy.Origin)
			switch {
			case named == "" && first.isBucket(): // The table has got its bucket since the write passed the door.
				return nil, model.Refuse(model.Precondition, "table %q takes points from %s", table, first)
			case named == "", w.shares && first == "" && (policy.HasFiles || policy.Schema != nil): // A schema outlives the files.
				continue
			case first.agrees(named) && (len(named) < len(first) || w.shares && first != ""):
				named = first
			}
			if other := origins[table]; other != "" && other != string(named) {
				return nil, txn.ErrNotTogether
			}
			origins[table] = string(named)
		}
	}
	return origins, nil
}
