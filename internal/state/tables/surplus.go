package tables

import (
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/windows"
	"github.com/tidewell-grid/keelson/model"
)

// A rollup goes on counting deleted points where a delete has kept a window, and where it has outlived a drop of its
// raw table. It counts overwritten ones where it has missed a correction for good.
// From level 6 it records those windows, so that no query of the raw table shows such points again.

// markSurplus records that some windows of a rollup may count deleted points, and so may those that are made from them.
func (s *State) markSurplus(r *Tier, span model.Span, of windows.Series) {
	if s.level < level.Six {
		return
	}
	s.windowsOf(r).Kept(span, of)
	s.withdrawAdvice(s.Root(r.Into), r.align(span))
	for above := range s.RollupsOf(r.Into) {
		s.markSurplus(above, r.align(span), of)
	}
}

// markDropped records that all rows of a rollup, and of those above it, count the points of a table that has been dropped.
func (s *State) markDropped(r *Tier, files jobs.Lister) {
	if s.level < level.Six {
		return
	}
	tiers, all := slices.AppendSeq([]*Tier{r}, s.above(r.Into)), spans.Nowhere
	for _, tier := range tiers {
		if rows := s.shown(files, tier.Into, model.AllTime()); rows != spans.Nowhere {
			s.markSurplus(tier, rows, nil)
			all = spans.Hull(all, rows)
		}
	}
	if all == spans.Nowhere {
		return
	}
	for _, tier := range tiers { // A wide window stays dropped when it is made again only if all of its source is.
		all = tier.align(all)
	}
	for _, tier := range tiers {
		s.windowsOf(tier).Outlived(all)
	}
}

// CheckResumable refuses to set a cleared rollup again over a table that was dropped and loaded again. The windows that have
// outlived the drop are frozen, so they would never count the new rows, and retention would not wait for them.
func (v *View) CheckResumable(table string, policy *logpb.Policy, files jobs.Lister) error {
	cleared := v.Table(policy.Into).Rollup
	if !continues(cleared, table, policy) || !cleared.Cleared {
		return nil
	}
	root := v.Table(v.Root(table))
	for _, r := range slices.AppendSeq([]*Tier{cleared}, v.fed(cleared.Into)) {
		dropped := r.windows.Dropped()
		if root.dropped && v.level < level.Six && r.Source == root.Name {
			dropped = r.windows.Frozen()
		}
		for span := range dropped.Spans(model.AllTime()) {
			for frozen := range r.windows.FrozenWithin(span) {
				if rows, found := v.showsUndropped(files, root.Name, frozen); found {
					return model.Refuse(model.Precondition, "rollup %q could not count the rows that %q has at %s, since it holds those from before that table was dropped: "+
						"drop the rollup first, or roll up into a new table", r.Into, root.Name, spans.FormatTime(rows.Min))
				}
			}
		}
	}
	return nil
}

// RecallDeletes is for the raise to level 6. It marks the surplus windows and thinned schemas of which the remembered deletes and drops tell.
func (s *State) RecallDeletes(env jobs.Env) {
	recorded := map[uint64]bool{}
	for erasure := range s.Erasures() {
		recorded[erasure.Delete.Index] = true
		for _, part := range erasure.Parts {
			if r := s.Table(part.Table).Rollup; r != nil && part.Kept {
				s.recallKept(r, erasure.Delete)
			}
		}
		s.recallDrop(erasure, env.Catalog)
		s.markThinned(erasure.Table)
		s.redactApart(erasure, env.Catalog)
	}
	hadCleared := map[string]bool{}
	for order := range s.Orders() {
		if d := order.GetDelete(); d != nil && !recorded[order.Index] {
			s.recallUnreached(order.Table, spans.Of(d))
		}
		if order.GetClear() == jobs.Rollup {
			hadCleared[order.Table] = true
		}
	}
	for _, t := range s.SortedTables() {
		if r := t.Rollup; r != nil && (r.Cleared || hadCleared[r.Source]) {
			for _, tier := range slices.AppendSeq([]*Tier{r}, s.above(r.Into)) { // A window may have expired from all but the highest.
				s.recallMissed(tier, env.Catalog)
			}
		}
	}
}

// recallMissed is for a rollup that may have been cleared, or is above one. A window that has frozen short may count a point that was overwritten meanwhile.
func (s *State) recallMissed(r *Tier, files jobs.Lister) {
	rows := s.shown(files, r.Into, model.AllTime())
	if rows == spans.Nowhere {
		return
	}
	for _, short := range slices.Collect(s.shortWithin(r, r.align(rows))) {
		for _, frozen := range slices.Collect(r.windows.FrozenWithin(short)) {
			s.markSurplus(r, frozen, nil)
		}
	}
}

