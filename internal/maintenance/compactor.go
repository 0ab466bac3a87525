package maintenance

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/rights"
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// After longestRound, the files that have come meanwhile join the turns.
const longestRound = 5 * time.Second

// compactor merges files under claims. It passes no gate, since it has no term: the log refuses its
// landing once its claim is closed, and the bucket refuses its upload once its key is sealed.
type compactor struct {
	worker
	// member is the process's id in the roster.
	member uint64
	// started is the index at which it began to work.
	started uint64
	tasks   machine.Group
	room    mergeRoom
	queue   mergeQueue
	pace    mergePace
}

// Compact merges files until ctx ends, for the member of an id.
func (w *Runner) Compact(ctx context.Context, log Log, member uint64) error {
	if err := w.Probe(ctx); err != nil {
		return err
	}
	deps := w.deps
	c := &compactor{
		worker: newWorker(deps, log, w.calls),
		member: member,
		tasks:  deps.Runtime.NewGroup(),
		room:   mergeRoom{resources: deps.Resources, ended: deps.Runtime.NewSignal()},
		queue:  mergeQueue{watched: map[period]*watch{}, report: deps.Backlog},
	}
	c.resent = true
	if view, err := awaitStart(ctx, deps.Replica); err == nil && ctx.Err() == nil && deps.Executor != nil {
		c.run(ctx, view)
	}
	return nil
}

func (c *compactor) run(ctx context.Context, view *state.View) {
	defer c.tasks.Wait()
	c.started = view.Position().Index
	for seen := uint64(0); ; view = c.Replica.View() {
		c.settleStrays(ctx, view)
		c.watchAdded(view, seen)
		seen = view.Position().Index
		if ended := c.round(ctx, view.Clock().Wall); ended && c.Runtime.Sleep(ctx, minLook) != nil || ctx.Err() != nil {
			return
		}
	}
}

// settleStrays gives up this node's claims that no task has: those from before a restart, and those whose
// opening or end got no answer. Each would hold up the deletes on its files until its lease ran out.
func (c *compactor) settleStrays(ctx context.Context, view *state.View) {
	self := roster.Member{ID: c.member, Name: c.Node}
	for _, job := range view.Jobs().Open() {
		if job.Kind == jobs.Compaction && rights.MayEnd(view, self, job) && (job.Member != 0 || !hasNamesake(view, self)) {
			var failure error
			if job.Member != c.member || job.Index <= c.started { // A writer that merges keeps its id.
				failure = errInterrupted
			}
			c.settle(ctx, c.tasks, view, job, failure)
		}
	}
}

// hasNamesake reports whether a claim that has only a name may be another process's.
func hasNamesake(view *state.View, self roster.Member) bool {
	return slices.ContainsFunc(view.Roster().Members, func(m roster.Member) bool { return m.Name == self.Name && m.ID != self.ID })
}

// merger returns nil unless the executor plans its own merges.
func (w *worker) merger() model.Merger {
	merger, _ := guard.As[model.Merger](w.Executor)
	return merger
}

// watchAdded reads only the files that were added after an index, and the tables that an undo has since given old files.
func (c *compactor) watchAdded(view *state.View, seen uint64) {
	widths := []time.Duration{time.Hour}
	if c.merger() != nil {
		widths = append(widths, model.MergeShift, model.MergeDay, model.MergeMonth)
	}
	for file := range view.ListedAfter(seen) {
		for i := 0; i < len(widths) && c.owns(file); i++ {
			c.queue.add(period{file.Table, file.Shard, spans.Window(file.Span.Min, int64(widths[i]))}, file.ID.Timestamp().UnixNano())
		}
	}
}

// round gives the lanes that are due their turns, and reports whether they ran out of work before longestRound.
func (c *compactor) round(ctx context.Context, wall int64) (ended bool) {
	began := c.Runtime.Now()
	for lanes := c.queue.due(wall); len(lanes) > 0; lanes = lanes[1:] {
		if c.Runtime.Now().Sub(began) > longestRound {
			return false
		}
		periods := lanes[0]
		if more := c.takeTurn(ctx, periods[0], wall); !more {
			periods = periods[1:]
		}
		if len(periods) > 0 {
			lanes = append(lanes, periods)
		}
	}
	return true
}

// takeTurn starts one merge in a period, if it has any, and reports whether it has more.
func (c *compactor) takeTurn(ctx context.Context, p period, wall int64) (more bool) {
	w := c.queue.turn(p)
	if w.counted != wall {
		c.count(p, w, wall)
	}
	if w.backlog > 0 {
		taken := c.startMerge(ctx, p, w)
		c.queue.setBacklog(w, max(w.backlog-taken, 0))
		more = taken > 0 && w.backlog > 0
	}
	if !more {
		c.queue.rest(p, wall)
	}
	return more
}

// count looks at all of a period. It plans only as far as the first part that has work, and takes the files behind that for ready.
func (c *compactor) count(p period, w *watch, wall int64) {
	files, ready, obstructed := 0, 0, false
	for o := range partsOf(c.Replica.View(), p, catalog.Cursor{}, c.owns) {
		files += o.files
		obstructed = obstructed || o.obstructed
		if ready == 0 {
			ready, w.from = c.ready(o), o.from
		} else {
			ready += o.files
		}
	}
	c.queue.count(w, wall, files, ready, obstructed)
}

