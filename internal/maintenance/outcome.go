package maintenance

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Some faults show in no small check, so a leader is also judged by the outcome. If its work goes on failing after a
// follower has passed every check of it, that follower gets its turn, however well the leader does at the checks.
//
// The fault may be one that all share. So a writer that has had to give way like that waits twice as long for its next turn. If it
// has twice, or the same table's work was failing then too, a leader gets minLaterTurn more than all before it have had.
const (
	firstTurn                  = 2 * time.Second
	minLaterTurn, maxLaterTurn = 2 * time.Minute, time.Hour
)

// turns remembers the terms that this writer has given up by the outcome. The zero value is ready for use.
type turns struct {
	mu    sync.Mutex
	count int
	// term is the last of them. The first and the last ended at those times, by Clock.Wall.
	term        uint64
	first, last int64
}

func (t *turns) note(view *state.View) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if term, now := view.Position().Term, view.Clock().Wall; term != t.term {
		t.count, t.term, t.first, t.last = t.count+1, term, cmp.Or(t.first, now), now
	}
}

// isDue reports whether the leader has had its time since this writer's pass. Work is old if it was failing at the end of this writer's last turn.
func (t *turns) isDue(passed, now int64, old func(term uint64, ended int64) bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	isOld := t.count > 0 && old(t.term, t.last)
	if !isOld && time.Duration(now-t.last) > timers.Forgotten {
		t.count, t.first = 0, 0
	}
	wait := min(minLaterTurn+time.Duration(passed-t.first), maxLaterTurn)
	if !isOld && t.count < 2 {
		wait = firstTurn << t.count
	}
	return time.Duration(now-passed) >= wait
}

// failingSince returns, by the name of each kind of work on a table, when the oldest of its failures that are still due began.
func failingSince(view *state.View) map[string]int64 {
	since := map[string]int64{}
	for s := range view.Jobs().Setbacks(clockOf(view)) {
		name, began := undoneJob(s.Job).name, model.ID(s.Id).Timestamp().UnixNano()
		if earliest, found := since[name]; (!found || began < earliest) && stillDue(view, s.Job) {
			since[name] = began
		}
	}
	return since
}

// streak is a run of trials of some work in which no request has failed.
type streak struct {
	// began is when the first did, by Clock.Wall. A failure of the leader's from before unexplained may be of a fault that has ended.
	began, unexplained int64
}

// noteTrial extends or ends a streak. If it begins with the term's first trial, the failure that led to that counts too.
func (t *trials) noteTrial(name string, wall int64, spotless, first bool) {
	switch _, running := t.streaks[name]; {
	case !spotless:
		delete(t.streaks, name)
	case running:
	case first:
		t.streaks[name] = streak{wall, wall - int64(stallAfter)}
	default:
		t.streaks[name] = streak{wall, wall}
	}
}

// towardTurns returns the checks that this follower has yet to make for a turn at some failing work, and the turns that are due.
func (w *Runner) towardTurns(view *state.View, setbacks []*logpb.Setback) (checks, due []undone) {
	t, now := &w.trials, view.Clock().Wall
	gateIsOld := func(term uint64, _ int64) bool { return t.head.Term <= term }
	if passes, passed := t.streaks[theGate]; passed && w.turns.isDue(passes.began, now, gateIsOld) {
		due = append(due, turnAt(undone{name: theGate}))
	}
	since := failingSince(view)
	for _, s := range setbacks {
		work := undoneJob(s.Job)
		passes, passed := t.streaks[work.name]
		if !passed || !mayBeTheLeaders(s) {
			continue
		}
		further := slices.DeleteFunc(furtherChecks(view, s), func(u undone) bool { return t.streaks[u.name] != streak{} })
		checks = append(checks, further...)
		failsOn := s.Attempts > 1 && s.At > passes.unexplained && !isRunning(view, s) || isOverdue(view, s)
		isOld := func(_ uint64, ended int64) bool { return since[work.name] <= ended }
		if len(further) == 0 && failsOn && w.turns.isDue(passes.began, now, isOld) {
			work.seals = atUpload(s)
			due = append(due, turnAt(work))
		}
	}
	return checks, due
}

