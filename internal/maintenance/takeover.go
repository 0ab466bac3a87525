package maintenance

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// takeOver returns once this term may go into the head: the store is fit, the head has been
// checked, and every key that an earlier leader's open job reserved is sealed. If the swap could
// pass a slow seal, an old term's upload could land with the new term already in the head.
//
// It costs one round trip, since the keys are sealed while the head is read. A seal need not wait
// for the head: once an entry of this term is committed, an old job cannot land, and none can open.
//
// The one exception is a key whose seal the bucket keeps refusing: see oweSeals.
//
// Meanwhile it has the windows of old rollups opened again, so that no commit lies between the seals and the swap.
func (l *leader) takeOver(ctx context.Context, openDue func()) error {
	if err := l.unsealed.Acquire(ctx); err != nil {
		return err
	}
	if err := l.runner.awaitProbe(ctx, l.progress); err != nil {
		return err
	}
	// A claim belongs to no term, and a successor's job is not this leader's to end.
	old := slices.DeleteFunc(slices.Clone(l.Replica.View().Jobs().Open()), func(job *logpb.Job) bool {
		return job.Kind == jobs.Compaction || job.Term > l.term.Term()
	})
	for _, job := range old {
		l.own(job.Id)
	}
	opening := l.Runtime.NewGroup()
	defer opening.Wait()
	if l.opensBesideOld() {
		opening.Go(func() {
			if _, err := l.fence.Inspect(ctx); err == nil { // sealAll meets any error
				openDue()
			}
		})
	}
	if unsealed := l.sealAll(ctx, old); len(unsealed) > 0 {
		l.shutOut(ctx, unsealed)
	}
	if ctx.Err() == nil {
		l.unsealed.Release()
	}
	l.awaitClosed(ctx, old)
	return context.Cause(ctx)
}

// opensBesideOld reports whether a rollup of an earlier term is open, and the log lets a job open beside it.
func (l *leader) opensBesideOld() bool {
	view := l.Replica.View()
	return view.Level() >= level.Seven && slices.ContainsFunc(view.Jobs().Open(), func(job *logpb.Job) bool { return jobs.IsOldRollup(job, l.term.Term()) })
}

// awaitClosed gives the old jobs a moment to close, so that their work shares the first swap. If the log is slower
// than that, their ends are at least ahead of the first intent.
func (l *leader) awaitClosed(ctx context.Context, old []*logpb.Job) {
	if len(old) == 0 {
		return
	}
	ctx, cancel := l.Runtime.WithTimeout(ctx, firstGateWait)
	defer cancel()
	for {
		view := l.Replica.View()
		isOpen := func(job *logpb.Job) bool { return view.Jobs().Job(job.Id) != nil }
		if !slices.ContainsFunc(old, isOpen) || l.Replica.WaitApplied(ctx, view.Position().Index+1) != nil {
			return
		}
	}
}

// shutOut does without the seals of jobs that have not passed the gate. That holds only if this term replaces the very
// head that shows it. Until then they stay open, since their leader may yet pass, and the next would have to seal them.
func (l *leader) shutOut(ctx context.Context, unsealed []*logpb.Job) {
	step := l.progress.begin(nil, "the gate", 0)
	defer step.end()
	for failures := 0; len(unsealed) > 0 && ctx.Err() == nil; failures++ {
		_, err := l.intend(ctx)
		if err == nil {
			err = l.fence.SwapInspected(ctx)
		}
		if err == nil {
			for _, job := range unsealed {
				l.tasks.Go(func() { l.closeOld(ctx, job) })
			}
			return
		}
		if step.fail(err); l.Runtime.Sleep(ctx, fence.RetryPause(failures)) == nil {
			unsealed = l.sealAll(ctx, unsealed)
		}
	}
}

