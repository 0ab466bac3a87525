package maintenance

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// foldPause is the rest between two looks at the log. Files that land within it are summed in order of time.
	foldPause = 50 * time.Millisecond
	// After it has compared its sums with a listing, a fold rests from that for refoldRest times as long as it took, so that
	// one whose files keep being revised holds no core. Sums that seem right are compared once in updatePause.
	refoldRest  = 4
	updatePause = time.Second
)

// fold is the plan.Fold: it has the executor sum a window's files as they land. It is only a cache, and
// writes nothing. The window's job is intended, gated and landed like any other.
type fold struct {
	Deps
	runner *Runner
	folder model.Folder
	task   model.RollupTask
	stop   context.CancelFunc

	// The sums take size bytes for so many stripes, and may take limit.
	size, stripes, limit atomic.Int64
	broken, ended        atomic.Bool
	// reached is the latest instant of the files that it has been given.
	reached atomic.Int64
	// striped is set once the sums have proved to be.
	striped atomic.Pointer[model.StripedFold]
	// current is the last time at which the sums held every file that was ready to be read.
	current atomic.Pointer[time.Time]
	reads   foldReads
	// coming is set by the job of a window below. wake ends the rest between two steps.
	coming atomic.Pointer[coming]
	wake   machine.Signal
	// handed is the last that coming was set to, and hands tells that to the fold's job.
	handed atomic.Pointer[coming]
	hands  machine.Signal

	// turn guards the rest. The trail is nil until the fold has started.
	turn  machine.Semaphore
	trail *trail
	// changed is when the window was last seen to change, and updatedFor the change that the sums were last updated for.
	changed, updatedFor time.Time
	// updated is when the last update ended. The next may begin at rested.
	updated, rested time.Time
	// quickest is the least time that a call has had at the cores since the sums were last begun.
	quickest time.Duration
	// draftedFor is the change that the outputs were last drafted for, and awaited what the sums hold of an open job.
	draftedFor time.Time
	awaited    *coming
}

func (w *Runner) beginFold(ctx context.Context, folder model.Folder, task model.RollupTask) *fold {
	ctx, stop := context.WithCancel(ctx)
	deps := w.deps
	task.Budget = model.Budget{Memory: deps.foldMemory(), Splittable: true}
	f := &fold{Deps: deps, runner: w, folder: folder, task: task, stop: stop, turn: deps.Runtime.NewSemaphore(1), wake: deps.Runtime.NewSignal(), hands: deps.Runtime.NewSignal()}
	f.reads.runtime, f.reads.bucket = deps.Runtime, deps.objectsFor(task.Table, true)
	f.reads.beginCall()
	f.limit.Store(task.Budget.Memory)
	f.stripes.Store(model.StripeCount)
	f.reached.Store(math.MinInt64)
	f.current.Store(new(f.Runtime.Now()))
	f.Runtime.NewGroup().Go(func() { f.run(budget.Watch(ctx, f.reads.computing)) }) // As with any call to the executor, nobody waits for it.
	return f
}

func (f *fold) lag() time.Duration { return f.Runtime.Now().Sub(*f.current.Load()) }

func (f *fold) Size() int64 { return f.size.Load() }

func (f *fold) Stripes() int { return int(f.stripes.Load()) }

func (f *fold) Fit(bytes int64) bool {
	f.limit.Store(bytes)
	return !f.broken.Load() && (f.striped.Load() != nil || f.Size() <= bytes)
}

func (f *fold) Striping() (tag string, divisible bool) {
	return f.task.StripeTag, f.striped.Load() != nil
}

func (f *fold) Reached(instant int64) bool { return f.reached.Load() >= instant }

func (f *fold) End() {
	f.stop()
	f.ended.Store(true)
	f.closeSums()
}

func (f *fold) closeSums() {
	if sums := f.striped.Load(); sums != nil {
		_ = guard.Call(func() error { (*sums).Close(); return nil }) // There is nothing more to do with them.
	}
}

func (f *fold) run(ctx context.Context) {
	for f.turn.Acquire(ctx) == nil {
		f.reads.beginCall()
		var more bool
		err := guard.Call(func() (err error) {
			more, err = f.step(ctx)
			return err
		})
		if err != nil {
			f.trail = nil
			f.broken.Store(true)
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, model.ErrTooLarge) {
			f.Logger.Warn("the running sums of a window failed, so it is read when it is due", "table", f.task.Table, "into", f.task.Into, "error", err)
		}
		f.turn.Release()
		if err != nil || !more && f.wake.WaitUntil(ctx, f.Runtime.Now().Add(foldPause)) != nil {
			return
		}
	}
}

// step makes the one call to the executor that is most needed, and reports whether the next should follow at once. It fails
// only if the fold is of no more use. A file that cannot be read is left for the job, which has the means to say so.
func (f *fold) step(ctx context.Context) (more bool, err error) {
	began, view := f.Runtime.Now(), f.Replica.View()
	f.catchUp(view)
	sums, striped := f.trail.fold.(model.StripedFold)
	if err := f.account(ctx); err != nil {
		return false, err
	}
	awaits := f.takeComing(view)
	if !awaits && f.size.Load() > 0 && plan.Settling(view, f.task) { // One that is cold has nothing to lose.
		f.current.Store(&began)
		return false, nil
	}
	ready := f.takeReady(view, awaits)
	rested, outdated := !awaits && !began.Before(f.rested), f.updatedFor != f.changed
	switch {
	case f.trail.astray && (!rested || f.awaitsRevision(view)):
	case f.trail.astray, striped && rested && began.Sub(f.updated) >= updatePause && (outdated || sums.Stripes() < model.StripeCount):
		err = f.sum(ctx, view, func(ctx context.Context) error { return f.update(ctx, view) })
	case len(ready) > 0:
		more, err = awaits, f.sum(ctx, view, func(ctx context.Context) error { return f.trail.fold.Add(ctx, &f.reads, f.owned(ready)...) })
	default:
		more, err = f.draft(ctx, view)
	}
	if errors.Is(err, model.ErrTooLarge) {
		return false, err
	}
	if err := f.account(ctx); err != nil {
		return false, err
	}
	if f.trail.astray = f.trail.astray || striped && err != nil; !f.trail.astray {
		f.current.Store(&began)
	}
	return more, nil
}

