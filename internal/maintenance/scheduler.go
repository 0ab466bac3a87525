package maintenance

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// roundPause follows each round of planning, so that a busy log cannot make it hold a core.
	roundPause = time.Millisecond
	// idleRest is the rest of a chore that found nothing to do, or could not do it.
	idleRest = 100 * time.Millisecond
)

// scheduler opens the jobs that its planner chooses, and leaves each to a task of its own. It is the
// planner's only user.
type scheduler struct {
	*leader
	planner *plan.Planner
	// ends also wakes the scheduler for each new state. Whether work is due depends on the state, whose
	// clock ticks, and on the planner's alarms.
	ends  *machine.Queue[ending]
	began time.Time
}

type ending struct {
	job     *plan.Job
	outcome plan.Outcome
}

func (l *leader) newScheduler() *scheduler {
	return &scheduler{leader: l, planner: plan.New(l.Executor, l.runner.folds), ends: machine.NewQueue[ending](l.Runtime, math.MaxInt), began: l.Runtime.Now()}
}

// schedule plans until ctx ends.
func (s *scheduler) schedule(ctx context.Context) {
	s.tasks.Go(func() { s.follow(ctx) })
	for ctx.Err() == nil {
		again := s.round(ctx)
		_ = s.Runtime.Sleep(ctx, roundPause) // the loop sees ctx end, here and below
		switch at, set := s.planner.Wakes(); {
		case again:
		case set:
			_ = s.ends.WaitUntil(ctx, s.began.Add(at))
		default:
			_ = s.ends.Wait(ctx)
		}
	}
}

func (s *scheduler) follow(ctx context.Context) {
	for seen := uint64(0); s.Replica.WaitApplied(ctx, seen+1) == nil; {
		seen = s.Replica.View().Position().Index
		s.ends.Raise()
		_ = s.Runtime.Sleep(ctx, roundPause) // the loop sees ctx end
	}
}

// round opens all of its jobs in one entry, and waits for that. What falls due meanwhile shares the next.
func (s *scheduler) round(ctx context.Context) (again bool) {
	now := s.Runtime.Now().Sub(s.began)
	for _, e := range s.ends.Take() {
		s.planner.End(e.job, e.outcome, now)
	}
	s.settleStrays(ctx)
	view := s.Replica.View()
	batch, again := s.planner.Next(view, now, s.pool())
	s.progress.abandonCalls(plan.LongSilence, func(stalled *step) bool { return s.planner.Displaces(stalled.job) })
	s.blocked.Store(s.planner.Blocked(view))
	if len(batch) == 0 {
		return again
	}
	records := make([]*logpb.Job, len(batch))
	for i, job := range batch {
		records[i] = job.Record
		job.Record.Id, job.Record.Node = s.newID().Bytes(), s.Node
		s.reserveFor(job)
	}
	opened, err := s.intend(ctx, records...)
	for _, job := range batch {
		s.tasks.Go(func() {
			s.ends.Offer(ending{job, s.run(ctx, job, opened, err, len(batch) > 1)})
		})
	}
	return again
}

// run carries out a job whose intent has been answered.
func (s *scheduler) run(ctx context.Context, job *plan.Job, view *state.View, err error, shared bool) plan.Outcome {
	refusal, refused := errors.AsType[*model.Refusal](err)
	if shared && (refused && refusal.Reason != model.NoMajority || err == nil && view.Jobs().Job(job.Record.Id) == nil) {
		// By itself it gets its own answer. The first attempt may have spent its keys.
		s.reserveFor(job)
		view, err = s.intend(ctx, job.Record)
	}
	if err != nil {
		return plan.Dropped
	}
	// A job that only tidies touches neither a row nor an object, so there is nothing to fence once this term is in the head.
	gate := s.gate
	if job.Tidies && s.fence.HasPassed(1) {
		gate = noGate
	}
	var failure error
	err = s.carryOut(ctx, view, job.Record.Id, gate, func(ctx context.Context, view *state.View, record *logpb.Job) effects {
		if early := job.NotBefore - s.Runtime.Now().Sub(s.began); early > 0 {
			_ = s.Runtime.Sleep(ctx, early) // prepare sees ctx end
		}
		e := s.prepare(ctx, view, record, job)
		failure = e.failure
		return e
	})
	switch {
	case errors.Is(err, errNoAddition):
		return plan.Declined
	case errors.Is(err, model.ErrTooLarge):
		return plan.TooLarge
	case failure != nil:
		return plan.Failed
	case err != nil:
		return plan.Dropped
	}
	return plan.Landed
}

// repeat runs a chore: work that belongs to no table, and of which one job is open at a time. The chore
// returns how long it rests, and is then called again once the state has changed.
func (l *leader) repeat(ctx context.Context, chore func(context.Context) time.Duration) {
	for {
		seen := l.Replica.View().Position().Index
		if l.Runtime.Sleep(ctx, chore(ctx)) != nil || l.Replica.WaitApplied(ctx, seen+1) != nil {
			return
		}
	}
}
