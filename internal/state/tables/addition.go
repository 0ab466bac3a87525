package tables

import (
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// An addition is a rollup's job that sums only the files which came after its windows were last made, and leaves their earlier
// rows where they are. It names the index up to which those count. Each landing moves that on, and any change but a new file
// voids it, so a point is added once, and only to the rows that lack it.

// AddsUp reports whether all that the rollup's rows hold can be added up in any order. Details cannot, and come up from the rollups below.
func (v *View) AddsUp(r *Tier) bool {
	return r != nil && !slices.ContainsFunc(slices.Collect(v.chain(r.Into)), func(link *Tier) bool { return link.Details != nil })
}

// Counted returns the index on which an addition to some whole windows would build, or zero if they have to be made again.
func (v *View) Counted(r *Tier, span model.Span) uint64 {
	counted := r.windows.Counted(span)
	if counted == 0 || r.windows.AddableSince() < r.Index || !v.AddsUp(r) || len(v.Table(r.Into).shields(span))+len(v.standingAt(r, span)) > 0 {
		return 0
	}
	return counted
}

// gainAt is changeAt, for an entry that only adds a file. A window that was current had counted all before it.
func gainAt(span model.Span, env jobs.Env) spans.Stretch {
	change := changeAt(span, env)
	change.Counted = env.At.Index - 1
	return change
}

func (v *View) checkAddition(r *Tier, job *logpb.Job, result *logpb.JobResult) error {
	switch span := spans.Of(job); {
	case !result.Addable || len(result.Carried) > 0 || !spans.StripingOf(job).All():
		return model.Refuse(model.Invalid, "an addition must take all series of its windows, and carry over none")
	case v.Counted(r, span) != result.AddsTo:
		return model.Refuse(model.Conflict, "the window at %s no longer lacks just the files after index %d", spans.FormatTime(span.Min), result.AddsTo)
	}
	return nil
}

// beginsAddable reports whether a result is the first under its policy with rows that a job may add to.
func beginsAddable(r *Tier, result *logpb.JobResult) bool {
	return result.Addable && r.windows.AddableSince() < r.Index
}

// emptyFrom returns the time from which the target has no rows, if a result that is about to land needs that.
func (v *View) emptyFrom(r *Tier, result *logpb.JobResult, files jobs.Catalog) int64 {
	if !beginsAddable(r, result) {
		return math.MaxInt64
	}
	if filled := filed(files, r.Into, model.AllTime()); filled != spans.Nowhere {
		return spans.Plus(r.align(filled).Max, 1)
	}
	return math.MinInt64
}

// noteAddable follows each landing. Earlier rows may lack what an addition's have, such as first values, so they take none.
func (s *State) noteAddable(r *Tier, result *logpb.JobResult, emptyFrom int64, env jobs.Env) {
	switch {
	case beginsAddable(r, result):
		s.windowsOf(r).Addable(emptyFrom, env.At.Index)
	case !result.Addable && r.windows.AddableSince() != 0:
		s.windowsOf(r).Unaddable()
	}
}
