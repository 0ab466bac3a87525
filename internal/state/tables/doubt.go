package tables

import (
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A restore loses points that the state never knew of, and an upgrade inherits records that may be wrong. So both stop
// vouching for what they cannot tell, and leave it to an operator who knows better.

// ForgetSince follows BeginEpoch. Any table may have taken points between the restored state's time and now,
// and so may those that were then still on their way.
func (s *State) ForgetSince(since int64, withFiles iter.Seq[string], env jobs.Env) {
	if s.trusting {
		return
	}
	for name := range withFiles {
		if s.checkRoom(name) == nil {
			s.edit(name)
		}
	}
	for _, t := range s.SortedTables() {
		if t.Rollup != nil {
			continue
		}
		var delay int64
		for r := range s.RollupsOf(t.Name) {
			delay = max(delay, r.Delay)
		}
		s.doubtForGood(t.Name, model.Span{Min: spans.Plus(min(since, env.Clock.Wall), -delay), Max: env.Clock.Latest()})
	}
}

// markUntraced precedes a table's first rollup, since the raise may not have known the table.
func (s *State) markUntraced(table string) {
	if s.untracedUntil != 0 && s.Table(table).Rollup == nil {
		s.markGone(table, spans.Through(s.untracedUntil))
	}
}

// doubt records that a raw table may have been given points which neither it nor any of its rollups has.
func (s *State) doubt(table string, span model.Span) {
	s.markGone(table, span)
	for r := range s.RollupsOf(table) {
		s.markShort(r, span)
	}
}

// planLeft is for an object that was not taken back. If it is a rollup's, its raw rows may have gone since.
func (v *View) planLeft(table string, span model.Span) (plan, error) {
	root := v.Root(table)
	if r := v.Table(table).Rollup; r != nil {
		span = r.align(span)
	}
	return plan{apply: func(s *State, _ jobs.Env) { s.doubt(root, span) }}, v.checkRoom(root)
}

// planVouch takes an operator's word that the rollups of a table lack no point in a span. That covers neither
// what is before a rollup's start nor what a retention has taken. A window that the span cuts is judged anew.
func (v *View) planVouch(table string, span model.Span) (plan, error) {
	if v.Table(table).Rollup != nil {
		return plan{}, model.Refuse(model.Precondition, "table %q holds rollups; vouch for %q, which reaches every rollup above it", table, v.Root(table))
	}
	if v.Table(table) == blank {
		return plan{}, errNoPolicy(table, jobs.Rollup)
	}
	return plan{apply: func(s *State, env jobs.Env) {
		lost := spans.TimelineOf(s.Table(table).expired.Spans(span))
		for r := range s.RollupsOf(table) {
			lost.AddAll(r.windows.Frozen().Spans(span))
		}
		for held := range lost.Gaps(span, 1) {
			s.edit(table).gone.Cut(held)
		}
		s.edit(table).unchecked.Cut(span)
		s.vouchForTexts(table, span)
		for _, r := range slices.Collect(s.above(table)) {
			s.vouch(s.edit(r.Into).Rollup, span, env)
		}
		s.tidy(table, env)
	}}, nil
}

func (s *State) vouch(r *Tier, span model.Span, env jobs.Env) {
	covered, cuts := spans.Split(span, r.Window)
	for below := range s.chain(r.Into) {
		if start := startOf(below.Policy); start > covered.Min {
			covered.Min = spans.Plus(spans.Window(start-1, r.Window).Max, 1)
		}
	}
	if covered.Min <= covered.Max {
		var bare []model.Span
		for expired := range s.Table(r.Into).expired.Spans(covered) {
			bare = append(bare, s.bare(env.Catalog, r.Into, expired, r.Window)...)
		}
		r.windows.Vouched(covered, bare)
	}
	for _, cut := range cuts {
		if !r.windows.Whole().Covers(cut) && !r.windows.Frozen().Overlaps(cut) && !r.windows.Taken().Overlaps(cut) {
			s.grant(r, cut)
			s.markData(r, cut, env)
		}
	}
}

// ToVouchFor returns the span whose vouch ends a doubt that is about to be put on a raw table. A vouch passes over a frozen window
// that it cuts, and any may have frozen by then. So each end takes in its windows, but for those in which that would end another doubt.
func (v *View) ToVouchFor(table string, doubted model.Span) model.Span {
	span := doubted
	for r := range v.above(table) {
		for _, end := range []int64{doubted.Min, doubted.Max} {
			if window := spans.Window(end, r.Window); !v.isDoubted(table, window, r.Window) {
				span = spans.Hull(span, window)
			}
		}
	}
	return span
}

// OwnDoubts yields the windows that a rollup above a table is in doubt of, other than for a doubt of the rollup below it.
func (v *View) OwnDoubts(table string) iter.Seq[model.Span] {
	var own spans.Timeline
	for r := range v.above(table) {
		doubted := r.doubts()
		if below := v.Table(r.Source).Rollup; below != nil {
			inherited := below.doubts()
			for span := range inherited.Spans(model.AllTime()) {
				doubted.Cut(r.align(span))
			}
		}
		if start := startOf(r.Policy); start > model.AllTime().Min { // No vouch reaches what precedes it.
			doubted.Cut(spans.Through(start - 1))
		}
		own.AddAll(doubted.Spans(model.AllTime()))
	}
	return own.Spans(model.AllTime())
}

func (r *Tier) doubts() spans.Timeline {
	doubted := spans.TimelineOf(r.windows.Short(model.AllTime()))
	doubted.AddAll(r.windows.Surplus().Spans(model.AllTime()))
	return doubted
}

// isDoubted reports whether a rollup above a table, whose windows are no longer than some size, may lack points in a span or count deleted ones.
func (v *View) isDoubted(table string, span model.Span, size int64) bool {
	for r := range v.above(table) {
		if r.Window <= size && (len(slices.Collect(v.shortWithin(r, span))) > 0 || r.windows.Surplus().Overlaps(span)) {
			return true
		}
	}
	return false
}

// Doubt is for the first state of an epoch. It records that the raw table below a table may lack points in a span.
func (s *State) Doubt(table string, span model.Span) {
	if root := s.Root(table); s.checkRoom(root) == nil {
		s.doubtForGood(root, span)
	}
}

// doubtForGood is doubt for a restore. No undo ends it.
func (s *State) doubtForGood(table string, span model.Span) {
	s.doubt(table, span)
	s.amendBefore(table, func(t *Table) {
		if t.Rollup != nil {
			t.Rollup.windows.Withheld(span)
		} else {
			t.loseRows(span)
		}
	})
}

// amendBefore changes a raw table and its rollups as each undo would put them back.
func (s *State) amendBefore(table string, change func(*Table)) {
	for _, guard := range s.guardsOf(table) {
		if len(guard.Before) == 0 || guard.Tables[0] != table {
			continue
		}
		record := s.amend(guard.Index)
		for i, before := range record.Before {
			was := Table{Name: before.Name}
			was.load(before)
			change(&was)
			record.Before[i] = was.proto()
		}
	}
}

// DoubtNew keeps the first rollup of any table from being called whole before the present.
func (s *State) DoubtNew(env jobs.Env) { s.untracedUntil = max(s.untracedUntil, env.Clock.Latest()) }

// DoubtAll is Doubt for the whole past of every table, those that the state does not know included.
func (s *State) DoubtAll(env jobs.Env) {
	s.DoubtNew(env)
	for _, t := range s.SortedTables() {
		if t.Rollup == nil {
			s.doubtForGood(t.Name, spans.Through(s.untracedUntil))
		}
	}
}

// MarkGone is for the first state of an epoch. It keeps any new rollup of a raw table from being called whole in a span.
func (s *State) MarkGone(table string, span model.Span) {
	if s.Table(table).Rollup != nil || s.checkRoom(table) != nil {
		return
	}
	s.markGone(table, span)
	s.amendBefore(table, func(t *Table) {
		if t.Rollup == nil {
			t.loseRows(span)
		}
	})
}

// Loss is a span in which a raw table may have been given points of which it has no trace.
type Loss struct {
	Table string
	Span  model.Span
	// Counted is set if its rollups would have such a trace, as a window that was made again.
	Counted bool
}

// LossesSince yields where a raw table or a rollup of it may lack points here, and did not in an earlier state.
func (v *View) LossesSince(earlier *View) iter.Seq[Loss] {
	return func(yield func(Loss) bool) {
		for _, t := range v.SortedTables() {
			was := earlier.Table(t.Name)
			lacking, lacked := t.gone.Spans(model.AllTime()), was.gone
			if t.Rollup != nil {
				if was.Rollup == nil {
					continue
				}
				lacking, lacked = v.shortWithin(t.Rollup, model.AllTime()), spans.TimelineOf(was.lacks(model.AllTime()))
			}
			for span := range lacking {
				for part := range lacked.Gaps(span, 1) {
					if !yield(Loss{v.Root(t.Name), part, t.Rollup == nil && v.stillCounts(earlier, t.Name, part)}) {
						return
					}
				}
			}
		}
	}
}

// stillCounts reports whether each rollup that an earlier state has above a table is whole in a span here.
func (v *View) stillCounts(earlier *View, table string, span model.Span) bool {
	for was := range earlier.above(table) {
		if r := v.Table(was.Into).Rollup; r == nil || r.Cleared || v.Root(r.Into) != table || !r.windows.Whole().Covers(span) {
			return false
		}
	}
	return true
}
