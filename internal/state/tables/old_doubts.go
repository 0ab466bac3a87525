package tables

import (
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Old levels made windows that may be wrong, and kept nothing by which to tell. The raise to level 7 marks all of
// them, so that what depends on them is refused until an operator vouches for them.

// OldDoubt is a span of one table's windows that may be wrong.
type OldDoubt struct {
	Table string
	Span  model.Span
	// OfTexts says that they may have counted strings as zeros. Otherwise they may count deleted or overwritten points.
	OfTexts bool
}

// OldDoubts is for a state of level 6 whose history may have begun below that.
func (v *View) OldDoubts(withFiles iter.Seq[string], files jobs.Lister) (doubts []OldDoubt) {
	lostOrders, lostDeletes := v.forgottenBeforeSix()
	for table := range withFiles {
		r := v.Table(table).Rollup
		if v.roundedUntil != 0 && (r != nil || v.mayHoldCopiedWindows(table)) {
			if rows := v.shown(files, table, spans.Through(v.roundedUntil)); rows != spans.Nowhere {
				doubts = append(doubts, OldDoubt{Table: table, Span: spans.Align(rows, max(r.window(), 1)), OfTexts: true})
			}
		}
		if r != nil && lostOrders {
			for span := range v.mayBeSurplus(r, lostDeletes, files) {
				doubts = append(doubts, OldDoubt{Table: table, Span: span})
			}
		}
	}
	return doubts
}

func (v *View) mayHoldCopiedWindows(table string) bool {
	t := v.Table(table)
	return t.IsCopyOfRollup() || t.oldCopy || v.IsMixed(table)
}

// forgottenBeforeSix reports whether the raise to level 6 may have lacked some orders, and some deletes, when RecallDeletes
// went through them. An order has a stamp from that level on.
func (v *View) forgottenBeforeSix() (orders, deletes bool) {
	all, forgotten := v.OrderCount()
	mostBefore := forgotten
	for order := range v.Orders() {
		if order.Stamp == 0 {
			mostBefore++
		}
	}
	orders = forgotten > 0 && mostBefore > all-forgotten
	return orders, orders && v.ForgottenErasures() > 0
}

// mayBeSurplus yields the frozen windows that a forgotten order may have left wrong. One that missed a correction while
// its rollup was cleared is not whole. One that a delete has kept looks like any other.
func (v *View) mayBeSurplus(r *Tier, lostDeletes bool, files jobs.Lister) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		rows := v.shown(files, r.Into, model.AllTime())
		if rows == spans.Nowhere {
			return
		}
		for frozen := range r.windows.FrozenWithin(rows) {
			suspects := []model.Span{frozen}
			if !lostDeletes {
				suspects = slices.Collect(v.shortWithin(r, frozen))
			}
			for _, span := range suspects {
				if !yield(span) {
					return
				}
			}
		}
	}
}

// MarkOldDoubts is for the raise to level 7.
func (s *State) MarkOldDoubts(doubts []OldDoubt) {
	s.textsUnknownUntil = s.roundedUntil
	vouchable := s.vouchableAmong(doubts)
	for _, doubt := range doubts {
		if doubt.OfTexts {
			s.edit(doubt.Table).textsUnknown.Add(doubt.Span)
		} else {
			s.markSurplus(s.Table(doubt.Table).Rollup, doubt.Span, nil)
		}
	}
	for root, parts := range vouchable {
		s.edit(root).vouchable = spans.TimelineOf(slices.Values(parts))
	}
}

// noteOldWindows is for a client's files. The copy of a rollup from a backup may bring windows from below level 3.
func (s *State) noteOldWindows(table string, added []model.File) {
	if s.textsUnknownUntil == 0 {
		return
	}
	for i := range added {
		if added[i].Shard == model.RollupShard && added[i].Span.Min <= s.textsUnknownUntil {
			s.edit(table).textsUnknown.Add(spans.Clip(added[i].Span, spans.Through(s.textsUnknownUntil)))
		}
	}
}

// vouchForTexts takes an operator's word for a table and the rollups above it.
func (s *State) vouchForTexts(table string, span model.Span) {
	s.withdrawAdvice(table, span)
	if s.Table(table).textsUnknown.Overlaps(span) {
		s.edit(table).textsUnknown.Cut(span)
	}
	for _, above := range s.Table(table).Targets {
		s.vouchForTexts(above, span)
	}
}

// textsUnknownIn reports whether a table may answer for a span from windows that have counted strings as zeros. Those may
// be its own, those that it was made from, or those of a rollup that stands in for it.
func (v *View) textsUnknownIn(table string, span model.Span) bool {
	if v.textsUnknownUntil == 0 { // Until the raise has marked such windows, any that is old enough may be one.
		return v.roundedUntil != 0 && span.Min <= v.roundedUntil
	}
	root := v.Table(v.Root(table))
	for r := range v.above(root.Name) {
		if v.Table(r.Into).textsUnknown.Overlaps(span) {
			return true
		}
	}
	return root.textsUnknown.Overlaps(span)
}

// Vouchable yields the spans of a raw table whose vouch would end doubts of the raise. They leave out the windows that are
// known to count deleted points, since a vouch would pass those too.
func (t *Table) Vouchable() iter.Seq[model.Span] { return t.vouchable.Spans(model.AllTime()) }

// withdrawAdvice takes a span out of those, once it has been vouched for or must not be.
func (s *State) withdrawAdvice(root string, span model.Span) {
	if s.Table(root).vouchable.Overlaps(span) {
		s.edit(root).vouchable.Cut(span)
	}
}

func (v *View) vouchableAmong(doubts []OldDoubt) map[string][]model.Span {
	hulls := map[string]model.Span{}
	for _, doubt := range doubts {
		root := v.Root(doubt.Table)
		if hull, found := hulls[root]; found {
			doubt.Span = spans.Hull(hull, doubt.Span)
		}
		hulls[root] = doubt.Span
	}
	vouchable := map[string][]model.Span{}
	for root, hull := range hulls {
		var surplus spans.Timeline
		for r := range v.above(root) {
			hull = r.align(hull)
			surplus.AddAll(r.windows.Surplus().Spans(model.AllTime()))
		}
		vouchable[root] = slices.Collect(surplus.Gaps(hull, 1))
	}
	return vouchable
}
