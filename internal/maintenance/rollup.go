package maintenance

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// prepareRollup reads the inputs and their input index from one view, so they agree.
func (w *worker) prepareRollup(ctx context.Context, view *state.View, job *logpb.Job, budget model.Budget) effects {
	r, span, series := view.Jobs().RollupOf(job), jobs.SpanOf(job), jobs.StripingOf(job)
	if r == nil {
		return effects{}
	}
	inputs, err := w.rollupInputs(view, job)
	if err != nil {
		return effects{failure: err}
	}
	task := model.RollupTask{
		Table: job.Table, Into: r.Into, Window: time.Duration(r.Window), Span: span, Inputs: inputs,
		StripeTag: series.Tag, Stripes: series.Stripes, Budget: budget,
	}
	e := effects{result: &logpb.JobResult{ReadIndex: view.Position().Index, InputIndex: r.InputIndex(span), Inputs: uint64(len(inputs))}}
	switch {
	case len(task.Inputs) == 0:
		return e
	case len(job.Outputs) == 0: // the files have changed since the plan
		return effects{}
	}
	outputs, _, err := w.execute(ctx, call{job, executeLimit, model.RollupShard, job.Outputs},
		func(ctx context.Context, objects model.Objects, sink model.Sink) (model.Rewritten, error) {
			return model.Rewritten{}, w.streamer.StreamRollup(ctx, objects, task, sink)
		})
	if err != nil {
		return effects{failure: err, streamed: outputs.streamed, splits: budget.Splittable}
	}
	e.add(outputs, series.Tag)
	return e
}

// rollupInputs fails unless this node can read every file of the job's windows. A rollup of fewer
// would replace one of them all, and let retention drop rows that no rollup has counted.
func (w *worker) rollupInputs(view *state.View, job *logpb.Job) (inputs []model.File, err error) {
	for file := range view.Files(model.Selection{Table: job.Table, Span: jobs.SpanOf(job)}) {
		if !file.Striping.Overlaps(jobs.StripingOf(job)) {
			continue
		}
		if !w.owns(file) {
			return nil, fmt.Errorf("%s cannot read file %s", w.Node, file.Key)
		}
		inputs = append(inputs, file)
	}
	return inputs, nil
}
