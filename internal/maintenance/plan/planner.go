// Package plan decides which jobs a leader opens next, and in what order. It takes views and returns
// values, and does no I/O.
//
// A plan may be stale or wrong without harm, since package jobs checks every rule when a job opens and
// again when it lands. What is left to get right here is that due work is found, and gets its turn:
//
//   - A lane is one kind of work on one table. It is looked at only when something has woken it: a change
//     to the table, the end of a job, or the time at which its next work falls due.
//   - Each kind has its own queue of lanes and its own pool of jobs and memory, so no kind waits for another.
//   - Turns outlast terms: a new leader begins with the lanes that have waited longest.
//   - A lane's first job may use all of the pool, and its others only half. So a table with a backlog, or
//     one whose jobs hang, leaves room for the rest.
//   - If the first jobs of several lanes fill the pool and hang, they are displaced, and then share half of it.
package plan

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// roundCost bounds the lanes and files that one call of Next reads for each kind, and roundJobs the
	// jobs at which it takes no further turn. They are opened by one entry, behind which clients wait.
	roundCost = 8192
	roundJobs = 128
	// A new leader reads runsPerLane of the latest runs for each lane. Its first windows wait for that.
	runsPerLane = 4
	// retryRest is the rest of a lane whose job did not land.
	retryRest = 100 * time.Millisecond
	// filePause is the rest for each file that was read in vain, so that searching cannot hold a core.
	filePause = 10 * time.Microsecond

	// LongSilence is how long a job may have stalled before it is displaced.
	LongSilence = 30 * time.Second
)

// Planner is what one term remembers of its lanes. It is not safe for concurrent use.
type Planner struct {
	executor model.Streamer
	kinds    []*kind
	// These two are among the kinds.
	rollups, rewrites *kind
	// view and memory are the latest that Next was given.
	view   *state.View
	memory Pool
	// tickSeen is when its clock was first seen, and sinceTick how far that has moved on since, unseen.
	tickSeen, sinceTick time.Duration
	folds               *Folds
	// tookOver is the term that TakeOver was given, until the next plan.
	tookOver uint64
}

// kind is the lanes of one kind of work.
type kind struct {
	jobs.Kind
	// concerns reports whether a table may have such work.
	concerns func(*tables.Table) bool
	// plan offers a lane's next jobs.
	plan func(*turn)
	// clock is the one by which the work falls due.
	clock func(state.Clock) int64

	queue *queue
	pool  pool
	// lanes holds only those that have something to remember.
	lanes     map[string]*lane
	obstacles obstacles
	// blocked holds the deletes whose last pass met files that this node cannot read.
	blocked []*logpb.Job
}

type lane struct {
	running []*Job
	rollup  rollupLane
	passes  []*pass
	// wide holds the files from which retention wants the expired rows cut out.
	wide []model.File
	// suspect is set from when a job is displaced until one lands too soon for that.
	suspect bool
}

func (k *kind) lane(table string) *lane {
	if k.lanes[table] == nil {
		k.lanes[table] = new(lane)
	}
	return k.lanes[table]
}

// New returns a planner for a node with an executor, which may be nil.
func New(executor model.Streamer, folds *Folds) *Planner {
	wall, now := func(c state.Clock) int64 { return c.Wall }, func(c state.Clock) int64 { return c.Now }
	p := &Planner{executor: executor, folds: folds, rewrites: &kind{Kind: jobs.Delete, concerns: rewrites, plan: planRewrites, clock: wall}}
	p.rollups = &kind{Kind: jobs.Rollup, concerns: rollsUp, plan: planRollups, clock: func(state.Clock) int64 { return p.wall() }}
	p.kinds = []*kind{
		p.rollups,
		{Kind: jobs.Retention, concerns: expiresOrDid, plan: planExpiry, clock: now},
		p.rewrites, // last, since retention may wake it
	}
	for _, k := range p.kinds {
		k.queue, k.lanes, k.obstacles = newQueue(), map[string]*lane{}, newObstacles()
	}
	return p
}

// TakeOver says that the rollups from before a term will not be in the way of the next intent, so the next plan has their windows too.
func (p *Planner) TakeOver(term uint64) { p.tookOver = term }

// Next returns jobs to open, each of which must be passed to End in time. If again is set, there may be
// more at once. Now is any monotonic time.
func (p *Planner) Next(view *state.View, now time.Duration, memory Pool) (next []*Job, again bool) {
	p.memory = memory
	if p.view == nil || view.Clock().Wall != p.view.Clock().Wall {
		p.tickSeen = now
	}
	p.sinceTick = min(now-p.tickSeen, timers.Clock)
	p.follow(view)
	for _, k := range p.kinds {
		for _, table := range k.obstacles.update(view, k.Kind, p.tookOver) {
			k.queue.wake(table)
		}
		k.queue.advance(now, k.clock(view.Clock()))
		for cost, count := 0, 0; !k.pool.exhausted; {
			table, found := k.queue.first()
			if !found {
				break
			}
			if cost >= roundCost || count >= roundJobs {
				again = true
				break
			}
			t := p.takeTurn(k, table, now)
			next, cost, count = append(next, t.offered...), cost+1+t.read, count+len(t.offered)
		}
	}
	p.tookOver = 0
	return next, again
}

