package maintenance

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// carryOver returns the inputs of a job that may have current windows between its due ones, and those of them whose rows it
// carries over. The source's files then show only the due windows, and the rollup's own files only the others. A
// rollup's row sums to itself, so the executor need not tell the two apart.
func (w *worker) carryOver(view *state.View, r *tables.Tier, job *logpb.Job, source []model.File) (inputs []model.File, carried []*logpb.JobResult_Windows, err error) {
	span := spans.Of(job)
	current := slices.Collect(r.Clean(span))
	if len(current) == 0 {
		return source, nil, nil
	}
	earlier, err := w.readable(view, job, model.Selection{Table: r.Into, Shard: new(model.RollupShard), Span: span})
	if err != nil {
		return nil, nil, err
	}
	timeline := spans.TimelineOf(slices.Values(current))
	due := slices.Collect(timeline.Gaps(span, r.Window))
	var filed spans.Timeline
	for i := range earlier {
		filed.Add(earlier[i].Span)
	}
	carries := w.Executor != nil && w.Executor.Abilities().Carries
	for _, gap := range current {
		hasRows := filed.Overlaps(gap)
		if len(due) == 0 || !r.MayCarry(gap) || hasRows && !carries {
			return nil, nil, errNotLanded
		}
		if hasRows {
			carried = append(carried, &logpb.JobResult_Windows{MinTime: gap.Min, MaxTime: gap.Max})
		}
	}
	return append(showing(source, due, current), showing(earlier, current, due)...), carried, nil
}

// showing returns the files that reach into some spans, with other spans hidden in them.
func showing(files []model.File, shown, hidden []model.Span) (kept []model.File) {
	for _, file := range files {
		if len(spans.Overlapping(shown, file.Span)) > 0 {
			file.Expired = slices.Concat(file.Expired, spans.Overlapping(hidden, file.Span))
			kept = append(kept, file)
		}
	}
	return kept
}