// takeReady returns the unread files that are worth reading now. Any other is soon to be merged, or made again.
func (f *fold) takeReady(view *state.View, awaits bool) []model.File {
	if !plan.AwaitsMerges(view, f.task) || f.trail.hasWaitedSince(view.Clock().Present().Add(-plan.MergePatience)) {
		f.trail.losePatience()
	} else {
		f.trail.releaseBefore(view.Clock().Present().Add(-plan.Patience(view, f.task)))
	}
	for _, file := range f.trail.unread {
		if !awaits && plan.AwaitsRevision(view, file) {
			f.trail.withheld[file.ID] = true
		}
	}
	ready := f.trail.takeReady()
	for _, file := range ready {
		f.reached.Store(max(f.reached.Load(), file.Span.Max))
	}
	return ready
}

// awaitsRevision reports whether any of the window's files is soon to be replaced. A count of them all would then be in vain.
func (f *fold) awaitsRevision(view *state.View) bool {
	for file := range view.ForPlanning().Files(f.trail.of) {
		if plan.AwaitsRevision(view, file) {
			return true
		}
	}
	return false
}

// account has what the sums have gained counted among the memory of all folds, and drops what then exceeds their share.
func (f *fold) account(ctx context.Context) error {
	fresh := f.reads.fresh.expire(f.Runtime.Now())
	size := f.trail.fold.Size() + fresh
	if f.size.Swap(size) < size {
		f.runner.folds.Share()
	}
	sums, striped := f.trail.fold.(model.StripedFold)
	if !striped {
		return nil
	}
	err := sums.Limit(ctx, f.limit.Load())
	f.size.Store(sums.Size() + fresh)
	f.stripes.Store(int64(sums.Stripes()))
	return err
}

func (f *fold) call(do func() error) error {
	f.runner.calls.awaited.Add(1)
	defer f.runner.calls.awaited.Add(-1)
	return do()
}

// update makes the sums those of a view, whatever the trail has missed.
func (f *fold) update(ctx context.Context, view *state.View) (err error) {
	began := f.Runtime.Now()
	defer func() {
		f.updated, f.updatedFor = f.Runtime.Now(), f.changed
		if f.rested = f.updated.Add(refoldRest * f.updated.Sub(began)); err != nil {
			f.rested = f.updated.Add(updatePause) // It has waited for the bucket, and used no core.
		}
	}()
	sums, striped := f.trail.fold.(model.StripedFold)
	if !striped {
		f.start(view)
		return f.trail.fold.Add(ctx, &f.reads, f.owned(f.trail.takeReady())...)
	}
	f.trail.astray = false
	return sums.Update(ctx, &f.reads, slices.DeleteFunc(f.listing(view), f.trail.isWithheld))
}

func (f *fold) catchUp(view *state.View) {
	if f.trail == nil || view.Jobs().Table(f.task.Table).Switched > f.trail.view.Position().Index {
		f.start(view)
		return
	}
	events, err := eventsBetween(f.Replica, f.task.Table, f.trail.view, view)
	if f.trail.astray = f.trail.astray || err != nil; f.trail.follow(events, view) {
		f.changed = f.Runtime.Now()
	}
}

func eventsBetween(replica Replica, table string, from, to *state.View) ([]model.Event, error) {
	if from.Jobs().Table(table) == to.Jobs().Table(table) {
		return nil, nil
	}
	return eventsAfter(replica, table, from.Position().Index, to)
}

func eventsAfter(replica Replica, table string, index uint64, to *state.View) (events []model.Event, err error) {
	for at := index; at < to.Position().Index; {
		some, through, err := replica.Watch(table, at)
		if err != nil || through == at {
			return nil, errors.Join(err, errors.New("the log's recent changes are not at hand"))
		}
		events, at = append(events, some...), through
	}
	return slices.DeleteFunc(events, func(e model.Event) bool { return e.Index > to.Position().Index }), nil
}

func (f *fold) start(view *state.View) {
	f.closeSums()
	f.quickest = math.MaxInt64
	of := model.Selection{Table: f.task.Table, Span: f.task.Span}
	f.trail, f.changed = newTrail(f.folder.BeginFold(f.task), of, view, plan.AwaitsMerges(view, f.task)), f.Runtime.Now()
	if sums, striped := f.trail.fold.(model.StripedFold); striped {
		if f.striped.Store(&sums); f.ended.Load() { // A job that was already open may start a fold that has ended.
			sums.Close()
		}
	}
}

func (f *fold) listing(view *state.View) []model.File {
	return f.owned(slices.Collect(view.Files(f.trail.of)))
}

func (f *fold) owned(files []model.File) []model.File {
	return slices.DeleteFunc(files, func(file model.File) bool { return !f.owns(file) })
}
