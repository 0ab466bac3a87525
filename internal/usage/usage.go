// Package usage measures what a cluster stores, by table. The catalog has the sizes of its files. Those of the objects that have
// left it are looked up in the bucket, by listings that skip the files between them.
package usage

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// batchKeys bounds the keys that are in memory at once.
const batchKeys = 200_000

// Table holds bytes, in the classes of api.TableUsage.
type Table struct {
	Name                     string
	Live, Hidden, Held, Dead uint64
}

// Stored is what a cluster has in its bucket, apart from the objects that it does not know of.
type Stored struct {
	// Tables is in order.
	Tables []*Table
	Own    uint64
	// Unsized counts the objects that were not looked up before the context ended. OwnIncomplete is the like for Own.
	Unsized       uint64
	OwnIncomplete bool
}

// Measure needs a whole catalog. When ctx ends it returns what it has, and says what that lacks.
func Measure(ctx context.Context, view *state.View, store bucket.Store) (stored Stored, err error) {
	all := tables{}
	all.addFiles(view.ForClients())
	if stored.Own, err = sizeOfOwn(ctx, store); err != nil && ctx.Err() == nil {
		return stored, err
	}
	stored.OwnIncomplete = err != nil

	for batch := range batchesOf(all.unsizedGarbage(view)) {
		unsized, err := lookUp(ctx, store, batch)
		if err != nil && ctx.Err() == nil {
			return stored, err
		}
		stored.Unsized += unsized
	}
	stored.Tables = slices.SortedFunc(maps.Values(all), func(a, b *Table) int { return strings.Compare(a.Name, b.Name) })
	return stored, nil
}

type tables map[string]*Table

func (all tables) named(name string) *Table {
	if all[name] == nil {
		all[name] = &Table{Name: name}
	}
	return all[name]
}

func (all tables) addFiles(view *state.View) {
	for size := range view.Catalog().Sizes(0, func(string) uint64 { return 0 }) {
		t := all.named(size.Table)
		t.Hidden = hiddenBytes(view, size.Table)
		t.Live = size.Bytes - t.Hidden
	}
}

func hiddenBytes(view *state.View, table string) (bytes uint64) {
	if t, oldest := view.Jobs().Table(table), (&model.File{Span: model.AllTime()}); !t.MayHide(oldest) && !t.Veils(oldest.Span) {
		return 0
	}
	for _, file := range view.RowsAfter(model.Selection{Table: table, Span: model.AllTime()}, catalog.Cursor{}) {
		if file != nil && isAllHidden(file) {
			bytes += file.Bytes
		}
	}
	return bytes
}

// isAllHidden is false of a file that only deletes of some series touch, since only its rows could tell.
func isAllHidden(file *model.File) bool {
	var hidden spans.Timeline
	for _, span := range file.Expired {
		hidden.Add(span)
	}
	for _, d := range file.PendingDeletes {
		if len(d.Tags) == 0 && d.Striping.All() {
			hidden.Add(d.Span)
		}
	}
	return hidden.Covers(file.Span)
}

// unsizedGarbage adds up the tombstones that have a size, and yields the others.
func (all tables) unsizedGarbage(view *state.View) iter.Seq[wanted] {
	return func(yield func(wanted) bool) {
		for t, held := range garbageOf(view) {
			if strings.HasPrefix(t.Key, model.OwnPrefix) { // It is a checkpoint, or stands for an adopted original.
				continue
			}
			table := all.named(t.Burial.GetTable())
			sum := &table.Dead
			if held {
				sum = &table.Held
			}
			if known := t.Burial.GetBytes(); known > 0 {
				*sum += known
			} else if !yield(wanted{t.Key, sum}) {
				return
			}
		}
	}
}

// garbageOf yields each object that has left the catalog and is yet to be deleted, and whether a hold keeps it.
func garbageOf(view *state.View) iter.Seq2[garbage.Tombstone, bool] {
	return func(yield func(garbage.Tombstone, bool) bool) {
		clock := jobs.Clock(view.Clock())
		for t := range view.Jobs().Held(clock) {
			if !yield(t, true) {
				return
			}
		}
		for t, stays := range view.Jobs().Queued(&logpb.Collection{Now: clock.Now}) {
			if !stays && !yield(t, false) {
				return
			}
		}
	}
}

func batchesOf(all iter.Seq[wanted]) iter.Seq[[]wanted] {
	return func(yield func([]wanted) bool) {
		var batch []wanted
		for object := range all {
			if batch = append(batch, object); len(batch) == batchKeys {
				if !yield(batch) {
					return
				}
				batch = batch[:0]
			}
		}
		yield(batch)
	}
}

func sizeOfOwn(ctx context.Context, store bucket.Store) (bytes uint64, _ error) {
	for object, err := range bucket.Objects(ctx, store, model.OwnPrefix) {
		if err != nil {
			return bytes, err
		}
		bytes += uint64(object.Size)
	}
	return bytes, nil
}
