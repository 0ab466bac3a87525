package maintenance

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxMerges bounds the claims that one compactor holds.
	maxMerges = 4
	// An hour of a shard is looked at when a file is added to it, and then less and less often, as
	// the executor may wait for time to pass. It is forgotten once it has been quiet for watchLife.
	minLook   = 500 * time.Millisecond
	maxLook   = time.Minute
	watchLife = 2 * time.Hour
)

// compactor merges files under claims. It passes no gate, since it has no term: the log refuses its
// landing once its claim is closed, and the bucket refuses its upload once its key is sealed.
type compactor struct {
	worker
	tasks  machine.Group
	merges machine.Semaphore
	// watched holds, by table, the hours that may have files to merge.
	watched map[string]map[shardHour]*watch
}

type shardHour struct {
	shard string
	start int64
}

// watch has the times, by Clock.Wall, of an hour's last activity and of the next look at it.
type watch struct{ active, next int64 }

// Compact merges files until ctx ends. The replica must hold the claims of this node's earlier runs.
func (w *Runner) Compact(ctx context.Context, log Log) error {
	if err := w.Probe(ctx); err != nil {
		return err
	}
	deps := w.deps
	c := &compactor{
		worker:  newWorker(deps, log, w.calls),
		tasks:   deps.Runtime.NewGroup(),
		merges:  deps.Runtime.NewSemaphore(maxMerges),
		watched: make(map[string]map[shardHour]*watch),
	}
	c.resent = true
	if view, err := awaitStart(ctx, deps.Replica); err == nil && ctx.Err() == nil && deps.Executor != nil {
		c.run(ctx, view)
	}
	return nil
}

func (c *compactor) run(ctx context.Context, view *state.View) {
	defer c.tasks.Wait()
	for _, job := range view.Jobs().Open() {
		if job.Kind == jobs.Compaction && job.Node == c.Node { // from before a restart
			c.tasks.Go(func() { c.abandon(ctx, job, nil) })
		}
	}
	for seen := uint64(0); ; view = c.Replica.View() {
		c.round(ctx, view, seen)
		seen = view.Position().Index
		if c.Runtime.Sleep(ctx, minLook) != nil {
			return
		}
	}
}

// round reads only the files added since the last one, and the hours that are due for a look.
func (c *compactor) round(ctx context.Context, view *state.View, seen uint64) {
	wall, next := view.Clock().Wall, make(map[string]map[shardHour]*watch)
	for table := range view.Tables() {
		hours := c.watched[table]
		if hours == nil {
			hours = make(map[shardHour]*watch)
		}
		for file := range view.FilesAddedAfter(table, seen) {
			if c.owns(file) {
				key := shardHour{file.Shard, jobs.Window(file.Span.Min, int64(time.Hour)).Min}
				if hours[key] == nil {
					hours[key] = &watch{}
				}
				*hours[key] = watch{active: max(hours[key].active, file.ID.Timestamp().UnixNano())}
			}
		}
		for _, key := range slices.SortedFunc(maps.Keys(hours), newestFirst) {
			w := hours[key]
			if w.next > wall {
				continue
			}
			if c.look(ctx, table, key) {
				w.active = wall
			}
			quiet := time.Duration(wall - w.active)
			if w.next = wall + int64(min(max(quiet/8, minLook), maxLook)); quiet > watchLife {
				delete(hours, key)
			}
		}
		if len(hours) > 0 {
			next[table] = hours
		}
	}
	c.watched = next
}

func newestFirst(a, b shardHour) int {
	return cmp.Or(cmp.Compare(b.start, a.start), cmp.Compare(a.shard, b.shard))
}

// look starts the merges that an hour is ready for, and reports whether there is work on it.
func (c *compactor) look(ctx context.Context, table string, hour shardHour) (busy bool) {
	for range maxMerges {
		if c.merges.Acquire(ctx) != nil {
			break
		}
		view := c.Replica.View()
		inputs, obstructed := c.pick(view, table, hour)
		busy = busy || obstructed || len(inputs) > 0
		if len(inputs) == 0 || !c.claim(ctx, view, inputs) {
			c.merges.Release()
			break
		}
	}
	return busy
}

// pick asks the executor for files to merge, among those that no other job is in the way of.
func (c *compactor) pick(view *state.View, table string, hour shardHour) (inputs []model.File, obstructed bool) {
	span := jobs.Window(hour.start, int64(time.Hour))
	obstacles := view.Jobs().Obstacles(jobs.Compaction, table, view.Position().Term, clockOf(view))
	free := func(span model.Span) bool {
		hit := slices.ContainsFunc(obstacles, func(job *logpb.Job) bool { return job.Shard == hour.shard && jobs.SpanOf(job).Overlaps(span) })
		obstructed = obstructed || hit
		return !hit
	}
	var candidates []model.File
	for file := range view.Files(model.Selection{Table: table, Shard: &hour.shard, Span: span}) {
		if file.Span.Min >= span.Min && c.owns(file) && free(file.Span) {
			candidates = append(candidates, file)
		}
	}
	// A merge may not reach across an obstacle, so each stretch between them is offered by itself.
	for len(candidates) > 0 {
		var stretch, rest []model.File
		for _, file := range candidates {
			if free(jobs.HullOf([]model.File{candidates[0], file})) {
				stretch = append(stretch, file)
			} else {
				rest = append(rest, file)
			}
		}
		if inputs = c.Executor.Pick(time.Unix(0, view.Clock().Wall), stretch); len(inputs) >= 2 {
			return inputs[:min(len(inputs), jobs.MaxFiles)], obstructed
		}
		candidates = rest
	}
	return nil, obstructed
}

// claim starts a merge, which takes over the caller's permit, unless the claim is refused.
func (c *compactor) claim(ctx context.Context, view *state.View, inputs []model.File) bool {
	job := c.newJob(jobs.Compaction, inputs[0].Table, jobs.HullOf(inputs))
	job.Shard = inputs[0].Shard
	c.reserve(job, job.Table, job.Shard)
	claimed, err := c.commit(ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: job}})
	if err != nil {
		return false
	}
	c.tasks.Go(func() {
		defer c.merges.Release()
		_ = c.finish(ctx, job, c.prepareMerge(ctx, claimed, view.Position().Index, job, inputs)) // the hour is looked at again
	})
	return true
}

// prepareMerge rewrites inputs that were listed at readIndex, unless another compactor has merged
// one of them between then and the claim.
func (c *compactor) prepareMerge(ctx context.Context, claimed *state.View, readIndex uint64, job *logpb.Job, inputs []model.File) effects {
	e := effects{result: &logpb.JobResult{ReadIndex: readIndex}}
	for _, file := range inputs {
		if _, live := claimed.Catalog().Lookup(file.Table, file.ID, file.Span); !live {
			return effects{}
		}
		e.result.Rewritten = append(e.result.Rewritten, jobs.InputOf(file))
	}
	outputs, account, err := c.rewrite(ctx, call{job, jobs.Lease, job.Shard, job.Outputs}, model.RewriteTask{Inputs: inputs})
	if err != nil {
		return effects{failure: err, streamed: outputs.streamed}
	}
	e.add(outputs, "")
	reportRemoved(e.result, claimed, account)
	return e
}
