package tables

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// A hold lists the tables whose objects it may keep, so that it holds up no erasure in another. A rollup counts as its raw
// table too, since the link between them may be gone by the time of a delete.

// maxHeldTables bounds that list. A hold with more has none.
const maxHeldTables = 1024

// ListTables returns a hold's list with some more tables in it.
func (v *View) ListTables(list []uint64, tables iter.Seq[string]) []uint64 {
	listed := map[uint64]bool{xxhash.Sum64String(""): true} // So that of an empty cluster is not empty.
	for _, hash := range list {
		listed[hash] = true
	}
	for table := range tables {
		listed[xxhash.Sum64String(table)], listed[xxhash.Sum64String(v.Root(table))] = true, true
		if len(listed) > maxHeldTables {
			return nil
		}
	}
	return slices.Sorted(maps.Keys(listed))
}

// addHold extends a hold's list, since it also keeps what has left the catalog between its backup and now.
func (s *State) addHold(order *logpb.Order, env jobs.Env) error {
	hold := order.GetHold()
	if s.lastEmptied > hold.Index { // No record names that table, so the hold may keep any.
		hold.Tables = nil
	}
	if len(hold.Tables) > 0 {
		names := slices.AppendSeq(s.deletedFromSince(hold.Index), env.Catalog.Tables())
		hold.Tables = s.ListTables(hold.Tables, slices.Values(names))
	}
	return s.garbage.AddHold(hold, order.By, env)
}

// deletedFromSince returns the tables that a delete or a drop after an index has reached, and may have emptied.
func (v *View) deletedFromSince(index uint64) (names []string) {
	for erasure := range v.Erasures() {
		if erasure.Finished != 0 && erasure.Finished <= index {
			break
		}
		if erasure.Delete.Index > index {
			names = append(names, tablesReached(erasure)...)
		}
	}
	return names
}

func tablesReached(erasure *logpb.Erasure) []string {
	names := []string{erasure.Table, cmp.Or(erasure.Record.GetRaw(), erasure.Table)}
	for _, part := range erasure.Parts {
		names = append(names, part.Table)
	}
	return names
}

// HoldsOn returns the holds that may keep an object of some tables, which had left the catalog by an index.
func (v *View) HoldsOn(tables []string, index uint64, clock jobs.Clock) []*logpb.Hold {
	return slices.DeleteFunc(v.HoldsBefore(index, clock), func(h *logpb.Hold) bool { return !v.mayKeep(h, tables) })
}

// HoldsOver returns the holds that may keep an object with rows of a finished delete, other than an adopted original.
func (v *View) HoldsOver(erasure *logpb.Erasure, clock jobs.Clock) []*logpb.Hold {
	return v.HoldsOn(tablesReached(erasure), erasure.Finished, clock)
}

// mayKeep is true of any hold from a history that a restore has ended, since that keeps objects by their age.
func (v *View) mayKeep(h *logpb.Hold, tables []string) bool {
	isListed := func(table string) bool { return slices.Contains(h.Tables, xxhash.Sum64String(table)) }
	return h.Lost || len(h.Tables) == 0 || slices.ContainsFunc(tables, func(table string) bool { return isListed(table) || isListed(v.Root(table)) })
}
