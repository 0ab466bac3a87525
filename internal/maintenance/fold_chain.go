package maintenance

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// follower is the job of a window that falls due with the last one below it. It sums that one's outputs, and uploads its own,
// before those have landed. It lands only if a listing then shows just what it has summed, as if it had read that listing.
type follower struct {
	*fold
	term *worker
	job  *logpb.Job
	// below is the id of the other job, or nil for a job that follows none.
	below []byte
	// ahead is set once it has summed outputs that no listing had, and listed then holds its other inputs.
	ahead  *coming
	listed []model.File
}

// awaitBelow returns once the job below has ended, or some condition holds.
func (f *follower) awaitBelow(ctx context.Context, suffices func() bool, pause func() error) error {
	for !suffices() && f.term.isOwned(f.below) && f.Replica.View().Jobs().Job(f.below) != nil {
		if err := pause(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// awaitOutputs returns once the job below has handed its outputs up, or has ended.
func (f *follower) awaitOutputs(ctx context.Context) error {
	handed := func() bool { c := f.handed.Load(); return c != nil && bytes.Equal(c.job, f.below) }
	return f.awaitBelow(ctx, handed, func() error { return f.hands.WaitUntil(ctx, f.Runtime.Now().Add(foldPause)) })
}

// addComing completes a task's inputs, and reports whether the window may be made from them. It needs the fold's turn.
func (f *follower) addComing(view *state.View, task *model.RollupTask) bool {
	if f.below == nil {
		return true
	}
	if f.catchUp(view); f.takeComing(view) && bytes.Equal(f.awaited.job, f.below) {
		f.listed, f.ahead = task.Inputs, f.awaited
		task.Inputs = slices.Concat(task.Inputs, f.awaited.files)
		return true
	}
	return f.isDue(view)
}

func (f *follower) isDue(view *state.View) bool {
	r := view.Jobs().RollupOf(f.job)
	return r != nil && plan.IsDueSoon(view, r, f.task.Span)
}

// confirm waits for the job below to land, and has a result that was made ahead name the state that then shows its inputs.
func (f *follower) confirm(ctx context.Context, result *logpb.JobResult) error {
	seen := f.Replica.View().Position().Index
	next := func() error { seen++; return f.Replica.WaitApplied(ctx, seen) }
	if err := f.awaitBelow(ctx, func() bool { return false }, next); err != nil {
		return err
	}
	view := f.Replica.View()
	_, listing, _ := f.term.rollupTask(view, f.job, model.Budget{}) // The next job meets any error.
	if listing == nil || !f.isDue(view) || !listing.showsRowsOf(f.summedFiles()) {
		return errNotLanded
	}
	listing.describe(result)
	return nil
}

// summedFiles returns its inputs under the keys at which they have landed. Only the job whose outputs it has summed can
// rename those. Any later job of that window hands up other rows.
func (f *follower) summedFiles() []model.File {
	outputs := f.ahead
	if last := f.handed.Load(); bytes.Equal(last.job, outputs.job) {
		outputs = last
	}
	return slices.Concat(f.listed, outputs.files)
}
