// Package plan decides which jobs a leader opens next, and in what order. It takes views and returns
// values, and does no I/O.
//
// A plan may be stale or wrong without harm, since package jobs checks every rule when a job opens and
// again when it lands. What is left to get right here is that due work is found, and gets its turn:
//
//   - A lane is one kind of work on one table. It is looked at only when something has woken it: a change
//     to the table, the end of a job, or the time at which its next work falls due.
//   - Each kind has its own queue of lanes and its own pool of jobs and memory, so no kind waits for another.
//   - A lane's first job may use all of the pool, and its others only half. So a table with a backlog, or
//     one whose jobs hang, leaves room for the rest.
package plan

import (
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// roundCost bounds the lanes and files that one call of Next reads for each kind.
	roundCost = 8192
	// retryRest is the rest of a lane whose job did not land.
	retryRest = 100 * time.Millisecond
	// filePause is the rest for each file that was read in vain, so that searching cannot hold a core.
	filePause = 10 * time.Microsecond
)

// Planner is what one term remembers of its lanes. It is not safe for concurrent use.
type Planner struct {
	executor model.Streamer
	kinds    []*kind
	seen     *state.View
}

// kind is the lanes of one kind of work.
type kind struct {
	jobs.Kind
	// concerns reports whether a table may have such work.
	concerns func(*jobs.Table) bool
	// plan offers a lane's next jobs.
	plan func(*turn)
	// clock is the one by which the work falls due.
	clock func(state.Clock) int64

	queue *queue
	pool  pool
	// lanes holds only those that have something to remember.
	lanes map[string]*lane
	// obstacles holds, by table, the jobs that are open or backing off.
	obstacles map[string][]*logpb.Job
	// blocked holds the deletes whose last pass met files that this node cannot read.
	blocked []*logpb.Job
}

type lane struct {
	running []*Job
	rollup  rollupLane
	passes  []*pass
}

// New returns a planner for a node with an executor, which may be nil.
func New(executor model.Streamer) *Planner {
	wall, now := func(c state.Clock) int64 { return c.Wall }, func(c state.Clock) int64 { return c.Now }
	p := &Planner{executor: executor, kinds: []*kind{
		{Kind: jobs.Rollup, concerns: rollsUp, plan: planRollups, clock: wall},
		{Kind: jobs.Delete, concerns: rewrites, plan: planRewrites, clock: wall},
		{Kind: jobs.Retention, concerns: expires, plan: planExpiry, clock: now},
	}}
	for _, k := range p.kinds {
		k.queue, k.lanes = newQueue(), map[string]*lane{}
	}
	return p
}

// Next returns jobs to open, each of which must be passed to End in time. If again is set, there may be
// more at once. Now is any monotonic time.
func (p *Planner) Next(view *state.View, now time.Duration) (next []*Job, again bool) {
	p.follow(view)
	for _, k := range p.kinds {
		k.noteObstacles(view)
		k.queue.advance(now, k.clock(view.Clock()))
		for cost := 0; !k.pool.exhausted; {
			table, found := k.queue.first()
			if !found {
				break
			}
			if cost >= roundCost {
				again = true
				break
			}
			t := k.takeTurn(view, table, now, p.executor)
			next, cost = append(next, t.offered...), cost+1+t.read
		}
	}
	return next, again
}

// follow wakes the lanes of the tables that have changed.
func (p *Planner) follow(view *state.View) {
	if view == p.seen {
		return
	}
	p.seen = view
	for t := range view.Jobs().Tables() {
		for _, k := range p.kinds {
			if k.concerns(t) || k.lanes[t.Name] != nil {
				k.queue.wake(t.Name)
			}
		}
	}
}

// noteObstacles wakes each lane that has lost one: a job was closed, a back-off has passed, or an
// operator asked for a retry.
func (k *kind) noteObstacles(view *state.View) {
	obstacles, clock := map[string][]*logpb.Job{}, jobs.Clock(view.Clock())
	for _, job := range view.Jobs().Open() {
		if job.Kind == k.Kind {
			obstacles[job.Table] = append(obstacles[job.Table], job)
		}
	}
	for setback := range view.Jobs().Setbacks(clock) {
		if job := setback.Job; job.Kind == k.Kind && jobs.BacksOff(setback, view.Position().Term, clock) {
			obstacles[job.Table] = append(obstacles[job.Table], job)
		}
	}
	var freed []string
	for table, before := range k.obstacles {
		if slices.ContainsFunc(before, func(job *logpb.Job) bool { return !slices.Contains(obstacles[table], job) }) {
			freed = append(freed, table)
		}
	}
	slices.Sort(freed) // the same seed must give the same history
	for _, table := range freed {
		k.queue.wake(table)
	}
	k.obstacles = obstacles
}