// sealAll inspects the head, seals the jobs, and begins to close them. It returns those that it could not seal, and that the head shuts out.
func (l *leader) sealAll(ctx context.Context, old []*logpb.Job) (unsealed []*logpb.Job) {
	sealing, unsealed := l.Runtime.NewGroup(), slices.Clone(old)
	for i, job := range old {
		sealing.Go(func() {
			if next := l.awaitSeals(ctx, job); next != nil {
				unsealed[i] = nil
				l.tasks.Go(func() { next(ctx, job) })
			}
		})
	}
	if _, err := l.fence.Inspect(ctx); err != nil {
		l.stop(err)
	}
	sealing.Wait()
	return slices.DeleteFunc(unsealed, func(job *logpb.Job) bool { return job == nil })
}

// closeOld leaves what a job has uploaded to the sweep: the object fences a second attempt.
func (l *leader) closeOld(ctx context.Context, job *logpb.Job) {
	defer l.disown(job.Id)
	l.close(ctx, job, nil)
}

// refusedFor is how long the bucket must refuse a seal before the takeover goes on without it. A writer that it does not
// refuse has the lead by then.
const refusedFor = 10 * time.Second

// awaitSeals returns what is left to do about a job once the takeover need not wait for it. That is nil if ctx ends first,
// or the head shuts the job out. All maintenance waits for it, so only the record of its failures backs off, and not its attempts.
func (l *leader) awaitSeals(ctx context.Context, job *logpb.Job) (next func(context.Context, *logpb.Job)) {
	step := l.progress.begin(nil, "the sealing of an earlier term's job", 0)
	defer step.end()
	refusedSince := l.Runtime.Now()
	for failures := 0; ; failures++ {
		refused, err := l.sealOld(ctx, job)
		if err == nil {
			return l.closeOld
		}
		step.fail(err)
		if !refused {
			refusedSince = l.Runtime.Now()
		}
		head, unread := l.fence.Inspect(ctx)
		view := l.Replica.View()
		if unread != nil || fence.ShutsOut(head, job, view.Roster().Epoch) {
			return nil
		}
		l.noteUnsealed(ctx, job, err)
		// A leader of an earlier release would close the job with no seal, once it saw a later term in the head.
		if fence.WentPast(head, job, view.Roster().Epoch) || view.Level() >= level.Eight && l.Runtime.Now().Sub(refusedSince) >= refusedFor {
			l.amend(job.Id, func(own *ownedJob) { own.owesSeals = true })
			return l.oweSeals
		}
		if l.Runtime.Sleep(ctx, fence.RetryPause(failures)) != nil {
			return nil
		}
	}
}

// oweSeals goes on with the seals that the takeover has gone past, so that they hold up no other work. The job stays open
// until they are made, in this term or a later one. It can never land, and meanwhile its work waits, and no delete of its
// rows counts as erased.
func (l *leader) oweSeals(ctx context.Context, job *logpb.Job) {
	for l.Runtime.Sleep(ctx, lastRetry) == nil {
		_, err := l.sealOld(ctx, job)
		if err == nil {
			l.closeOld(ctx, job)
			return
		}
		l.noteUnsealed(ctx, job, err)
	}
}

// waitsForSeals reports whether a job was opened beside one whose seals are owed.
func (l *leader) waitsForSeals(job *logpb.Job) (waits bool) {
	for _, old := range l.Replica.View().Jobs().Open() {
		if old.Term < job.Term && jobs.Collide(old, job) {
			l.amend(old.Id, func(own *ownedJob) { waits = waits || own.owesSeals })
		}
	}
	return waits
}

// sealOld makes one attempt at a job's seals. It is refused if the bucket has said no to each that has failed, which
// silence, throttling and a server's error do not.
func (l *leader) sealOld(ctx context.Context, job *logpb.Job) (refused bool, err error) {
	var unanswered atomic.Bool
	_, err = l.sealKeys(job, func(key string) (bool, error) {
		taken, err := l.sealOrFind(ctx, key)
		if err != nil && !errors.Is(err, bucket.ErrDenied) && !errors.Is(err, bucket.ErrBadRequest) {
			unanswered.Store(true)
		}
		return taken, err
	})
	return err != nil && !unanswered.Load(), err
}

