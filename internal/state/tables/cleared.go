package tables

import (
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A cleared rollup that is set again must count every point which its source then holds, and it never makes a frozen
// window again. So no uncounted point may come to lie under such a window. If the window froze first, the point is
// refused. If the point came first, its window expires all at once.

// closedByCleared is closed, for the rollups that a write does not reach for now. Their windows from before a drop of the
// table refuse nothing, so that its name can be used again. CheckResumable sees to those.
func (v *View) closedByCleared(table string, span model.Span, files jobs.Lister) (model.Span, error) {
	if v.Table(table).dropped && v.level < level.Six { // It does not know which windows those are.
		return model.Span{}, nil
	}
	for r := range v.above(table) {
		for part := range r.windows.Dropped().Gaps(r.align(span), r.Window) {
			if held, found := v.closedIn(r, part, files); found {
				return spans.Clip(held, span), model.Refuse(model.Precondition,
					"rollup %q could never count it: its windows %s are frozen, though a rollup is cleared; drop %[1]q, or set that rollup again and use `keelson policy reopen`",
					r.Into, spans.Format(held))
			}
		}
	}
	return model.Span{}, nil
}

// yieldsToNewTable reports whether a window of a raw table's rollup is one that closedByCleared leaves open.
func (v *View) yieldsToNewTable(r *Tier, window model.Span) bool {
	return r.Cleared && (v.Table(r.Source).dropped || r.windows.Dropped().Overlaps(window))
}

// DueSpans yields, in order, the spans whose rows retention may destroy now.
func (v *View) DueSpans(t *Table, files jobs.Lister, now int64) iter.Seq[model.Span] {
	return v.dueSpans(t, files, now, v.spared(t, now))
}

// dueSpans is expirableSpans, without the first part of a window that a cleared rollup has made and would make again.
// Below level 6 only the leader asks, and a late point may pass its job. So there no such window expires in part.
func (v *View) dueSpans(t *Table, files jobs.Lister, now int64, spared spans.Timeline) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		for span := range v.expirableSpans(t, now, spared) {
			span = v.shortOfRevisions(t, span, files)
			if span.Min <= span.Max && !yield(span) {
				return
			}
		}
	}
}

func (v *View) shortOfRevisions(t *Table, span model.Span, files jobs.Lister) model.Span {
	for r := range v.RollupsOf(t.Name) {
		last := spans.Window(span.Max, r.Window)
		if !r.Cleared || last.Max == span.Max || v.level >= level.Six && !v.Waits(r, last) {
			continue
		}
		if _, made := v.shows(files, r.Into, last); made {
			kept := spans.Window(last.Min, v.ExpiryGrain(t)).Min
			if kept <= span.Min {
				return spans.Nowhere
			}
			return v.shortOfRevisions(t, model.Span{Min: span.Min, Max: kept - 1}, files)
		}
	}
	return span
}

// noteFormerRoot is for a table that tidy is about to part from its family. One in which nothing has landed has never had points to name.
func (s *State) noteFormerRoot(t *Table, files jobs.Lister) {
	if root := s.Root(t.Name); t.Rollup != nil && t.progress[jobs.Rollup] != 0 && !s.asReleased() && s.familyHasFiles(root, files) {
		s.edit(t.Name).formerRoot = root
	}
}

// checkNotForgotten refuses a delete that names such a table. It would reach none of those which still have its points.
func (v *View) checkNotForgotten(table string, files jobs.Lister) error {
	if root := v.Table(table).formerRoot; root != "" && !v.restoring && v.familyHasFiles(root, files) {
		return model.Refuse(model.Precondition, "table %q has no rows, and is no longer a rollup of %q; delete from %[2]q, which reaches every rollup above it", table, root)
	}
	return nil
}

func (v *View) familyHasFiles(table string, files jobs.Lister) bool {
	return slices.ContainsFunc(v.family(table), func(name string) bool { return hasFiles(files, name, model.AllTime()) })
}
