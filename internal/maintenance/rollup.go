package maintenance

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

func (w *worker) prepareRollup(ctx context.Context, view *state.View, job *logpb.Job, budget model.Budget, live bool) effects {
	task, inputs, err := w.rollupTask(view, job, budget)
	switch {
	case inputs == nil:
		return effects{failure: err}
	case len(task.Inputs) == 0:
		return effects{result: inputs.describe(new(logpb.JobResult))}
	case len(job.Outputs) == 0: // the files have changed since the plan
		return effects{}
	}
	// A lone window is striped as its fold would have striped it, so that a query of one series reads only one of its parts.
	if can := w.Executor.Abilities(); task.StripeTag == "" && can.Stripes && can.KeepsTags && spans.Window(task.Span.Min, int64(task.Window)) == task.Span {
		task.StripeTag = plan.StripeTagOf(view.Jobs(), task.Table)
	}
	outputs, _, err := w.execute(ctx, call{job: job, limit: executeLimit, shard: model.RollupShard, keys: job.Outputs, live: live},
		func(ctx context.Context, objects *watchedObjects, sink model.Sink) (model.Rewritten, error) {
			return model.Rewritten{}, w.Executor.StreamRollup(ctx, objects, task, sink)
		})
	return rolledUp(task.StripeTag, inputs, outputs, err, budget)
}

// rollupTask reads the inputs and their input index from one view, so they agree. There is nothing to sum if the
// policy has changed, or the inputs have gone wrong since the job was opened.
func (w *worker) rollupTask(view *state.View, job *logpb.Job, budget model.Budget) (model.RollupTask, *summed, error) {
	r, span, series := view.Jobs().RollupOf(job), spans.Of(job), spans.StripingOf(job)
	if r == nil || view.Jobs().CheckInputs(r, span, view.Position().Index) != nil {
		return model.RollupTask{}, nil, nil //nolint:nilerr // the windows stay due, and nothing has failed
	}
	source, err := w.readable(view, job, model.Selection{Table: job.Table, Span: span})
	if err != nil {
		return model.RollupTask{}, nil, err
	}
	inputs, carried, err := w.carryOver(view, r, job, source)
	if errors.Is(err, errNotLanded) {
		return model.RollupTask{}, nil, nil
	} else if err != nil {
		return model.RollupTask{}, nil, err
	}
	task := model.RollupTask{
		Table: job.Table, Into: r.Into, Window: time.Duration(r.Window), Spec: r.Spec, Details: r.FieldDetails(), Span: span, Inputs: inputs,
		StripeTag: series.Tag, Stripes: series.Stripes, Budget: budget,
	}
	return task, &summed{
		files: inputs, readIndex: view.Position().Index, inputIndex: r.InputIndex(span), carried: carried,
		keepsTags: w.Executor != nil && w.Executor.Abilities().KeepsTags, addable: w.makesAddable(view),
	}, nil
}

// rolledUp returns the effects of a call to the executor.
func rolledUp(stripeTag string, inputs *summed, outputs made, err error, budget model.Budget) effects {
	if err != nil || inputs == nil {
		return effects{failure: err, streamed: outputs.streamed, splits: budget.Splittable}
	}
	e := effects{result: inputs.describe(new(logpb.JobResult))}
	e.add(outputs, stripeTag)
	return e
}

// readable lists the files of a job's series, and fails unless this node can read each. A rollup of fewer
// would replace one of them all, and let retention drop rows that no rollup has counted.
func (w *worker) readable(view *state.View, job *logpb.Job, files model.Selection) (inputs []model.File, err error) {
	files.Sharing = w.Executor != nil && w.Executor.Abilities().Shares
	for file := range view.Files(files) {
		if !file.Striping.Overlaps(spans.StripingOf(job)) {
			continue
		}
		if !w.owns(file) {
			return nil, fmt.Errorf("%s cannot read file %s", w.Node, file.Key)
		}
		inputs = append(inputs, file)
	}
	return inputs, nil
}
