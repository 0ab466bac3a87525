package maintenance

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// prepare computes the effects of a table's job, from a view that holds its record.
func (w *worker) prepare(ctx context.Context, view *state.View, record *logpb.Job, job *plan.Job) effects {
	switch record.Kind {
	case jobs.Rollup:
		if f, folded := job.Fold.(*fold); folded {
			return f.prepare(ctx, w, record, job)
		}
		if job.AddsTo != 0 {
			return w.prepareAddition(ctx, view, record, job)
		}
		return w.prepareRollup(ctx, view, record, job.Budget, job.Live)
	case jobs.Delete:
		return w.prepareRewrites(ctx, view, record, job)
	default:
		return w.prepareDrops(ctx, view, record, job.Drop)
	}
}

func (w *worker) prepareDrops(ctx context.Context, view *state.View, record *logpb.Job, files []model.File) effects {
	if err := view.Jobs().CheckMayLoseWindows(record.Table, view); err != nil {
		return effects{failure: err}
	}
	dropped, failure := w.droppable(ctx, view, record, files)
	if len(dropped) == 0 && failure != nil {
		return effects{failure: failure}
	}
	return effects{result: &logpb.JobResult{Dropped: inputsOf(dropped)}} // The next job meets any others, and names one.
}

// reserveFor gives a job that is not open yet fresh keys for its outputs.
func (w *worker) reserveFor(job *plan.Job) {
	job.Record.Outputs = nil
	for _, place := range job.Outputs {
		w.reserve(job.Record, place.Table, place.Shard)
	}
}

func inputsOf(files []model.File) (inputs []*logpb.JobResult_Input) {
	for _, file := range files {
		inputs = append(inputs, jobs.InputOf(file))
	}
	return inputs
}
