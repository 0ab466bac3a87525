package maintenance

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxExecuting bounds the calls to the executor that are under way on a leader.
	maxExecuting = 32
	executeLimit = 10 * time.Minute

	// firstGateWait lets the work that is due at a takeover share the takeover's swap.
	firstGateWait = 20 * time.Millisecond
)

// leader is the maintenance of one term.
type leader struct {
	worker
	term  Term
	fence *fence
	// stop ends every task, with the reason.
	stop      context.CancelCauseFunc
	tasks     machine.Group
	executing machine.Semaphore
	// changed is released when there may be something new to plan.
	changed machine.Semaphore

	// Only the lane of their kind uses these.
	collectRate  int
	sweeping     sweepPass
	checkpointer checkpointer

	mu    sync.Mutex // never held across a call that blocks
	lanes map[laneKey]*lane
	// owned holds the ids of the jobs that a task is responsible for.
	owned map[model.ID]bool
}

// Lead runs the maintenance of one term. It returns when ctx ends, or when the cluster is halted.
func Lead(ctx context.Context, term Term, deps Deps) {
	for ctx.Err() == nil {
		view, err := awaitStart(ctx, deps.Replica)
		if err != nil {
			return
		}
		if halt := view.Jobs().Halt(); halt != "" {
			deps.Logger.Error("the cluster is halted until it is restored", "reason", halt)
			return
		}
		l := newLeader(term, deps)
		if err := l.run(ctx); errors.Is(err, errOvertaken) {
			l.halt(ctx, err)
		}
	}
}

func newLeader(term Term, deps Deps) *leader {
	return &leader{
		worker:      worker{Deps: deps, log: term, report: term.ReportGate},
		term:        term,
		fence:       newFence(deps, term),
		tasks:       deps.Runtime.NewGroup(),
		executing:   deps.Runtime.NewSemaphore(maxExecuting),
		changed:     deps.Runtime.NewSemaphore(1),
		collectRate: firstCollectRate,
		lanes:       make(map[laneKey]*lane),
		owned:       make(map[model.ID]bool),
	}
}

// run takes over and then plans, until ctx ends or the leader is overtaken.
//
// The takeover costs one round trip to the bucket, in which the old jobs are sealed while the head
// is read, and the first gate then swaps this term in. Sealing need not wait for that swap: once an
// entry of this term is committed, an old job cannot land, whatever the head says.
func (l *leader) run(ctx context.Context) error {
	ctx, l.stop = context.WithCancelCause(ctx)
	defer l.tasks.Wait()
	defer l.stop(nil)

	l.settleStrays(ctx)
	if err := l.fence.inspect(ctx); err != nil {
		return err
	}
	l.tasks.Go(func() { l.ensureGate(ctx) })
	l.tasks.Go(func() { l.follow(ctx) })
	l.plan(ctx)
	return context.Cause(ctx)
}

// ensureGate puts this term into the head even if no work is due.
func (l *leader) ensureGate(ctx context.Context) {
	for l.Runtime.Sleep(ctx, firstGateWait) == nil {
		if index, found := l.Replica.View().Jobs().LatestIntent(l.term.Term(), l.fence.nonce); found {
			_ = l.gate(ctx, index) // fails only when this leader stops
			return
		}
		_, _ = l.intend(ctx) // tried again if it is not found
	}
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

// prepare computes a job's effects from a view that holds the job. It may only read.
type prepare func(ctx context.Context, view *state.View, job *logpb.Job) effects

// do takes one job through all of its steps. It returns nil if the job has landed.
func (l *leader) do(ctx context.Context, job *logpb.Job, prepare prepare) error {
	view, err := l.intend(ctx, job)
	if err != nil {
		return err
	}
	return l.carryOut(ctx, view, job.Id, prepare)
}

// intend opens jobs in one entry. The caller must carry out each of them.
func (l *leader) intend(ctx context.Context, batch ...*logpb.Job) (*state.View, error) {
	for _, job := range batch {
		l.own(job.Id)
	}
	intent := &logpb.Intent{Term: l.term.Term(), Nonce: l.fence.nonce, Jobs: batch}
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
// is safe because preparing writes nothing.
func (l *leader) carryOut(ctx context.Context, view *state.View, id []byte, prepare prepare) error {
	defer l.disown(id)
	job := view.Jobs().Job(id)
	if job == nil {
		return errNotLanded
	}
	var prepared effects
	group := l.Runtime.NewGroup()
	group.Go(func() { prepared = prepare(ctx, view, job) })
	err := l.gate(ctx, job.Index)
	group.Wait()
	if err != nil {
		return err
	}
	return l.finish(ctx, job, prepared)
}

func (l *leader) gate(ctx context.Context, index uint64) error {
	err := l.fence.pass(ctx, index)
	if err != nil {
		l.stop(err)
	}
	return err
}

// executeInTurn is execute, within the leader's limit on calls at once.
func (l *leader) executeInTurn(ctx context.Context, call func(context.Context, model.Objects) (model.Output, error)) (model.Output, error) {
	if err := l.executing.Acquire(ctx); err != nil {
		return model.Output{}, err
	}
	defer l.executing.Release()
	return l.execute(ctx, executeLimit, call)
}

// settleStrays seals and closes the open jobs that nobody will finish: those of earlier terms,
// claims whose lease has run out, and this term's own whose outcome was unknown. Until then each
// keeps only the work that collides with it from starting.
//
// A collection needs no more than closing. Its tombstones stay at the front of the queue until one
// lands, so the next collection finishes its batch.
func (l *leader) settleStrays(ctx context.Context) {
	view := l.Replica.View()
	if view.Position().Term != l.term.Term() {
		return // the news has not reached ctx yet, and the open jobs may be a successor's
	}
	for _, job := range view.Jobs().Open() {
		if job.LeaseEnd > view.Clock().Now || l.isOwned(job.Id) || sealBacksOff(view, job) {
			continue
		}
		l.own(job.Id)
		l.tasks.Go(func() {
			defer l.disown(job.Id)
			if l.Replica.View().Jobs().Job(job.Id) != nil { // its owner may have ended it meanwhile
				l.abandon(ctx, job, nil)
				_ = l.Runtime.Sleep(ctx, firstRetry) // spaces the attempts while the log refuses them
			}
		})
	}
}

// sealBacksOff reports whether sealing a job has failed too lately to try again.
func sealBacksOff(view *state.View, job *logpb.Job) bool {
	for setback := range view.Jobs().Setbacks(clockOf(view)) {
		if bytes.Equal(setback.Job.Id, job.Id) {
			return jobs.BacksOff(setback, view.Position().Term, clockOf(view))
		}
	}
	return false
}

func (l *leader) own(id []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.owned[model.ID(id)] = true
}

func (l *leader) disown(id []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.owned, model.ID(id))
}

func (l *leader) isOwned(id []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.owned[model.ID(id)]
}