// takeTurn plans the first lane of the queue. If the pool has no room for its first job, it stays first.
func (k *kind) takeTurn(view *state.View, table string, now time.Duration, executor model.Streamer) *turn {
	t := &turn{kind: k, view: view, table: view.Jobs().Table(table), now: now, executor: executor, lane: k.lanes[table]}
	if t.lane == nil {
		t.lane = new(lane)
	}
	t.taken = slices.Clip(k.obstacles[table])
	for _, job := range t.lane.running {
		t.taken = append(t.taken, job.Record)
	}
	k.queue.due.clear(table)
	if k.concerns(t.table) {
		k.plan(t)
	} else {
		t.lane.rollup, t.lane.passes = rollupLane{}, nil
	}
	if k.lanes[table] = t.lane; len(t.lane.running)+len(t.lane.passes) == 0 && t.lane.rollup.blank() {
		delete(k.lanes, table)
	}
	if k.pool.exhausted {
		return t
	}
	k.queue.pop()
	if t.rest > 0 {
		k.queue.rest(table, now+t.rest)
	}
	if t.unfinished {
		k.queue.wake(table)
	}
	return t
}

// Outcome is how a job ended.
type Outcome int

// A job that is Dropped did not open or did not land, through no fault of its work.
const (
	Landed Outcome = iota
	Dropped
	Failed
	TooLarge
)

// End gives back a job's share. The views that follow must hold the job's end, if it has one.
func (p *Planner) End(job *Job, outcome Outcome, now time.Duration) {
	k, table := job.kind, job.Record.Table
	lane := k.lanes[table]
	lane.running = slices.DeleteFunc(lane.running, func(other *Job) bool { return other == job })
	k.pool.release(job)
	if job.ended != nil {
		job.ended(outcome)
	}
	switch {
	case outcome == Dropped || outcome == Failed:
		k.queue.rest(table, now+retryRest)
	case job.rest > 0:
		k.queue.rest(table, now+job.rest)
	}
	k.queue.wake(table)
}

// Wakes returns the time at which a lane's rest ends, if any is resting.
func (p *Planner) Wakes() (at time.Duration, found bool) {
	for _, k := range p.kinds {
		if first, resting := k.queue.rests.sorted.Min(); resting && (!found || first.at < int64(at)) {
			at, found = time.Duration(first.at), true
		}
	}
	return at, found
}

// turn is one look at a lane.
type turn struct {
	kind     *kind
	lane     *lane
	view     *state.View
	table    *jobs.Table
	executor model.Streamer
	now      time.Duration
	// taken holds the lane's jobs that a new one must not collide with.
	taken []*logpb.Job

	offered []*Job
	// read counts the files that were listed.
	read int
	// rest is how long the lane is left alone afterwards. If unfinished is set, it then has another turn.
	rest       time.Duration
	unfinished bool
}

// Files implements jobs.Lister.
func (t *turn) Files(selection model.Selection) iter.Seq[model.File] {
	return t.counted(t.view.Files(selection))
}

func (t *turn) counted(files iter.Seq[model.File]) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for file := range files {
			if t.read++; !yield(file) {
				return
			}
		}
	}
}

func (t *turn) owns(file model.File) bool { return t.executor != nil && t.executor.Owns(file) }

// offer reports whether there is room for a job. If there is not, the lane gets another turn in time.
func (t *turn) offer(job *Job) bool {
	if !t.kind.pool.admit(job, len(t.lane.running)) {
		t.dueAt(t.kind.clock(t.view.Clock()) + 1) // its own jobs may hang while others make room
		return false
	}
	job.kind = t.kind
	t.offered, t.lane.running, t.taken = append(t.offered, job), append(t.lane.running, job), append(t.taken, job.Record)
	return true
}

// dueAt wakes the lane at an instant of its kind's clock, unless it is to wake earlier.
func (t *turn) dueAt(instant int64) {
	if earlier, found := t.kind.queue.due.times[t.table.Name]; !found || instant < earlier {
		t.kind.queue.due.set(t.table.Name, instant)
	}
}

func (t *turn) newJob(span model.Span, cause uint64) *Job {
	return &Job{Record: &logpb.Job{Kind: t.kind.Kind, Table: t.table.Name, MinTime: span.Min, MaxTime: span.Max, Cause: cause}}
}

// Active reports whether a policy is set and not paused.
func Active(policy *logpb.Policy) bool { return policy != nil && !policy.Paused }
