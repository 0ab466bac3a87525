package maintenance

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxExecuting bounds the calls to the executor that a leader or a compactor waits for.
	maxExecuting = 32
	executeLimit = 10 * time.Minute
)

// callLimit is the number of abandoned calls at which no new one starts: for one table, and for all.
// Each holds a goroutine and its memory until the executor returns, which may be never.
type callLimit struct{ table, all int }

// workLimit keeps one table on which every call sticks from using up what the others need.
var workLimit = callLimit{table: 16, all: 64}

// calls is a node's count of the executor calls that are still running though nobody waits for them.
type calls struct {
	mu        sync.Mutex
	abandoned map[string]int
	all       int
}

func newCalls() *calls { return &calls{abandoned: make(map[string]int)} }

func (c *calls) admit(table string, limit callLimit) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.abandoned[table] >= limit.table || c.all >= limit.all {
		return fmt.Errorf("%d earlier calls to the executor have not returned; restart this node", c.all)
	}
	return nil
}

func (c *calls) count(table string, change int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all += change
	if c.abandoned[table] += change; c.abandoned[table] == 0 {
		delete(c.abandoned, table)
	}
}

type executorCall func(context.Context, model.Objects) (model.Output, error)

// execute calls the executor in a task of its own, and abandons the call when ctx or the time limit
// ends. A call that ignores its context would otherwise keep this term's maintenance from returning,
// and so the next term's from starting. It is safe to leave behind, because it can only read.
func (w *worker) execute(ctx context.Context, job *logpb.Job, limit time.Duration, call executorCall) (model.Output, error) {
	if err := w.executing.Acquire(ctx); err != nil {
		return model.Output{}, err
	}
	defer w.executing.Release()
	if err := errors.Join(ctx.Err(), w.calls.admit(job.Table, w.callLimit)); err != nil {
		return model.Output{}, err
	}
	ctx, cancel := w.Runtime.WithTimeout(ctx, limit)
	defer cancel()
	step := w.progress.beginCall(job)
	defer step.end()

	var output model.Output
	var failure error
	var parted atomic.Bool // set by the first to leave, the call or its caller
	returned := w.Runtime.NewSignal()
	w.Runtime.NewGroup().Go(func() {
		defer returned.Raise()
		if output, failure = guarded(ctx, &watchedObjects{Objects: w.Objects, step: step}, call); parted.Swap(true) {
			w.calls.count(job.Table, -1)
		}
	})
	if err := returned.Wait(ctx); err != nil {
		if !parted.Swap(true) {
			w.calls.count(job.Table, 1)
		}
		return model.Output{}, fmt.Errorf("the executor did not return: %w", err)
	}
	step.advance(0) // for the calls that were queued behind it
	return output, failure
}

// guarded keeps a panic on one file from stopping other work.
func guarded(ctx context.Context, objects model.Objects, call executorCall) (output model.Output, err error) {
	defer func() {
		if problem := recover(); problem != nil {
			err = fmt.Errorf("the executor panicked: %v", problem)
		}
	}()
	return call(ctx, objects)
}

// rewrite copies the visible rows of files into one.
func (w *worker) rewrite(ctx context.Context, job *logpb.Job, limit time.Duration, inputs ...model.File) (model.Output, error) {
	return w.execute(ctx, job, limit, func(ctx context.Context, objects model.Objects) (model.Output, error) {
		return w.Executor.Rewrite(ctx, objects, inputs)
	})
}

// watchedObjects takes each read that succeeds for a sign of life. All that a call has read adds to
// its time, since it may compute on that at the end, without reading.
type watchedObjects struct {
	model.Objects
	step *step
	read atomic.Int64
}

func (o *watchedObjects) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	o.step.allow(timeFor(o.read.Load()) + timeFor(min(length, 1<<32)))
	data, err := o.Objects.GetRange(ctx, key, offset, length)
	if err == nil {
		o.step.advance(timeFor(o.read.Add(int64(len(data)))))
	}
	return data, err
}
