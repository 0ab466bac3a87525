package executor

import (
	"context"
	"errors"
	"math"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// fold is the model.Fold. Every rollup is one, if only one that is finished at once.
type fold struct {
	executor *Executor
	task     model.RollupTask
	// Each Add holds one of users, and Finish all.
	users *semaphore.Weighted
	// summing is nil once the sums have outgrown the budget.
	summing atomic.Pointer[summing]
}

const (
	allUsers = math.MaxInt64
	// foldGrowth is about the most by which sums in memory are larger than the files that they come from.
	foldGrowth = 16
)

// BeginFold implements model.Folder.
func (e *Executor) BeginFold(task model.RollupTask) model.Fold {
	task = e.withMemory(task)
	task.Inputs = nil
	f := &fold{executor: e, task: task, users: semaphore.NewWeighted(allUsers)}
	f.summing.Store(e.newSumming(tallyConfig(task)))
	return f
}

func (f *fold) Add(ctx context.Context, objects model.Objects, files ...model.File) error {
	if err := f.users.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.users.Release(1)
	s := f.summing.Load()
	if s == nil {
		return model.ErrTooLarge
	}
	// The sums count as a cache only between calls. Their growth within one is bounded here, for all folds together.
	memory := f.executor.resources.Memory(model.RollupMemory)
	held, err := memory.Reserve(ctx, "", min(foldGrowth*int64(bytesOf(files)), memory.Size()/3))
	if err != nil {
		return err
	}
	defer held.Release()
	err = s.read(ctx, f.executor.readerFor(objects, f.task), s.files.claim(files))
	if !harmless(ctx, err) {
		f.summing.Store(nil)
	}
	return err
}

// harmless reports whether the sums are still those of the files that they are thought to be of.
func harmless(ctx context.Context, err error) bool {
	var unread *reading.FileError
	return err == nil || errors.As(err, &unread) || errors.Is(err, ctx.Err())
}

func (f *fold) Replace(inputs, outputs []model.File) {
	if s := f.summing.Load(); s != nil {
		s.files.replace(inputs, outputs)
	}
}

func (f *fold) Size() int64 {
	if s := f.summing.Load(); s != nil {
		return s.tally.Size()
	}
	return 0
}

func (f *fold) Finish(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	if err := f.users.Acquire(ctx, allUsers); err != nil {
		return err
	}
	defer f.users.Release(allUsers)
	task = f.executor.withMemory(task)
	s, config := f.summing.Load(), tallyConfig(task)
	if s == nil || s.tally.Span != config.Span || s.tally.Window != config.Window ||
		!s.tally.Striping.Covers(config.Striping) || !config.Striping.Covers(s.tally.Striping) {
		return f.executor.StreamRollup(ctx, objects, task, sink)
	}
	reader, used := f.executor.readerFor(objects, task), s.files.any()
	if !used { // Otherwise the sums have their memory, and wait for no backlog.
		held, err := f.executor.resources.Memory(model.RollupMemory).Reserve(ctx, task.Table, task.Budget.Memory+min(reader.Ahead, int64(bytesOf(task.Inputs))))
		if err != nil {
			return err
		}
		defer held.Release()
	}
	err := s.complete(ctx, reader, task.Inputs)
	// A file that was replaced may be gone from the bucket, though the listed ones are all there.
	if errors.Is(err, errAstray) || used && errors.Is(err, model.ErrNoObject) {
		s = f.executor.newSumming(tallyConfig(f.task))
		f.summing.Store(s)
		err = s.complete(ctx, reader, task.Inputs)
	}
	if !harmless(ctx, err) {
		f.summing.Store(nil)
	}
	if large, ok := errors.AsType[*tally.TooLarge](err); ok && !task.Budget.Splittable {
		return f.executor.rollUpInShares(ctx, objects, task, large.Halves[:], sink)
	}
	if err != nil {
		return err
	}
	out := f.executor.newRollupOutput(task, sink)
	if err := out.write(ctx, s.tally.Result(s.sums), nil, tally.Share{}); err != nil {
		return err
	}
	return out.finish()
}

// summing is the sums of some files.
type summing struct {
	tally *tally.Tally
	sums  *tally.Sums
	files *foldedFiles
}

func (e *Executor) newSumming(config tally.Config) *summing {
	sums := &tally.Sums{EndsOf: e.endsOf(config.Window)}
	return &summing{tally.New(config, sums), sums, newFoldedFiles(config.Selection)}
}

func (s *summing) read(ctx context.Context, reader reading.Reader, claimed []*foldedFile) error {
	sources := make([]*tally.Source, len(claimed))
	for i, file := range claimed {
		sources[i] = &file.Source
	}
	err := s.tally.Add(ctx, reader, sources)
	s.files.release(claimed, err == nil)
	return err
}

// complete makes the sums those of a listing. Nothing else may be reading.
func (s *summing) complete(ctx context.Context, reader reading.Reader, listing []model.File) error {
	missing, newer, err := s.files.compare(listing)
	if err != nil {
		return err
	}
	if err := s.read(ctx, reader, missing); err != nil {
		return err
	}
	// A repair costs several times as much for each point as counting it did.
	const mostRepaired = 8
	before := len(s.tally.Spoiled())
	s.tally.Hide(newer.deletes)
	s.files.accept(newer)
	spoiled := s.tally.Spoiled()
	if len(spoiled)-before > 1+int(s.tally.Slots())/mostRepaired {
		return errAstray
	}
	if len(spoiled) == 0 {
		return nil
	}
	s.sums.Forget(spoiled)
	return s.tally.Repair(ctx, reader, s.files.sourcesOf(listing))
}