// recallKept takes all windows of a delete's span for kept, unless it is known to have taken its rows from those that it covers.
func (s *State) recallKept(r *Tier, d *logpb.RowDelete) {
	kept := []model.Span{spans.Of(d)}
	if d.Cut == logpb.RowDelete_CUT_KEEP && d.Shard == nil && !d.Opaque && !r.windows.Untagged() {
		_, kept = spans.Split(spans.Of(d), r.Window)
	}
	for _, span := range kept {
		s.markUnmade(r, span, windows.SeriesOf(d))
	}
}

// recallDrop knows a drop as a delete of all time that has reached no rollup.
func (s *State) recallDrop(erasure *logpb.Erasure, files jobs.Lister) {
	if len(erasure.Parts) > 1 || spans.Of(erasure.Delete) != model.AllTime() || len(erasure.Delete.Tags) > 0 || erasure.Delete.Shard != nil {
		return
	}
	for _, r := range slices.Collect(s.RollupsOf(erasure.Table)) {
		switch {
		case r.Index < erasure.Delete.Index:
			s.markDropped(r, files)
		case s.Table(erasure.Table).dropped: // It has been set again since, and has kept its old windows.
			s.markUnmade(r, model.AllTime(), nil)
		default:
			mayBeOld := s.mayHaveBeenSetBefore(r, erasure.Delete.Index)
			s.recallOldWindows(r, erasure, mayBeOld, s.madeAfter(r, erasure.Delete.Index), files)
			for _, above := range slices.Collect(s.above(r.Into)) { // Their later runs may have read old windows that have since expired.
				s.recallOldWindows(above, erasure, mayBeOld, spans.Timeline{}, files)
			}
		}
	}
}

// recallOldWindows tells the windows from before a drop from those that have frozen since. A file from after the drop may be
// the rewrite of an older one, so its windows are trusted only if they are too late for the dropped rows, or are known to have been made since.
func (s *State) recallOldWindows(r *Tier, drop *logpb.Erasure, mayBeOld bool, trusted spans.Timeline, files jobs.Lister) {
	if until := spans.Window(drop.RowsUntil, r.Window).Max; drop.RowsUntil != 0 && until < math.MaxInt64 {
		trusted.Add(model.Span{Min: until + 1, Max: math.MaxInt64})
	}
	if !mayBeOld {
		trusted.Add(model.AllTime())
	}
	for file := range files.Files(model.Selection{Table: r.Into, Span: model.AllTime()}) {
		if file.Index < drop.Delete.Index {
			s.markUnmade(r, file.Span, nil)
			continue
		}
		for doubtful := range trusted.Gaps(file.Span, r.Window) {
			s.markUnmade(r, doubtful, nil)
		}
	}
}

// madeAfter returns the windows that the remembered runs of a rollup have made after an index.
func (v *View) madeAfter(r *Tier, index uint64) (made spans.Timeline) {
	for run := range v.Runs() {
		if run.Index > index && run.Kind == jobs.Rollup && run.Into == r.Into {
			made.Add(r.align(spans.Of(run)))
		}
	}
	return made
}

// mayHaveBeenSetBefore is false of a rollup that has itself been dropped since it was, and with it those above.
func (v *View) mayHaveBeenSetBefore(r *Tier, index uint64) bool {
	var undone []uint64
	for order := range v.Orders() {
		undone = append(undone, order.GetUndo().GetIndexes()...)
		switch {
		case order.GetDrop() != nil && order.Table == r.Into && !slices.Contains(undone, order.Index):
			return false
		case order.Index < index && order.GetSet().GetInto() == r.Into:
			return true
		}
	}
	_, forgotten := v.OrderCount()
	return forgotten > 0
}

// recallUnreached is for a delete from below level 3. The raise to level 4 has stopped calling whole the windows that it may have missed.
func (s *State) recallUnreached(table string, span model.Span) {
	for _, r := range slices.Collect(s.above(table)) {
		for _, doubtful := range slices.AppendSeq(slices.Collect(s.shortWithin(r, span)), r.windows.Dirty().Spans(span)) {
			s.markUnmade(r, doubtful, nil)
		}
	}
}

// markUnmade marks as surplus the windows of a span that may not have been made again since a delete.
func (s *State) markUnmade(r *Tier, span model.Span, of windows.Series) {
	for _, windows := range slices.AppendSeq(slices.Collect(r.windows.FrozenWithin(span)), r.windows.Dirty().Spans(r.align(span))) {
		s.markSurplus(r, windows, of)
	}
}
