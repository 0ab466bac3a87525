package tables

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A rollup's outputs replace all earlier rows of its span. So that one job can take due windows that lie apart, it
// carries over the rows of the current windows between them, as a merge would. Those windows do not land again.

// MayCarry reports whether a job may go across the windows of a span without making them. None may be dirty or frozen,
// or have been taken by the target's retention, since the job would bring its rows back.
func (r *Tier) MayCarry(span model.Span) bool {
	return !r.windows.Dirty().Overlaps(span) && !r.windows.Frozen().Overlaps(span) && !r.windows.Taken().Overlaps(span)
}

// madeBy returns, in order, the parts of a job's span that it has not carried over.
func (v *View) madeBy(r *Tier, job *logpb.Job, result *logpb.JobResult) ([]model.Span, error) {
	span := spans.Of(job)
	if v.level < level.Five || len(result.Carried) == 0 {
		return []model.Span{span}, nil
	}
	var carried spans.Timeline
	for _, windows := range result.Carried {
		switch gap := spans.Of(windows); {
		case gap.Min > gap.Max || gap != r.align(gap) || !span.Covers(gap):
			return nil, model.Refuse(model.Invalid, "the rollup carries over rows that are not whole windows of its own")
		case r.windows.Taken().Overlaps(gap):
			return nil, model.Refuse(model.Conflict, "the window at %s has expired since the rollup read it", spans.FormatTime(gap.Min))
		default:
			carried.Add(gap)
		}
	}
	return slices.Collect(carried.Gaps(span, r.Window)), nil
}