func (l *leader) noteUnsealed(ctx context.Context, job *logpb.Job, failure error) {
	if !sealBacksOff(l.Replica.View(), job) {
		l.setBack(ctx, job, failure)
	}
}

// sealEagerly is for the seals that all maintenance waits for. A slow one is sent again early, and their repeats are not
// rationed like those of a table that fails.
func (d Deps) sealEagerly(ctx context.Context, key string) (taken bool, err error) {
	return fence.Seal(bucket.ForJob(ctx), d.Bucket.As(transfer.Archive).Eager(), key)
}

// sealOrFind also succeeds if the bucket denies the seal, and has an object at the key.
func (l *leader) sealOrFind(ctx context.Context, key string) (taken bool, err error) {
	taken, err = l.seal(ctx, key)
	if errors.Is(err, bucket.ErrDenied) {
		if found := l.checkContent(ctx, key); found == nil || errors.Is(found, errSealed) {
			return true, nil
		}
	}
	return taken, err
}

// ensureGate puts this term into the head even if no work is due.
func (l *leader) ensureGate(ctx context.Context) {
	for l.Runtime.Sleep(ctx, firstGateWait) == nil {
		if index, found := l.Replica.View().Jobs().LatestIntent(l.term.Term(), l.fence.Nonce()); found {
			_ = l.gate(ctx, index) // fails only when this leader stops
			return
		}
		_, _ = l.intend(ctx) // tried again if it is not found
	}
}

// settleStrays seals and closes the open jobs that nobody will finish: claims whose lease has run
// out, and jobs whose end had an unknown outcome. Until then each keeps only the work that collides
// with it from starting.
//
// A collection needs no more than closing. Its tombstones stay at the front of the queue until one
// lands, so the next collection finishes its batch.
func (l *leader) settleStrays(ctx context.Context) {
	view := l.Replica.View()
	if view.Position().Term != l.term.Term() {
		return // the news has not reached ctx yet, and the open jobs may be a successor's
	}
	for _, job := range view.Jobs().Open() {
		if job.LeaseEnd <= view.Clock().Now || isForfeit(view, job) {
			var failure error
			if hasLostItsCompactor(view, job) {
				failure = errInterrupted
			}
			l.settle(ctx, l.tasks, view, job, failure)
		}
	}
}

// sealBacksOff reports whether sealing a job has failed too lately to try again.
func sealBacksOff(view *state.View, job *logpb.Job) bool {
	setback := setbackOf(view, job)
	return setback != nil && view.Jobs().BacksOff(setback, view.Position().Term, clockOf(view))
}

// setbackOf returns the failure of this very job, or nil.
func setbackOf(view *state.View, job *logpb.Job) *logpb.Setback {
	for setback := range view.Jobs().Setbacks(clockOf(view)) {
		if bytes.Equal(setback.Job.Id, job.Id) {
			return setback
		}
	}
	return nil
}

// shortestLease is what any claim gets, since a new compactor may not be a member yet.
const shortestLease = 30 * time.Second

// isForfeit reports whether a claim ends before its lease, since its compactor has been dropped from the members, or since a
// delete waits for it beyond the usual lease. If the compactor goes on, the seals fence it as they would at the lease's end.
func isForfeit(view *state.View, claim *logpb.Job) bool {
	held := jobs.LeaseOf(claim) - time.Duration(claim.LeaseEnd-view.Clock().Now)
	waits := func(erasure *logpb.Erasure) bool { return view.Jobs().WaitsForClaim(erasure, claim) }
	return hasLostItsCompactor(view, claim) && held >= shortestLease || held >= jobs.Lease && slices.ContainsFunc(view.Jobs().FinalErasures(), waits)
}

// hasLostItsCompactor reports whether a job is the claim of a process that is not among the members.
func hasLostItsCompactor(view *state.View, job *logpb.Job) bool {
	_, present := view.Roster().Member(job.Member)
	return job.Member != 0 && !present
}
