package tables

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// A change is made as of one index and saved at a later one. A delete in between has overtaken it, and
// must win, or a write that was held up would bring erased rows back.

// maxOvertaken bounds a change's files times the deletes since it was made. Every node spends time on each
// pair while it applies nothing else, and keeps it for its watches.
const maxOvertaken = 100_000

// Backdate makes the files of a change subject to the deletes that have overtaken it. It refuses the change
// if one of those is no longer pending in a file's table: that delete may have been called finished.
func (v *View) Backdate(add []model.File, asOf uint64) error {
	pairs := 0
	for erasure := range v.erasuresAfter(asOf) {
		if erasure == nil {
			return model.Refuse(model.Conflict, "the change is as of index %d, and the deletes since then are no longer all known", asOf)
		}
		if pairs += len(add); pairs > maxOvertaken {
			return model.Refuse(model.Conflict, "the change is as of index %d, and its files times the deletes since then are over %d: commit fewer files at once, or as of a later index", asOf, maxOvertaken)
		}
		overtaker := pendingDelete(erasure.Delete)
		for i := range add {
			file := add[i]
			if v.Table(file.Table).Rollup != nil && v.Root(file.Table) == v.Root(erasure.Table) {
				return model.Refuse(model.Conflict, "the change is as of index %d, and a delete of table %q has come since", asOf, erasure.Table)
			}
			if file.AsOf = asOf; !v.concerns(&overtaker, erasure.Table, &file) {
				continue
			}
			pending := v.Table(file.Table).deletesAfter(overtaker.Index - 1)
			// A delete that names a rollup may be pending below it, but must take no row that a raw table would show.
			if file.Table != erasure.Table || len(pending) == 0 || pending[0].Index != overtaker.Index {
				return model.Refuse(model.Conflict, "the change is as of index %d, and the delete %s of table %q at index %d may take rows of file %s: leave those out, and commit as of a later index",
					asOf, overtaker.ID, erasure.Table, overtaker.Index, file.ID)
			}
			add[i].AsOf = cmp.Or(add[i].AsOf, asOf)
		}
	}
	return nil
}

// insertPending is hide for a delete that has its index already, and may be pending.
func (s *State) insertPending(table string, record *logpb.RowDelete) {
	t := s.edit(table)
	place, pending := slices.BinarySearchFunc(t.Deletes, record.Index, func(d PendingDelete, index uint64) int { return cmp.Compare(d.Index, index) })
	if !pending {
		t.setDeletes(slices.Insert(slices.Clone(t.Deletes), place, pendingDelete(record)))
	}
}

// concerns reports whether a delete from a table may take rows of a file, or what a rollup would make of them.
func (v *View) concerns(d *PendingDelete, table string, file *model.File) bool {
	if file.Table == table {
		return d.Touches(file)
	}
	return file.Table == v.Root(table) && v.Table(table).Rollup.align(d.Span).Overlaps(file.Span)
}

// DeletesAfter returns the users' deletes and drops that were saved after an index, by the table that they name.
func (v *View) DeletesAfter(index uint64) map[string][]model.Delete {
	deletes := map[string][]model.Delete{}
	for erasure := range v.erasuresAfter(index) {
		if erasure != nil {
			deletes[erasure.Table] = append(deletes[erasure.Table], pendingDelete(erasure.Delete).Delete)
		}
	}
	return deletes
}

// erasuresAfter yields the erasures that were ordered after an index, and last nil if some may have been forgotten.
func (v *View) erasuresAfter(index uint64) iter.Seq[*logpb.Erasure] {
	return func(yield func(*logpb.Erasure) bool) {
		for erasure := range v.openBackward() {
			if erasure.Delete.GetIndex() <= index {
				break
			}
			if !yield(erasure) {
				return
			}
		}
		for erasure := range v.Erased() {
			if erasure.Finished <= index {
				return
			}
			if erasure.Delete.GetIndex() > index && !yield(erasure) {
				return
			}
		}
		if v.ForgottenErasures() > 0 {
			yield(nil)
		}
	}
}
