package tables

import (
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/windows"
	"github.com/tidewell-grid/keelson/model"
)

// A window that has landed becomes dirty only if its own inputs change, or it would land twice for the same rows.
// One that has never landed may be marked with its neighbours, which saves both memory and jobs.

// MaxWaiting is the count of a rollup's dirty stretches from which a write that may add one between landed windows is refused.
const MaxWaiting = 131_072

// markAbove makes dirty the windows that a file has rows in.
func (s *State) markAbove(f *model.File, change spans.Stretch, env jobs.Env) {
	change.Striping = f.Striping
	for r := range s.RollupsOf(f.Table) {
		for change.Span = range s.touchedBy(f, r, env.Catalog) {
			s.mark(r, change, env)
		}
	}
}

// touchedBy yields a file's span, without those of its gaps in which a window may have landed.
func (v *View) touchedBy(f *model.File, r *Tier, files jobs.Lister) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		rest, gaps := f.Span, f.Gaps
		if len(gaps) > 0 && !v.mayHaveLanded(r, r.align(rest), files) {
			gaps = nil
		}
		for _, gap := range gaps {
			if windows, _ := spans.Split(gap, r.Window); windows.Min > windows.Max || !v.mayHaveLanded(r, windows, files) {
				continue
			}
			if !yield(model.Span{Min: rest.Min, Max: gap.Min - 1}) {
				return
			}
			rest.Min = gap.Max + 1
		}
		yield(rest)
	}
}

// mayHaveLanded reports whether some of a span's windows may have rows in a rollup, or have had some.
func (v *View) mayHaveLanded(r *Tier, span model.Span, files jobs.Lister) bool {
	return r.windows.Taken().Overlaps(span) || v.mayHold(r, span, files)
}

// mayHold reports whether a rollup's target has a file within a span, or an open job may yet land one
// from what it has read.
func (v *View) mayHold(r *Tier, span model.Span, files jobs.Lister) bool {
	return hasFiles(files, r.Into, span) || v.isMaking(r, span)
}

func (v *View) isMaking(r *Tier, span model.Span) bool {
	return slices.ContainsFunc(v.Open(), func(job *logpb.Job) bool { return job.Into == r.Into && spans.Of(job).Overlaps(span) })
}

// checkWaiting refuses a file that would make a rollup remember more than it has room for. A file that reaches no
// landed window is taken, so fresh points are: its stretch is joined to others, or lies between two files of the rollup.
func (v *View) checkWaiting(f *model.File, files jobs.Lister) error {
	if v.level < level.Five {
		return nil
	}
	for r := range v.fed(f.Table) {
		if r.windows.Dirty().Len() >= MaxWaiting && hasFiles(files, r.Into, r.align(f.Span)) {
			return model.Refuse(model.Precondition, "rollup %q has yet to revise %d separate spans, and takes no more late rows until it has caught up", r.Into, r.windows.Dirty().Len())
		}
	}
	return nil
}

// mark makes the windows that a change touches dirty, unless they are frozen or before the start.
func (s *State) mark(r *Tier, change spans.Stretch, env jobs.Env) {
	if start := startOf(r.Policy); change.Min < start {
		s.markShort(r, spans.Clip(change.Span, spans.Through(start-1)))
	}
	span, counted := r.counted(change.Span)
	if !counted {
		return
	}
	if r = s.edit(r.Into).Rollup; !s.trusting && !change.Precaution && !r.windows.Whole().Covers(span) {
		change.Striping, change.Counted = model.Striping{}, 0 // The other series may be missing too.
		for open := range r.windows.Frozen().Gaps(span, r.Window) {
			s.grant(r, open)
		}
	}
	change.Span = span
	r.windows.Written(change, func(hull model.Span) windows.Joining {
		switch {
		case !s.mayJoin(r, hull, change, env.Catalog):
			return windows.Apart
		case s.trusting:
			return windows.JoinOwed
		}
		return windows.Join
	})
}

// mayJoin reports whether one stretch can stand for a change and its neighbours, and make nothing land again. Level 4
// joins them whatever lies between. So does a cleared rollup at the limit, since it can refuse no write.
func (v *View) mayJoin(r *Tier, hull model.Span, change spans.Stretch, files jobs.Lister) bool {
	if v.level < level.Five || r.Cleared && r.windows.Dirty().Len() >= MaxWaiting || !v.mayHaveLanded(r, hull, files) {
		return true
	}
	covered := spans.TimelineOf(r.windows.Dirty().Spans(hull))
	covered.Add(change.Span)
	for old := range r.windows.Dirty().Within(hull) {
		if old.Striping != change.Striping {
			return false
		}
	}
	return covered.Covers(hull) && !v.isMaking(r, hull)
}

func changeAt(span model.Span, env jobs.Env) spans.Stretch {
	return spans.Stretch{Span: span, Index: env.At.Index, Since: env.Clock.Wall}
}

// markData makes a span dirty, as far as there are rows to roll up or rollups to revise. That is one
// stretch however many files there are: the planner finds the windows that hold data.
func (s *State) markData(r *Tier, span model.Span, env jobs.Env) {
	for _, table := range []string{r.Source, r.Into} {
		extent, found := env.Catalog.Extent(table)
		if !s.trusting { // An extent may end well after the last file.
			extent = filed(env.Catalog, table, span)
			found = extent != spans.Nowhere
		}
		if found && extent.Overlaps(span) {
			s.mark(r, changeAt(spans.Clip(extent, span), env), env)
		}
	}
}

// Clean yields, in order, the windows of a span that are not dirty.
func (r *Tier) Clean(span model.Span) iter.Seq[model.Span] {
	return r.windows.Dirty().Gaps(span, r.Window)
}
