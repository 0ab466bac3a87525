package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// errNoAddition is a model.ErrTooLarge since the cure is the same: the windows are planned again at once, and nothing has failed.
var errNoAddition = fmt.Errorf("%w: %w", model.ErrNoAddition, model.ErrTooLarge)

// makesAddable reports whether a later job may add to the rows that this node makes.
func (w *worker) makesAddable(view *state.View) bool {
	_, adds := guard.As[model.Adder](w.Executor)
	return adds && view.Level() >= level.Seven && w.Executor.Abilities().KeepsTags
}

// prepareAddition sums the files that came after the index on which the job builds.
func (w *worker) prepareAddition(ctx context.Context, view *state.View, record *logpb.Job, job *plan.Job) effects {
	rollup, listing, err := w.rollupTask(view, record, job.Budget)
	if listing == nil {
		return effects{failure: err}
	}
	if view.Jobs().Counted(view.Jobs().RollupOf(record), rollup.Span) != job.AddsTo {
		return effects{}
	}
	if mayShowMore(view, record.Into, rollup.Span) {
		return effects{failure: errNoAddition, splits: true}
	}
	events, err := eventsAfter(w.Replica, record.Table, job.AddsTo, view)
	task, found := additionOf(rollup, events, view)
	if err != nil || !found || job.MostLate > 0 && rowsOf(task.Inputs) > job.MostLate || slices.ContainsFunc(slices.Concat(task.Inputs, task.Merged), func(f model.File) bool { return !w.owns(f) }) {
		return effects{failure: errNoAddition, splits: true}
	}
	if w.Executor.Abilities().Stripes {
		task.StripeTag = plan.StripeTagOf(view.Jobs(), task.Table)
	}
	late := listing.since(job.AddsTo, task.Inputs)
	adder, _ := guard.As[model.Adder](w.Executor)
	outputs, _, err := w.execute(ctx, call{job: record, limit: executeLimit, shard: model.RollupShard, keys: record.Outputs, live: job.Live},
		func(ctx context.Context, objects *watchedObjects, sink model.Sink) (model.Rewritten, error) {
			err := adder.Add(ctx, objects, task, sink)
			if errors.Is(err, model.ErrNoAddition) || errors.Is(err, model.ErrNoObject) { // A merged file may have been collected.
				err = errNoAddition
			}
			return model.Rewritten{}, err
		})
	return rolledUp(task.StripeTag, &late, outputs, err, job.Budget)
}

// mayShowMore reports whether an undo could bring back rows of a rollup in a span. A late point may have overwritten
// one of their points unseen, and an addition would leave both to be counted.
func mayShowMore(view *state.View, rollup string, span model.Span) bool {
	for file := range view.ForPlanning().Files(model.Selection{Table: rollup, Span: span}) {
		if view.Jobs().Table(rollup).KeepsRowsIn(&file) {
			return true
		}
	}
	return false
}

// additionOf divides a rollup's inputs by the events since its windows were counted. It finds no task unless all of those
// have added or merged files. A merge that took a late file is undone, so its inputs are read.
func additionOf(rollup model.RollupTask, events []model.Event, view *state.View) (task model.AdditionTask, found bool) {
	outside := func(f model.File) bool { return !f.Span.Overlaps(rollup.Span) }
	// mixed holds the late files, and those that were made from any.
	mixed := map[model.ID]bool{}
	isMixed := func(f model.File) bool { return mixed[f.ID] }
	task.RollupTask, task.Inputs = rollup, nil
	for _, event := range events {
		added, removed := slices.DeleteFunc(slices.Clone(event.Add), outside), slices.DeleteFunc(slices.Clone(event.Remove), outside)
		switch {
		case hidesRows(event, rollup.Span), len(removed) > 0 && !isCopy(event, rollup.Table, view):
			return task, false
		case len(removed) == 0:
			task.Inputs = append(task.Inputs, added...)
		case !slices.ContainsFunc(removed, isMixed):
			continue
		}
		task.Merged = append(task.Merged, slices.DeleteFunc(removed, isMixed)...)
		for i := range added {
			mixed[added[i].ID] = true
		}
	}
	task.Counted = slices.DeleteFunc(slices.Clone(rollup.Inputs), isMixed)
	return task, relist(task.Inputs, rollup.Inputs)
}

// relist has some files of events say what a listing hides in them, and reports whether it could. An event is meant for clients, and
// so also hides rows that are only veiled.
func relist(files, listing []model.File) bool {
	listed := make(map[model.ID]*model.File, len(listing))
	for i := range listing {
		listed[listing[i].ID] = &listing[i]
	}
	for i, file := range files {
		if listed[file.ID] != nil {
			files[i] = *listed[file.ID]
		} else if len(file.PendingDeletes)+len(file.Expired) > 0 {
			return false
		}
	}
	return true
}

func rowsOf(files []model.File) (rows uint64) {
	for i := range files {
		rows += files[i].Rows
	}
	return rows
}

func hidesRows(event model.Event, span model.Span) bool {
	return slices.ContainsFunc(event.Expired, span.Overlaps) || slices.ContainsFunc(event.Deletes, func(d model.Delete) bool { return d.Span.Overlaps(span) })
}
