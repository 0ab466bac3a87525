package maintenance

import (
	"context"
	"iter"
	"maps"
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A round of planning is followed by a pause of minPause and tablePause for each table, and a
	// lane's turn by filePause for each file that it read in vain. So neither can hold a core.
	minPause   = time.Millisecond
	tablePause = 10 * time.Microsecond
	filePause  = 10 * time.Microsecond

	// idleRest is the least rest of a lane that found nothing to do, or could not do it.
	idleRest = 100 * time.Millisecond
	// obstacleRest is the rest of a lane that waits for a job to close or to be due again.
	obstacleRest = time.Millisecond
	// laneLife is how long a lane is remembered after its rest.
	laneLife = time.Minute
)

// A lane is one kind of work on one table. It has one turn at a time and waits for no other lane,
// so slow or failing work holds up nothing unrelated.
type lane struct {
	busy      bool
	notBefore time.Time
	// cursor is where a rollup lane goes on.
	cursor int64
}

type laneKey struct {
	kind  jobs.Kind
	table string
	// revisit marks the lane that looks again at deletes which wait for foreign files.
	revisit bool
	// spare marks the lane that takes a table's other deletes while one has stalled.
	spare bool
}

// turn does a lane's work, and returns how long the lane should rest.
type turn func(ctx context.Context, table string, lane *lane) time.Duration

// follow signals each new state. Whether work is due depends on the state alone, whose clock ticks.
func (l *leader) follow(ctx context.Context) {
	for l.Replica.WaitApplied(ctx, l.Replica.View().Position().Index+1) == nil {
		l.changed.Release()
		_ = l.Runtime.Sleep(ctx, minPause) // the loop sees ctx end
		l.changed.Release()
	}
}

// plan gives a turn to each lane that may have work. It reads no files.
func (l *leader) plan(ctx context.Context) {
	for l.changed.Acquire(ctx) == nil {
		view := l.Replica.View()
		l.settleStrays(ctx)
		for table := range view.Jobs().Tables() {
			l.planTable(ctx, view, table)
		}
		if view.Jobs().TombstoneCount() > 0 {
			l.offer(ctx, laneKey{kind: jobs.Collection}, l.collect)
		}
		if sweepDue(view) {
			l.offer(ctx, laneKey{kind: jobs.Sweep}, l.sweep)
		}
		if checkpointDue(view) {
			l.offer(ctx, laneKey{kind: jobs.Checkpoint}, l.checkpoint)
		}
		l.forgetLanes()
		if l.Runtime.Sleep(ctx, minPause+time.Duration(view.Jobs().TableCount())*tablePause) != nil {
			return
		}
	}
}

func (l *leader) planTable(ctx context.Context, view *state.View, t *jobs.Table) {
	if active(t.Retention) {
		l.offer(ctx, laneKey{kind: jobs.Retention, table: t.Name}, l.expire)
	}
	if _, due := t.LatestDue(view.Clock().Wall); due && active(t.Rollup) {
		l.offer(ctx, laneKey{kind: jobs.Rollup, table: t.Name}, l.rollUp)
	}
	var fresh, waiting bool
	for i := range t.Deletes {
		waits := waitsForForeign(&t.Deletes[i])
		fresh, waiting = fresh || !waits, waiting || waits
	}
	if fresh {
		l.offer(ctx, laneKey{kind: jobs.Delete, table: t.Name}, l.deleteRows)
		if l.deleteHasStalled(view, t.Name) {
			l.offer(ctx, laneKey{kind: jobs.Delete, table: t.Name, spare: true}, l.deleteRows)
		}
	}
	if waiting {
		l.offer(ctx, laneKey{kind: jobs.Delete, table: t.Name, revisit: true}, l.revisitDeletes)
	}
}

func active(policy *logpb.Policy) bool { return policy != nil && !policy.Paused }

// offer starts a lane's turn, unless it is busy or resting.
func (l *leader) offer(ctx context.Context, key laneKey, take turn) {
	lane := l.occupy(key, l.Runtime.Now())
	if lane == nil {
		return
	}
	l.tasks.Go(func() {
		rest := take(ctx, key.table, lane)
		rested := l.Runtime.Now().Add(rest)
		l.mu.Lock()
		lane.busy, lane.notBefore = false, rested
		l.mu.Unlock()
		if rest == 0 {
			l.changed.Release()
		}
	})
}

func (l *leader) occupy(key laneKey, now time.Time) *lane {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := l.lanes[key]
	if found == nil {
		found = &lane{cursor: math.MinInt64}
		l.lanes[key] = found
	}
	if found.busy || now.Before(found.notBefore) {
		return nil
	}
	found.busy = true
	return found
}

func (l *leader) forgetLanes() {
	stale := l.Runtime.Now().Add(-laneLife)
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.lanes, func(_ laneKey, lane *lane) bool { return !lane.busy && lane.notBefore.Before(stale) })
}

// obstacles returns the jobs that new ones of a kind and table must not collide with.
func (l *leader) obstacles(view *state.View, kind jobs.Kind, table string) []*logpb.Job {
	return view.Jobs().Obstacles(kind, table, l.term.Term(), clockOf(view))
}

// meter counts the files that planning reads from a view.
type meter struct {
	view  *state.View
	files int
}

func (m *meter) Files(selection model.Selection) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for file := range m.view.Files(selection) {
			if m.files++; !yield(file) {
				return
			}
		}
	}
}

// rest lengthens a rest by the cost of the reading.
func (m *meter) rest(least time.Duration) time.Duration {
	return least + time.Duration(m.files)*filePause
}

// landing prepares a job whose result is known when it is planned.
func landing(result *logpb.JobResult) prepare {
	return func(context.Context, *state.View, *logpb.Job) effects { return effects{result: result} }
}
