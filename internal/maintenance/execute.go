package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// executeLimit is how long a call to the executor may show no sign of life. One that does may take any time.
const executeLimit = 10 * time.Minute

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
	// awaited counts the others.
	awaited atomic.Int64
	// folds and jobs hold those that live windows wait for.
	folds, jobs timedCalls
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

// call is one use of the executor, which may put out a file for each of its keys.
type call struct {
	job *logpb.Job
	// limit is how long it may be silent.
	limit time.Duration
	shard string
	keys  []string
	// holds is the size of the outputs that it may make from memory, and is given the time for.
	holds int64
	// live is set if it makes a live window.
	live bool
	// send, if set, takes over the upload of each output as soon as that is whole, unless it reports false. It must not block.
	send func(object, model.Output) bool
}

// errExecutor begins a failure for which the bucket is not to blame. Followers know it by its words, in a setback.
var errExecutor = errors.New(anExecutorCall)

type executorCall func(context.Context, *watchedObjects, model.Sink) (model.Rewritten, error)

// execute calls the executor in a task of its own, and abandons the call when ctx ends, or it has been silent
// for its limit. A call that ignores its context would otherwise keep this term's maintenance from returning,
// and so the next term's from starting. It is safe to leave behind, because its sink is closed.
func (w *worker) execute(ctx context.Context, c call, do executorCall) (made, model.Rewritten, error) {
	table := c.job.Table
	if err := errors.Join(ctx.Err(), w.calls.admit(table, w.callLimit)); err != nil {
		return made{}, model.Rewritten{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w.calls.awaited.Add(1)
	defer w.calls.awaited.Add(-1)
	if c.live || c.job.Kind == jobs.Rollup && c.job.MaxTime >= w.Replica.View().Clock().Wall-int64(recentFor) {
		var end func() time.Duration
		ctx, end = w.calls.jobs.begin(ctx, 0)
		defer end()
	}
	step := w.progress.beginCall(c.job, cancel)
	defer step.end()
	step.allow(timeFor(c.holds))
	sink, objects := w.newSink(ctx, c, step), &watchedObjects{bucket: w.objectsFor(table, c.live), step: step}
	objects.read.Store(c.holds)

	var account model.Rewritten
	var failure error
	var parted atomic.Bool // set by the first to leave, the call or its caller
	returned := w.Runtime.NewSignal()
	w.Runtime.NewGroup().Go(func() {
		defer returned.Raise()
		failure = guard.Call(func() (err error) {
			account, err = do(budget.Watch(ctx, objects.alive), objects, sink)
			return err
		})
		if parted.Swap(true) {
			w.calls.count(table, -1)
		}
	})
	late := step.await(ctx, returned, c.limit)
	outputs, unsent := sink.close()
	if late != nil {
		if !parted.Swap(true) {
			w.calls.count(table, 1)
		}
		return outputs, model.Rewritten{}, fmt.Errorf("%w did not return: %w", errExecutor, late)
	}
	step.advance(0) // for the calls that were queued behind it
	if failure != nil && unsent == nil && !objects.failed.Load() && canRehearse(c.job) {
		failure = fmt.Errorf("%w failed: %w", errExecutor, failure)
	}
	return outputs, account, cmp.Or(failure, unsent)
}

// rewrite copies the visible rows of files, and fails unless the executor's account of them adds up.
func (w *worker) rewrite(ctx context.Context, c call, task model.RewriteTask) (made, model.Rewritten, error) {
	task.Budget.Files = len(c.keys)
	outputs, account, err := w.execute(ctx, c, func(ctx context.Context, objects *watchedObjects, sink model.Sink) (model.Rewritten, error) {
		return w.Executor.StreamRewrite(ctx, objects, task, sink)
	})
	switch {
	case err != nil:
	case account.Unchanged && (!task.OnlyIfHidden || len(outputs.records) > 0):
		err = errors.New("the executor calls files unchanged that it was to copy, or has copied")
	default:
		err = account.Check(task.Inputs, outputs.outputs)
	}
	return outputs, account, err
}
