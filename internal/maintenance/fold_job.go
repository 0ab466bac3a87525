package maintenance

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// sumsPerOutput is about the least by which sums in memory are larger than their files.
const sumsPerOutput = 3

// prepare makes the window from the state as it is once the reads under way have ended.
func (f *fold) prepare(ctx context.Context, term *worker, job *logpb.Job, planned *plan.Job) effects {
	chain := &follower{fold: f, term: term, job: job}
	if planned.Follows != nil {
		if chain.below = planned.Follows.Record.Id; chain.awaitOutputs(ctx) != nil {
			return effects{}
		}
	}
	budget := planned.Budget
	budget.Memory = f.task.Budget.Memory
	size := f.size.Load()
	var inputs atomic.Pointer[summed] // the call may outlive this one
	c := call{job: job, limit: executeLimit, shard: model.RollupShard, keys: job.Outputs, holds: size / sumsPerOutput, live: true}
	uploads := earlyUploads{term: term, job: job, tasks: f.Runtime.NewGroup(), late: planned.Late}
	room := size + budget.Memory // The stripes that the fold lacks may make any amount, which must then wait for the bucket.
	var sent []model.File        // The sink calls send for one output at a time.
	c.send = func(o object, output model.Output) bool {
		room -= int64(len(o.body))
		if room < 0 {
			return false
		}
		for _, above := range f.foldsAbove() {
			above.reads.fresh.add(o, f.Runtime.Now())
		}
		sent = append(sent, f.fileOf(job, o, output))
		uploads.start(ctx, o)
		return true
	}
	outputs, _, err := term.execute(ctx, c, func(ctx context.Context, objects *watchedObjects, sink model.Sink) (model.Rewritten, error) {
		f.reads.ofJob.Store(objects)
		defer f.reads.ofJob.CompareAndSwap(objects, nil)
		if err := f.awaitTurn(ctx); err != nil {
			return model.Rewritten{}, err
		}
		defer f.turn.Release()
		view := f.Replica.View()
		task, read, err := term.rollupTask(view, job, budget)
		if read == nil || !chain.addComing(view, &task) {
			return model.Rewritten{}, err
		}
		if inputs.Store(read); len(task.Inputs) == 0 {
			return model.Rewritten{}, nil
		}
		task.StripeTag = f.task.StripeTag // The record of a job for every stripe names no tag.
		return model.Rewritten{}, f.finish(f.runner.folding(ctx), view, task, sink)
	})
	handsUp := err == nil && len(sent) > 0 && len(outputs.uploads) == 0
	if handsUp {
		f.handUp(f.Replica.View(), coming{job.Id, sent})
	}
	if uploads.tasks.Wait(); handsUp {
		f.handUp(f.Replica.View(), coming{job.Id, sent}.stored(term))
	}
	e := rolledUp(f.task.StripeTag, inputs.Load(), outputs, err, budget)
	uploads.rest = e.uploads
	e.write = func(ctx context.Context, job *logpb.Job) error {
		if err := uploads.outcome(ctx, job); err != nil || chain.ahead == nil {
			return err
		}
		return chain.confirm(ctx, e.result)
	}
	return e
}

// fileOf returns what an output will be listed as, though with an earlier index.
func (f *fold) fileOf(job *logpb.Job, o object, output model.Output) model.File {
	id, _ := model.KeyID(o.key) // checked when it was reserved
	return model.File{
		ID: id, Key: o.key, Table: f.task.Into, Shard: o.shard, Span: output.Span, Rows: output.Rows, Bytes: uint64(len(o.body)), Meta: output.Meta,
		Striping: model.Striping{Tag: f.task.StripeTag, Stripes: output.Stripes}, Index: job.Index,
	}
}

// errFoldHangs is a model.ErrTooLarge since the cure is the same: the window is planned again, without its fold.
var errFoldHangs = fmt.Errorf("an earlier call on the fold has not returned: %w", model.ErrTooLarge)

// awaitTurn does not wait for a call that hangs. A fold outlives its terms, so that would stop its window in each of them.
func (f *fold) awaitTurn(ctx context.Context) error {
	for ctx.Err() == nil {
		wait, cancel := f.Runtime.WithTimeout(ctx, foldPause)
		err := f.turn.Acquire(wait)
		if cancel(); err == nil {
			f.reads.beginCall()
			return nil
		}
		if f.reads.hangs(f.size.Load()) {
			return errFoldHangs
		}
	}
	return ctx.Err()
}

// finish may fail or be cut short by the end of its term. The fold then catches up by itself, for the next attempt.
func (f *fold) finish(ctx context.Context, view *state.View, task model.RollupTask, sink model.Sink) error {
	f.catchUp(view)
	f.takeComing(view)
	_, striped := f.trail.fold.(model.StripedFold)
	if !striped && f.trail.astray {
		f.start(view)
	}
	if striped && !task.Stripes.All() {
		task.Inputs = f.listing(view)
	}
	err := f.trail.fold.Finish(ctx, &f.reads, task, sink)
	f.trail.losePatience()
	f.trail.unread, f.trail.astray = nil, striped && err != nil
	_ = f.account(ctx) // The next step meets the same failure.
	return err
}

// earlyUploads sends a job's first outputs while its others are being encoded. A failure is that of the job's upload, and
// not of its call to the executor, so the fold is kept for the next attempt.
type earlyUploads struct {
	term    *worker
	job     *logpb.Job
	tasks   machine.Group
	failure atomic.Pointer[error]
	// rest holds the outputs that were not sent during the call.
	rest []object
	// late is set if the window fell due before its job opened, as in a takeover. Its slowest parts are then sent again.
	late       bool
	stragglers stragglers
}

func (u *earlyUploads) start(ctx context.Context, o object) {
	u.tasks.Go(func() {
		err := u.term.gate(ctx, u.job.Index)
		if err == nil {
			err = u.send(ctx, o)
		}
		if err != nil {
			u.failure.CompareAndSwap(nil, &err)
		}
	})
}

func (u *earlyUploads) send(ctx context.Context, o object) error {
	if u.late {
		o.lags = u.stragglers.include
	}
	u.stragglers.begin()
	began := u.term.Runtime.Now()
	err := u.term.uploadAll(ctx, u.job, []object{o})
	if err == nil {
		u.stragglers.answered(u.term.Runtime.Now().Sub(began))
	}
	return err
}

// outcome is the job's effects.write, once the tasks have ended.
func (u *earlyUploads) outcome(ctx context.Context, job *logpb.Job) error {
	if err := u.failure.Load(); err != nil {
		return *err
	}
	if len(u.rest) == 0 {
		return nil
	}
	return u.term.uploadAll(ctx, job, u.rest)
}
