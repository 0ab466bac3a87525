package tables

import (
	"cmp"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Undoing is what an undo would do to one table.
type Undoing struct {
	Table string
	// Retention is the one that it would have, and Hidden a span outside of which the orders hide none of its rows.
	Retention *logpb.Policy
	Hidden    model.Span
}

// Rehearse is for an undo that CheckUndo has passed. It returns the tables in order.
func (v *View) Rehearse(indexes []uint64) (all []Undoing) {
	for _, name := range v.tablesOf(indexes) {
		t := v.Table(name)
		undoing := Undoing{Table: name, Retention: t.Retention, Hidden: spans.Nowhere}
		for _, index := range slices.Backward(indexes) {
			for _, d := range t.deletesAt(index) {
				undoing.Hidden = spans.Hull(undoing.Hidden, d.Span)
			}
			switch record := v.Revocable(index); {
			case record.Kind == kindPatterns && slices.Contains(record.Tables, name):
				undoing.Retention = beforeOf(record, name).GetRetention()
			case record.Table != name:
			case record.Kind == kindDrop && undoing.Retention == nil:
				undoing.Retention = beforeOf(record, name).Retention
			case record.Kind == kindRetention:
				undoing.Retention = record.Policy
				for veiled := range t.veiled.Spans(model.AllTime()) {
					undoing.Hidden = spans.Hull(undoing.Hidden, veiled)
				}
			}
		}
		all = append(all, undoing)
	}
	for _, index := range indexes {
		all = append(all, v.heirsOf(v.Revocable(index))...)
	}
	slices.SortStableFunc(all, func(a, b Undoing) int { return cmp.Compare(a.Table, b.Table) })
	return slices.CompactFunc(all, func(a, b Undoing) bool { return a.Table == b.Table })
}

// tablesOf returns, in order, those that some revocable orders name, and all that rollups join to them.
func (v *View) tablesOf(indexes []uint64) (names []string) {
	for _, index := range indexes {
		record := v.recordOf(index)
		names = append(append(names, record.Tables...), v.family(record.Table)...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// revoke takes some orders back, newest first, and turns its own order into the record of that.
func (s *State) revoke(order *logpb.Order, env jobs.Env) error {
	indexes := order.GetRevoke().Indexes
	if err := s.CheckUndo(indexes, env.Catalog, env.Clock.Now); err != nil {
		return err
	}
	first, names := s.Revocable(indexes[0]), s.tablesOf(indexes)
	undone := map[uint64]bool{}
	for _, index := range slices.Backward(indexes) {
		record := s.Revocable(index)
		retention := s.Table(record.Table).Retention
		s.revert(record, env)
		if record.HidOldSums {
			s.remakeUpper(names, env)
		}
		if record.Kind == kindDrop { // It has kept every row, whatever retention the name has been given since.
			retention = nil
		}
		shortens := keepOf(retention) > keepOf(s.Table(record.Table).Retention)
		if shortens && (record.Kind == kindRetention || record.Kind == kindDrop && !s.asReleased()) {
			s.linger(index, retention)
		} else {
			s.close([]uint64{index}, names)
		}
		undone[index] = true
	}
	s.hiddenErasures, _ = takeOut(s.hiddenErasures, indexes, indexOfErasure)
	s.forgetObstacles(names, undone)
	// A rollup that is under way may have read too little.
	s.jobs.VoidWhere(func(job *logpb.Job) bool { return job.Kind == jobs.Rollup && slices.Contains(names, job.Table) })
	s.uncover(names, env)
	s.release(names, env)

	undo := &logpb.Undone{Id: order.GetRevoke().Id, Indexes: indexes, LeftOut: indexes, Since: first.At}
	for _, name := range names {
		undo.Tables = append(undo.Tables, &logpb.Undone_Table{Name: name})
	}
	order.Table, order.Action = first.Table, &logpb.Order_Undo{Undo: undo}
	return nil
}

// linger takes an order whose undo has ended a retention, which may be nil, in favour of a shorter one. The rows between them are only veiled,
// until a window after the order would have been final. So this undo too destroys nothing, and to set the longer retention again repairs it.
func (s *State) linger(index uint64, longer *logpb.Policy) {
	record := s.amend(index)
	if record.Kind == kindDrop { // All that is left of it is a change of one table's retention.
		s.unguard(cow.Without(record.Tables, func(name string) bool { return name == record.Table }), map[uint64]bool{index: true})
		record.Kind, record.Tables = kindRetention, []string{record.Table}
		record.Spans, record.Before, record.Standing, record.WrittenFrom = nil, nil, nil, nil
		for _, later := range s.earlierRetentions(record.Table, notFinal) { // The end of a later one's window would end this one's.
			if later.Index > index {
				prolong(s.amend(later.Index))
			}
		}
	}
	record.Undone, record.Policy, record.Obstacles = true, longer, nil
	prolong(record)
}

// prolong gives an order a second window. One whose first has yet to begin has all of that left.
func prolong(record *logpb.Revocable) {
	if record.Due != 0 {
		record.Due = spans.Plus(record.Due, record.Window)
	}
}

func (s *State) forgetObstacles(names []string, undone map[uint64]bool) {
	isUndone := func(o *logpb.Revocable_Obstacle) bool { return undone[o.Index] }
	for _, guard := range s.guardsAround(names...) {
		if slices.ContainsFunc(guard.Obstacles, isUndone) {
			record := s.amend(guard.Index)
			record.Obstacles = slices.DeleteFunc(record.Obstacles, isUndone)
		}
	}
}

// uncover follows rows coming back into view. It ends the watches and folds of their tables, which are in order.
func (s *State) uncover(names []string, env jobs.Env) {
	for _, name := range names {
		s.edit(name).Switched = env.At.Index
		s.hidden = append(s.hidden, Hidden{Table: name, Untold: true})
	}
	s.doubtSurveys(func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	}, env)
	s.lastSwitch = env.At.Index
}
