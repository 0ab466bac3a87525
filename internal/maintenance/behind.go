package maintenance

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

const (
	watchInterval = 100 * time.Millisecond
	// settledAfter is the age at which an open job is past the failures that come at once.
	settledAfter = time.Second
)

// watch keeps the term told whether this leader is behind. It works that out anew each time, from
// the steps under way and the replicated state, so no path has to remember to clear it.
func (l *leader) watch(ctx context.Context) {
	var told string
	for l.Runtime.Sleep(ctx, watchInterval) == nil {
		if l.Bucket.HeldBack() {
			l.progress.excuse()
		}
		view, holdups := l.Replica.View(), l.progress.holdups()
		l.recordStalls(ctx, view, holdups)
		if reason := l.whyBehind(view, holdups); reason != told {
			told = reason
			l.term.Behind(reason)
		}
	}
	if told != "" {
		l.term.Behind("")
	}
}

// whyBehind names what holds up all work before what holds up some. It is empty if nothing does.
func (l *leader) whyBehind(view *state.View, holdups []holdup) string {
	if i := slices.IndexFunc(holdups, func(h holdup) bool { return h.job == nil }); i >= 0 {
		return jobs.Brief(holdups[i].err.Error())
	}
	if len(holdups) > 0 {
		return describeFailure(holdups[0].job, holdups[0].err.Error())
	}
	for setback := range failures(view) {
		if !l.progress.underWay(setback.Job.Id) { // or else it stalled once, and has gone on
			return describeFailure(setback.Job, setback.Failure)
		}
	}
	if job := l.blocked.Load(); job != nil {
		return describeFailure(job, "this node cannot read files that it must rewrite")
	}
	return ""
}

func describeFailure(job *logpb.Job, failure string) string {
	if job.Table == "" {
		return jobs.Brief(fmt.Sprintf("a %s: %s", jobs.KindName(job.Kind), failure))
	}
	return jobs.Brief(fmt.Sprintf("a %s of %q: %s", jobs.KindName(job.Kind), job.Table, failure))
}

// recordStalls gives each stalled job a setback, unless its work has one, and leaves it running.
// Without that a follower could not tell it from a long job that is doing well, and the status would
// not name it. It gets another once it is overdue. A job that has not passed the gate is not to blame yet.
func (l *leader) recordStalls(ctx context.Context, view *state.View, holdups []holdup) {
	for _, h := range holdups {
		if h.job == nil || !l.fence.HasPassed(h.job.Index) {
			continue
		}
		switch stalled, overdue := l.markHeldUp(h); {
		case overdue:
			l.tasks.Go(func() { l.setBack(ctx, h.job, fmt.Errorf("%s%w", overduePrefix, h.err)) })
		case stalled && !isFailing(view, h.job):
			l.tasks.Go(func() { l.setBack(ctx, h.job, h.err) })
		}
	}
}

func isFailing(view *state.View, job *logpb.Job) bool {
	for setback := range failures(view) {
		if jobs.Collide(setback.Job, job) {
			return true
		}
	}
	return false
}

// failures yields this term's setbacks whose work is still due, whether they back off or are parked.
func failures(view *state.View) iter.Seq[*logpb.Setback] {
	return func(yield func(*logpb.Setback) bool) {
		term := view.Position().Term
		for setback := range view.Jobs().Setbacks(clockOf(view)) {
			if (setback.Term == term || setback.Job.Term == term) && stillDue(view, setback.Job) && !yield(setback) {
				return
			}
		}
	}
}

func settled(view *state.View, job *logpb.Job) bool {
	return view.Clock().Wall-job.At >= int64(settledAfter)
}

// stillDue reports whether the leader owes the work of a job that failed. A setback outlives the
// policy or the delete that caused it.
func stillDue(view *state.View, job *logpb.Job) bool {
	if view.Jobs().Job(job.Id) != nil {
		return job.LeaseEnd <= view.Clock().Now // it has stalled, or waits for its seals
	}
	switch job.Kind {
	case jobs.Retention, jobs.Rollup, jobs.Delete:
		return plan.StillDue(view, job)
	case jobs.Collection:
		return view.Jobs().Uncollected(job)
	case jobs.Sweep:
		return sweepDue(view)
	case jobs.Checkpoint:
		return checkpointDue(view)
	default:
	}
	return false
}