func turnAt(u undone) undone {
	u.turn = true
	return u
}

// mayBeTheLeaders leaves out throttling, which the small checks measure, and the denial of a delete that they allow, which is the object's lock.
func mayBeTheLeaders(s *logpb.Setback) bool {
	locked := s.Job.Kind == jobs.Collection && strings.Contains(s.Failure, bucket.ErrDenied.Error())
	return !locked && !strings.Contains(s.Failure, bucket.ErrThrottled.Error())
}

// furtherChecks returns the costly checks that spare the cluster a round of turns, if they fail. The leader's own attempts stand for its part in them.
func furtherChecks(view *state.View, s *logpb.Setback) []undone {
	again := s.Attempts > 1 && !isRunning(view, s) || isOverdue(view, s)
	switch {
	case again && (strings.Contains(s.Failure, aLongUpload) || mayBeLongBefore(s)), isOverdue(view, s) && atUpload(s): // The store may be narrow.
		return []undone{{name: longCheck}}
	case canRehearse(s.Job) && !atUpload(s) && (again || !isRunning(view, s) && strings.HasPrefix(s.Failure, anExecutorCall)):
		return []undone{rehearsalOf(s)}
	}
	return nil
}

// atUpload reports whether a job has failed at an upload, or at the seals that follow one.
func atUpload(s *logpb.Setback) bool {
	failure := strings.TrimPrefix(s.Failure, overduePrefix)
	return strings.HasPrefix(failure, anUpload) || strings.HasPrefix(failure, jobs.SealFailure)
}

// isRunning reports whether a job has only been held up, and may yet land.
func isRunning(view *state.View, s *logpb.Setback) bool {
	return view.Jobs().Job(s.Job.Id) != nil && !jobs.FailedToSeal(s)
}

func isOverdue(view *state.View, s *logpb.Setback) bool {
	return view.Jobs().Job(s.Job.Id) != nil && strings.HasPrefix(s.Failure, overduePrefix)
}

// sealFor is the last check before a turn at a job whose uploads have failed or are overdue. A successor that could not
// seal it would hold up every table. Only a key with no object shows that this writer can store one.
func (c *checker) sealFor(ctx context.Context, keys []string) error {
	ctx, cancel := c.Runtime.WithTimeout(ctx, requestLimit)
	defer cancel()
	taken, err := c.keysWhere(keys, func(key string) (bool, error) {
		return fence.Seal(bucket.ForJob(ctx), c.Bucket.As(transfer.Control).Once(), key)
	})
	if err == nil && len(keys) > 0 && len(taken) == len(keys) {
		return errNoEvidence
	}
	return err
}

// givesTurn answers a follower's claim.
func (w *Runner) givesTurn(view *state.View, leading *progress, u undone) bool {
	if !leading.keepsFailing(view, u.job) {
		return false
	}
	w.deps.Logger.Warn("giving a follower its turn", "work", u.name)
	w.turns.note(view)
	return true
}

// keepsFailing reports whether a leader should let a follower have its turn at a job, or with none at the gate. It need not
// while an attempt that is doing well has run for longer than a turn takes to come.
func (p *progress) keepsFailing(view *state.View, job *logpb.Job) bool {
	now, holdups := p.runtime.Now(), p.holdups()
	if job == nil {
		return slices.ContainsFunc(holdups, func(h holdup) bool { return h.job == nil && now.Sub(h.began) >= firstTurn })
	}
	if slices.ContainsFunc(holdups, func(h holdup) bool { return h.job != nil && jobs.Collide(h.job, job) }) {
		return true
	}
	return !slices.ContainsFunc(view.Jobs().Open(), func(open *logpb.Job) bool {
		return jobs.Collide(open, job) && p.underWay(open.Id) && time.Duration(view.Clock().Wall-open.At) > firstTurn
	})
}
