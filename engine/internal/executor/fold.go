package executor

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// fold is the model.DraftingFold.
type fold struct {
	executor *Executor
	lease    *tally.Lease
	growth   *growth
	draft    draft
	// summing is nil once the sums are of no more use.
	summing atomic.Pointer[summing]

	// turn guards the use of summing, and the rest.
	turn  *semaphore.Weighted
	task  model.RollupTask
	parts tally.Parts
}

var _ model.DraftingFold = (*fold)(nil)

// BeginFold implements model.Folder.
func (e *Executor) BeginFold(task model.RollupTask) model.Fold {
	task = e.withMemory(task)
	task.Inputs, task.Budget.Splittable = nil, false // No more memory is to be had, so it keeps what fits.
	f := &fold{executor: e, lease: e.indexes.Lease(task), growth: newGrowth(e.resources), task: task, parts: e.partsOf(task), turn: semaphore.NewWeighted(1)}
	config := tallyConfig(task)
	config.Parts, config.Lease, config.Affords = f.parts, f.lease, f.growth.affords
	s := newSumming(config, e.stripedBytes)
	s.allowChoice()
	f.summing.Store(s)
	return f
}

// use gives the sums to one caller at a time, and discards them after an error that may have left them wrong.
func (f *fold) use(ctx context.Context, do func(*summing) error) error {
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.turn.Release(1)
	return f.useLocked(ctx, do)
}

func (f *fold) useLocked(ctx context.Context, do func(*summing) error) error {
	s := f.summing.Load()
	if s == nil {
		return model.ErrTooLarge
	}
	f.growth.settle(f.Size()) // They may have inherited an index since the last call.
	defer func() { f.growth.settle(f.Size()) }()
	err := do(s)
	if f.draft.keep(s.tally().Holds); !harmless(ctx, err) {
		f.Close()
	}
	return err
}

// harmless reports whether the sums are still those of the files that they are thought to be of.
func harmless(ctx context.Context, err error) bool {
	var unread *reading.FileError
	return err == nil || errors.As(err, &unread) || errors.Is(err, ctx.Err())
}

func (f *fold) Add(ctx context.Context, objects model.Objects, files ...model.File) error {
	return f.use(ctx, func(s *summing) error {
		return s.read(ctx, f.readerInTurn(objects), s.files.claim(files))
	})
}

// readerInTurn is for the reading that no job waits for.
func (f *fold) readerInTurn(objects model.Objects) sumsReader {
	return sumsReader{f.executor.readerFor(objects, f.task), f.growth}
}

func (f *fold) Replace(inputs, outputs []model.File) {
	if s := f.summing.Load(); s != nil {
		s.files.replace(inputs, outputs)
	}
}

func (f *fold) Update(ctx context.Context, objects model.Objects, listing []model.File) error {
	return f.use(ctx, func(s *summing) error {
		return s.complete(ctx, f.readerInTurn(objects), listing, tally.AllStripes)
	})
}

func (f *fold) Close() {
	f.summing.Store(nil)
	f.lease.Close()
	f.draft.clear()
}

func (f *fold) Limit(ctx context.Context, bytes int64) error {
	return f.use(ctx, func(s *summing) error {
		s.limit(bytes)
		return nil
	})
}

func (f *fold) Stripes() int {
	if s := f.summing.Load(); s != nil {
		return s.tally().Kept().Len()
	}
	return 0
}

func (f *fold) Size() int64 {
	if s := f.summing.Load(); s != nil {
		return s.tally().Size()
	}
	return 0
}

func (f *fold) Finish(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.turn.Release(1)
	defer f.draft.clear()
	task = f.executor.withMemory(task)
	if !f.serves(task) {
		return f.executor.StreamRollup(ctx, objects, task, sink)
	}
	r := rollup{executor: f.executor, objects: objects, task: task, out: f.executor.newRollupOutput(task, sink, &f.draft), parts: f.parts}
	missing := stripesOfTask(task)
	err := f.useLocked(ctx, func(s *summing) (err error) {
		if err := s.complete(ctx, sumsReader{Reader: f.executor.readerFor(objects, task)}, task.Inputs, missing); err != nil {
			return err
		}
		own := s.config.Striping.Tag
		if task.StripeTag != "" && own != "" && own != task.StripeTag { // It has chosen another.
			return nil
		}
		r.task.StripeTag = cmp.Or(task.StripeTag, own) // The passes count the stripes that it lacks. The outputs keep the task's tag.
		r.ready, err = f.executor.resultsOf(ctx, s.tally(), missing)
		missing &^= s.tally().Kept()
		return err
	})
	if err != nil && !errors.Is(err, model.ErrTooLarge) {
		return err
	}
	return r.run(ctx, missing)
}

// serves reports whether the sums have the task's windows and series, and can tell its stripes apart.
func (f *fold) serves(task model.RollupTask) bool {
	own := f.task
	if !f.parts.Equal(f.executor.partsOf(task)) { // The level has been raised, or the policy changed.
		return false
	}
	sameStripes := own.StripeTag == task.StripeTag || own.StripeTag == "" && stripesOfTask(task) == tally.AllStripes
	return own.Span == task.Span && own.Window == task.Window && sameStripes && stripesOfTask(task)&^stripesOfTask(own) == 0
}
