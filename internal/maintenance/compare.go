package maintenance

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// A comparison may take as much memory as its merge did, so about one runs for each core that they may use. Small
// ones mostly wait for the bucket, and have turns of their own.
const (
	smallPerLarge   = 8
	smallMergeBytes = 1 << 20
	smallMergeRows  = 1 << 17
)

// comparisons has a writer's executor read both sides of the merges that compactors want to land.
type comparisons struct {
	worker
	small, large machine.Semaphore

	mu sync.Mutex
	// passed holds the landings that have passed, while their claims are open. One whose comparison has outlasted its id comes again with another.
	passed []*logpb.JobEnd
}

func (c *comparisons) hasPassed(end *logpb.JobEnd) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.passed, func(earlier *logpb.JobEnd) bool { return proto.Equal(earlier, end) })
}

func (c *comparisons) notePassed(end *logpb.JobEnd) {
	view := c.Replica.View()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.passed = append(slices.DeleteFunc(c.passed, func(earlier *logpb.JobEnd) bool {
		return view.Jobs().Job(earlier.Id) == nil || bytes.Equal(earlier.Id, end.Id)
	}), end)
}

func newComparisons(deps Deps, calls *calls) *comparisons {
	large := max(2, deps.Resources.Cores(model.RewriteWork).Size())
	return &comparisons{worker: newWorker(deps, nil, calls), small: deps.Runtime.NewSemaphore(smallPerLarge * large), large: deps.Runtime.NewSemaphore(large)}
}

// errUnchecked says that a merge's outputs may be honest or forged. Two honest copies need not have the same bytes.
var errUnchecked = errors.New("its executor cannot compare the merge's outputs with its inputs")

// takeTurn returns what ends the turn.
func (c *comparisons) takeTurn(ctx context.Context, m merge) (done func(), _ error) {
	var size, rows uint64
	for _, file := range slices.Concat(m.inputs, m.outputs) {
		size, rows = size+file.Bytes, rows+file.Rows
	}
	turns := c.large
	if size <= smallMergeBytes && rows <= smallMergeRows {
		turns = c.small
	}
	if err := turns.Acquire(ctx); err != nil {
		return nil, err
	}
	if c.Replica.View().Jobs().Job(m.claim.Id) == nil {
		turns.Release()
		return nil, errNotLanded
	}
	return turns.Release, nil
}

func (c *comparisons) compare(ctx context.Context, m merge, unread *atomic.Bool) error {
	for _, file := range slices.Concat(m.inputs, m.outputs) {
		if !c.owns(file) {
			return fmt.Errorf("its executor can read only some of the merge's files, and not %s", file.Key)
		}
	}
	done, err := c.takeTurn(ctx, m)
	if err != nil {
		return err
	}
	defer done()
	_, _, err = c.execute(ctx, call{job: m.claim, limit: executeLimit}, func(ctx context.Context, objects *watchedObjects, _ model.Sink) (none model.Rewritten, _ error) {
		if comparer, ok := guard.As[model.Comparer](c.Executor); ok {
			return none, comparer.Compare(ctx, noting{objects, unread}, m.inputs, m.outputs)
		}
		return none, c.compareRewrites(ctx, noting{objects, unread}, m)
	})
	return err
}

// compareRewrites is all that can be told with no knowledge of the format. Outputs that are just what this node's
// executor makes are right, and those with other rows or another span are wrong. Any others get errUnchecked.
func (c *comparisons) compareRewrites(ctx context.Context, objects model.Objects, m merge) error {
	var in, out digest
	task := m.task(c.Replica.View(), c.merger() != nil)
	account, err := c.Executor.StreamRewrite(ctx, objects, task, &in)
	if err != nil {
		return err
	}
	if same, err := in.describes(ctx, objects, m.outputs, cmp.Or(task.StripeTag, account.StripeTag)); same || err != nil {
		return err
	}
	task.Inputs = slices.Clone(m.outputs)
	for i := range task.Inputs {
		task.Inputs[i].Index = task.Inputs[i].AsOf + 1
	}
	if len(task.Inputs) > 0 {
		if _, err := c.Executor.StreamRewrite(ctx, objects, task, &out); err != nil {
			return err
		}
	}
	if in.rows != out.rows || in.span != out.span {
		return fmt.Errorf("it has %d rows in %v, and its inputs %d in %v", out.rows, out.span, in.rows, in.span)
	}
	return errUnchecked
}

// task returns what the executor is asked for the merge. striped is set if it plans merges by stripes.
func (m merge) task(view *state.View, striped bool) model.RewriteTask {
	task := model.RewriteTask{Inputs: m.inputs, Budget: model.Budget{Files: min(max(jobs.PlannedOutputs(m.claim), 1), model.StripeCount)}}
	if striped {
		task.StripeTag = view.Jobs().Table(m.claim.Table).StripeTag
		for _, file := range m.inputs {
			task.StripeTag = cmp.Or(task.StripeTag, file.Striping.Tag)
		}
	}
	return task
}

// remake closes a compactor's claim, and makes its merge under a claim of this node's own.
func (c *comparisons) remake(ctx context.Context, log Log, m merge) error {
	done, err := c.takeTurn(ctx, m)
	if err != nil {
		return err
	}
	defer done()
	w := c.worker
	w.log, w.resent = log, true
	w.abandon(ctx, m.claim, nil)
	view := w.Replica.View()
	task := m.task(view, w.merger() != nil)
	job, claimed, err := w.claimMerge(ctx, task, 0, 0)
	if err != nil {
		return err
	}
	w.own(job.Id)
	defer w.disown(job.Id)
	return w.merge(ctx, claimed, job, task)
}
