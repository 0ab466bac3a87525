package maintenance

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// firstGateWait lets the work that is due at a takeover share the takeover's swap.
const firstGateWait = 20 * time.Millisecond

// leader is the maintenance of one term.
type leader struct {
	worker
	runner *Runner
	term   Term
	fence  *fence.Gate
	// unsealed is held until the takeover lets this term into the head.
	unsealed machine.Semaphore
	// stop ends every task, with the reason.
	stop  context.CancelCauseFunc
	tasks machine.Group
	// blocked is a pending delete whose last pass met files that this node cannot read, or nil.
	blocked atomic.Pointer[logpb.Job]

	// Only the chore of their kind uses these.
	collectPace  collectPace
	sweeper      sweeper
	checkpointer checkpointer
	// nextTrim is when the archive is next trimmed, or zero until this term has written a checkpoint.
	nextTrim time.Time

	// choreRuns is set for each that startChore has under way.
	choreRuns [choreCount]atomic.Bool
}

func newLeader(w *Runner, term Term) *leader {
	l := &leader{
		worker:      newWorker(w.deps, term, w.calls),
		runner:      w,
		term:        term,
		tasks:       w.deps.Runtime.NewGroup(),
		unsealed:    w.deps.Runtime.NewSemaphore(1),
		collectPace: newCollectPace(),
	}
	l.fence = w.newGate(term, l.progress)
	l.gate, l.ends = l.passGate, newEnds(l)
	l.sweeper.worker, l.checkpointer.worker = &l.worker, &l.worker
	return l
}

// run takes over and then plans, until ctx ends or the leader is overtaken. The first gate swaps
// this term into the head.
func (l *leader) run(ctx context.Context) error {
	ctx, l.stop = context.WithCancelCause(ctx)
	defer l.tasks.Wait()
	defer l.stop(nil)

	l.Bucket.ReadFor(len(l.Replica.View().Roster().Writers()))
	defer l.Bucket.ReadFor(0)
	l.tasks.Go(func() { l.watch(ctx) })
	l.tasks.Go(func() { l.ends.run(ctx) })
	s := l.newScheduler()
	openDue := func() {
		s.planner.TakeOver(l.term.Term())
		s.round(ctx)
	}
	if err := l.takeOver(ctx, openDue); err != nil {
		return err
	}
	openDue() // A chore that began the first swap would make those windows wait for a second.
	l.tasks.Go(func() { l.ensureGate(ctx) })
	for _, turn := range []func(context.Context) time.Duration{l.collect, l.sweep, l.checkpoint, l.followErasures, l.awaitVersions()} {
		l.tasks.Go(func() { l.repeat(ctx, turn) })
	}
	s.schedule(ctx)
	return context.Cause(ctx)
}

// halt tells a rolled-back cluster from a deposed leader, which see the same head. A later leader
// was elected before it wrote that head, so a command that this term still commits after reading it
// proves that there is none, and that the head comes from a history which has been lost.
func (l *leader) halt(ctx context.Context, cause error) {
	halt := &logpb.JobsCommand_Halt{Term: l.term.Term(), Reason: jobs.Brief("it has been rolled back: " + cause.Error())}
	l.Logger.Warn("maintenance is fenced", "term", halt.Term, "reason", cause)
	if _, err := l.commit(ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_Halt_{Halt: halt}}); err != nil {
		_ = l.Runtime.Sleep(ctx, lastRetry) // Lead sees ctx end
	}
}

// prepare computes a job's effects from a view that holds the job.
type prepare func(ctx context.Context, view *state.View, job *logpb.Job) effects

// do takes one job through all of its steps. It returns nil if the job has landed.
func (l *leader) do(ctx context.Context, job *logpb.Job, prepare prepare) error {
	view, err := l.intend(ctx, job)
	if err != nil {
		return err
	}
	return l.carryOut(ctx, view, job.Id, l.gate, prepare)
}

// intend opens jobs in one entry. The caller must carry out each of them, even one that was left out.
func (l *leader) intend(ctx context.Context, batch ...*logpb.Job) (*state.View, error) {
	for _, job := range batch {
		l.own(job.Id)
	}
	intent := &logpb.Intent{Term: l.term.Term(), Nonce: l.fence.Nonce(), Jobs: batch, Each: len(batch) > 1, BesideOld: l.opensBesideOld()}
	view, err := l.commit(ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: intent}})
	if err != nil {
		for _, job := range batch {
			l.disown(job.Id)
		}
		if refusal, ok := errors.AsType[*model.Refusal](err); ok && refusal.Reason == model.Invalid {
			l.Logger.Error("a maintenance job was refused", "error", err)
		}
	}
	return view, err
}

// carryOut gates, acts and lands a job that has been intended. It prepares during the gate, which
// is safe because preparing writes nothing until the gate is passed.
func (l *leader) carryOut(ctx context.Context, view *state.View, id []byte, gate gate, prepare prepare) error {
	defer l.disown(id)
	job := view.Jobs().Job(id)
	if job == nil {
		return errNotLanded
	}
	var prepared effects
	group := l.Runtime.NewGroup()
	group.Go(func() { prepared = prepare(ctx, view, job) })
	err := gate(ctx, job.Index)
	group.Wait()
	if err != nil {
		return err
	}
	if l.waitsForSeals(job) {
		prepared = effects{streamed: prepared.streamed}
	}
	return l.finish(ctx, job, prepared)
}

func (l *leader) passGate(ctx context.Context, index uint64) error {
	if err := l.unsealed.Acquire(ctx); err != nil {
		return err
	}
	l.unsealed.Release()
	err := l.fence.Pass(ctx, index)
	if err != nil {
		l.stop(err)
	}
	return err
}

// obstacles returns the jobs that a chore's next one must not collide with.
func (l *leader) obstacles(view *state.View, kind jobs.Kind, table string) []*logpb.Job {
	return view.Jobs().Obstacles(kind, table, l.term.Term(), clockOf(view))
}