// startMerge returns the number of files that it has claimed. It picks them only once there is room for the merge,
// since another compactor may have come first.
func (c *compactor) startMerge(ctx context.Context, p period, w *watch) (files int) {
	if c.room.await(ctx) != nil {
		return 0
	}
	view := c.Replica.View()
	for o := range partsOf(view, p, w.from, c.owns) {
		merge := c.pick(view, o)
		if len(merge.Inputs) == 0 {
			continue
		}
		w.from, merge.Inputs = o.from, withinListed(view, merge.Inputs)
		if !c.claim(ctx, merge, o.stripeTag) {
			return 0
		}
		return len(merge.Inputs)
	}
	return 0
}

// mostListed bounds the pending deletes in the lists of one merge's inputs, which no budget is charged for. That is about 5 MB.
const mostListed = 1 << 16

// withinListed returns the first inputs whose lists fit, and two at least.
func withinListed(view *state.View, inputs []model.File) []model.File {
	var lists model.DeleteLists
	listed := 0
	for i, file := range inputs {
		view.Jobs().Table(file.Table).AnnotateFinal(&file)
		if listed += lists.Share(&file); i >= 2 && listed > mostListed {
			return inputs[:i]
		}
	}
	return inputs
}

// ready counts the files that the executor would merge, as far as a merge for each stripe goes.
func (c *compactor) ready(o offers) (files int) {
	for range model.StripeCount {
		merge := c.pick(c.Replica.View(), o)
		if len(merge.Inputs) == 0 {
			break
		}
		files += len(merge.Inputs)
		o.remove(merge.Inputs)
	}
	return files
}

// pick asks the executor for files to merge.
func (c *compactor) pick(view *state.View, o offers) (merge model.Merge) {
	now := time.Unix(0, view.Clock().Wall)
	for _, files := range o.sets {
		if merger := c.merger(); merger != nil {
			merge = merger.PickMerge(model.Offer{Now: now, Files: files, StripeTag: o.stripeTag})
		} else {
			merge = model.Merge{Inputs: c.Executor.Pick(now, files)}
		}
		if len(merge.Inputs) > 1 || len(merge.Inputs) == 1 && merge.Files > 1 {
			return model.Merge{Inputs: c.pace.cut(merge.Inputs[:min(len(merge.Inputs), jobs.MaxFiles)]), Files: min(max(merge.Files, 1), model.StripeCount)}
		}
	}
	return model.Merge{}
}

// claim starts a merge, unless the claim is refused.
func (c *compactor) claim(ctx context.Context, merge model.Merge, stripeTag string) bool {
	task := model.RewriteTask{Inputs: merge.Inputs, Budget: model.Budget{Files: merge.Files}}
	if c.merger() != nil {
		task.StripeTag = stripeTag
	}
	job, claimed, err := c.claimMerge(ctx, task, c.member, c.pace.leaseDoublings(task.Inputs))
	if err != nil {
		return false
	}
	c.own(job.Id)
	leave := c.room.enter(task.Inputs)
	c.tasks.Go(func() {
		defer leave()
		defer c.disown(job.Id)
		began := c.Runtime.Now()
		err := c.merge(ctx, claimed, job, task) // the period is looked at again
		c.pace.ended(job, task.Inputs, c.Runtime.Now().Sub(began), err == nil)
	})
	return true
}

// claimMerge opens a claim with a key for each file of the task's budget, and returns a view that holds it.
func (w *worker) claimMerge(ctx context.Context, task model.RewriteTask, member uint64, leaseDoublings uint32) (*logpb.Job, *state.View, error) {
	job := w.newJob(jobs.Compaction, task.Inputs[0].Table, jobs.HullOf(task.Inputs))
	job.Shard, job.Member = task.Inputs[0].Shard, member
	job.LeaseDoublings = leaseDoublings
	if w.merger() != nil {
		job.Striping = spans.StripingProto(tables.StripingOver(task.Inputs))
	}
	for range task.Budget.Files {
		w.reserve(job, job.Table, job.Shard)
	}
	claimed, err := w.commit(ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: job}})
	return job, claimed, err
}

// prepareMerge rewrites the inputs as they are since the claim, unless one of them has gone. A delete waits only
// for the claims that came before it, so a later one must not copy its rows.
func (w *worker) prepareMerge(ctx context.Context, claimed *state.View, job *logpb.Job, task model.RewriteTask) effects {
	e, picked := effects{result: &logpb.JobResult{ReadIndex: claimed.Position().Index}}, task.Inputs
	task.Inputs = nil
	var lists model.DeleteLists
	for _, file := range picked {
		file, live := claimed.Catalog().Lookup(file.Table, file.ID, file.Span)
		if !live {
			return effects{}
		}
		claimed.Jobs().Table(job.Table).AnnotateFinal(&file)
		lists.Share(&file)
		task.Inputs, e.result.Rewritten = append(task.Inputs, file), append(e.result.Rewritten, jobs.InputOf(file))
	}
	outputs, account, err := w.rewrite(ctx, call{job: job, limit: silenceFor(job), shard: job.Shard, keys: job.Outputs}, task)
	if err != nil {
		return effects{failure: err, streamed: outputs.streamed}
	}
	e.add(outputs, cmp.Or(task.StripeTag, account.StripeTag))
	reportRemoved(e.result, account)
	return e
}
