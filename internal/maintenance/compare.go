package maintenance

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// A comparison may take as much memory as its merge did, so few run at once. Small ones mostly wait for
// the bucket, and have turns of their own.
const (
	largeComparisons = 2
	smallComparisons = 16
	smallMergeBytes  = 1 << 20
	smallMergeRows   = 1 << 17
)

// comparisons has a writer's executor read both sides of the merges that compactors want to land.
type comparisons struct {
	worker
	small, large machine.Semaphore
}

func newComparisons(deps Deps, calls *calls) *comparisons {
	return &comparisons{newWorker(deps, nil, calls), deps.Runtime.NewSemaphore(smallComparisons), deps.Runtime.NewSemaphore(largeComparisons)}
}

func (c *comparisons) compare(ctx context.Context, m merge, unread *atomic.Bool) error {
	var bytes, rows uint64
	for _, file := range slices.Concat(m.inputs, m.outputs) {
		if bytes, rows = bytes+file.Bytes, rows+file.Rows; !c.owns(file) {
			return fmt.Errorf("its executor can read only some of the merge's files, and not %s", file.Key)
		}
	}
	turns := c.large
	if bytes <= smallMergeBytes && rows <= smallMergeRows {
		turns = c.small
	}
	if err := turns.Acquire(ctx); err != nil {
		return err
	}
	defer turns.Release()
	if c.Replica.View().Jobs().Job(m.claim.Id) == nil {
		return errNotLanded
	}
	_, _, err := c.execute(ctx, call{job: m.claim, limit: jobs.Lease}, func(ctx context.Context, objects model.Objects, _ model.Sink) (none model.Rewritten, _ error) {
		if comparer, ok := guard.As[model.Comparer](c.Executor); ok {
			return none, comparer.Compare(ctx, noting{objects, unread}, m.inputs, m.outputs)
		}
		return none, c.compareRewrites(ctx, noting{objects, unread}, m)
	})
	return err
}

// compareRewrites is all that can be told with no knowledge of the format. Two honest copies need not have the same bytes.
func (c *comparisons) compareRewrites(ctx context.Context, objects model.Objects, m merge) error {
	outputs := slices.Clone(m.outputs)
	for i := range outputs {
		outputs[i].Index = outputs[i].AsOf + 1
	}
	var kept [2]extent
	for i, files := range [][]model.File{m.inputs, outputs} {
		if len(files) == 0 {
			continue
		}
		task := model.RewriteTask{Inputs: files, Budget: model.Budget{Files: max(len(m.claim.Outputs), 1)}}
		if _, err := c.streamer.StreamRewrite(ctx, objects, task, &kept[i]); err != nil {
			return err
		}
	}
	if in, out := &kept[0], &kept[1]; in.found != out.found || in.rows != out.rows || in.span != out.span {
		return fmt.Errorf("it has %d rows in %v, and its inputs %d in %v", out.rows, out.span, in.rows, in.span)
	}
	return nil
}

// extent is a sink that keeps no byte.
type extent struct {
	mu    sync.Mutex
	found bool
	rows  uint64
	span  model.Span
}

func (e *extent) Create() (model.OutputWriter, error) { return e, nil }

func (*extent) Write(p []byte) (int, error) { return len(p), nil }

func (e *extent) Finish(output model.Output) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.found {
		e.span = output.Span
	}
	e.found, e.rows, e.span = true, e.rows+output.Rows, jobs.Hull(e.span, output.Span)
	return nil
}