// wall is the time by which windows close. It runs on between two ticks, and is behind the voters' clocks by
// the time that a tick takes to be applied. No rule depends on it: a window that is made early is made again.
func (p *Planner) wall() int64 { return p.view.Clock().Wall + int64(p.sinceTick) }

// follow wakes the lanes of the tables that have changed. A rollup waits for those that feed it, and retention
// for those too and for the ones that read its table.
func (p *Planner) follow(view *state.View) {
	var before *tables.View
	if p.view != nil && view.Clock().Wall >= p.view.Clock().Wall { // or else the times of the alarms are void
		before = p.view.Jobs()
	}
	p.view = view
	for name := range view.Jobs().Changed(before) {
		p.wakeFrom(name)
		if r := view.Jobs().Table(name).Rollup; r != nil {
			p.wake(r.Source)
		}
	}
	if before == nil {
		p.resumeTurns()
	}
}

// resumeTurns puts last the lanes whose jobs have lately landed. A term may end before each lane has had a turn, so
// terms that all began in one order would never reach the last tables.
func (p *Planner) resumeTurns() {
	landed, unread := map[jobs.Kind]map[string]uint64{}, 0
	for _, k := range p.kinds {
		landed[k.Kind] = map[string]uint64{}
		unread += runsPerLane * len(k.queue.ready)
	}
	for run := range p.view.Jobs().Runs() {
		if unread--; unread < 0 {
			break
		}
		if lanes, table := landed[run.Kind], cmp.Or(run.Into, run.Table); lanes != nil {
			lanes[table] = max(lanes[table], run.Index)
		}
	}
	for _, k := range p.kinds {
		k.queue.reorder(landed[k.Kind], p.view.Position().Term)
	}
}

// wakeFrom wakes a table and all the tables above it.
func (p *Planner) wakeFrom(table string) {
	p.wake(table)
	for _, target := range p.view.Jobs().Table(table).Targets {
		p.wakeFrom(target)
	}
}

func (p *Planner) wake(table string) {
	t := p.view.Jobs().Table(table)
	for _, k := range p.kinds {
		if k.concerns(t) || k.lanes[table] != nil {
			k.queue.wake(table)
		}
	}
}

// takeTurn plans the first lane of the queue. If the pool has no room for its first job, it stays first.
func (p *Planner) takeTurn(k *kind, table string, now time.Duration) *turn {
	t := &turn{Planner: p, kind: k, lane: k.lane(table), name: table, table: p.view.Jobs().Table(table), now: now}
	t.taken = slices.Clip(k.obstacles.byLane[table])
	for _, job := range t.lane.running {
		t.taken = append(t.taken, job.Record)
	}
	k.queue.due.clear(table)
	switch {
	case k.obstacles.clogs(table): // It is woken as those jobs close.
	case (k.concerns(t.table) || len(t.lane.wide) > 0) && !p.view.Jobs().FrozenForUndo(table):
		k.plan(t)
	default:
		t.lane.rollup, t.lane.passes, t.lane.suspect = rollupLane{}, nil, false
	}
	if len(t.lane.running)+len(t.lane.passes) == 0 && t.lane.rollup.blank() && !t.lane.suspect {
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

// A job that is Dropped did not open or did not land, through no fault of its work. An addition is Declined if its
// windows must be made again.
const (
	Landed Outcome = iota
	Dropped
	Failed
	TooLarge
	Declined
)

// End gives back a job's share. The views that follow must hold the job's end, if it has one.
func (p *Planner) End(job *Job, outcome Outcome, now time.Duration) {
	k, table := job.kind, job.lane
	lane := k.lanes[table]
	lane.running = slices.DeleteFunc(lane.running, func(other *Job) bool { return other == job })
	k.pool.release(job)
	if job.suspect && outcome == Landed && now-job.began < LongSilence {
		lane.suspect = false
	}
	if job.ended != nil {
		job.ended(outcome, now)
	}
	switch {
	case outcome == Dropped || outcome == Failed:
		k.queue.rest(table, now+retryRest)
	case job.rest > 0:
		k.queue.rest(table, now+job.rest)
	}
	k.queue.wake(table)
}

// Displaces reports whether a job that has stalled for LongSilence must be given up, since another lane waits for
// its room. The next attempt is not, so an executor that is merely slow and silent still gets it done.
func (p *Planner) Displaces(stalled *logpb.Job) bool {
	for _, k := range p.kinds {
		lane := k.lanes[jobs.Written(stalled)]
		if k.Kind != stalled.Kind || !k.pool.exhausted || lane == nil {
			continue
		}
		if slices.ContainsFunc(lane.running, func(job *Job) bool { return !job.suspect && bytes.Equal(job.Record.Id, stalled.Id) }) {
			lane.suspect = true
			return true
		}
	}
	return false
}

// Wakes returns the first time at which a lane's rest ends, or a window closes before the next tick.
func (p *Planner) Wakes() (at time.Duration, found bool) {
	if first, set := p.rollups.queue.due.sorted.Min(); set && first.at <= p.view.Clock().Wall+int64(timers.Clock) {
		at, found = p.tickSeen+time.Duration(first.at-p.view.Clock().Wall), true
	}
	for _, k := range p.kinds {
		if first, resting := k.queue.rests.sorted.Min(); resting && (!found || first.at < int64(at)) {
			at, found = time.Duration(first.at), true
		}
	}
	return at, found
}
