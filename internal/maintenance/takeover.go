package maintenance

import (
	"bytes"
	"context"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// takeOver returns once this term may go into the head: the store is fit, the head has been
// checked, and every key that an earlier leader's open job reserved is sealed. If the swap could
// pass a slow seal, an old term's upload could land with the new term already in the head.
//
// It costs one round trip, since the keys are sealed while the head is read. A seal need not wait
// for the head: once an entry of this term is committed, an old job cannot land, and none can open.
func (l *leader) takeOver(ctx context.Context) error {
	if err := l.runner.awaitProbe(ctx, l.progress); err != nil {
		return err
	}
	sealing := l.Runtime.NewGroup()
	for _, job := range l.Replica.View().Jobs().Open() {
		if job.Kind == jobs.Compaction || job.Term > l.term.Term() {
			continue // a claim belongs to no term, and a successor's job is not this leader's to end
		}
		l.own(job.Id)
		sealing.Go(func() {
			if l.awaitSeals(ctx, job) == nil {
				l.tasks.Go(func() {
					defer l.disown(job.Id)
					l.close(ctx, job, nil) // What it uploaded is left to the sweep: the object fences a second attempt.
				})
			}
		})
	}
	if err := l.fence.inspect(ctx); err != nil {
		l.stop(err)
	}
	sealing.Wait()
	return context.Cause(ctx)
}

// awaitSeals fails only when ctx ends. All maintenance waits for it, so only the record of its
// failures backs off, and not its attempts.
func (l *leader) awaitSeals(ctx context.Context, job *logpb.Job) error {
	step := l.progress.begin(nil, "the sealing of an earlier term's job", 0)
	defer step.end()
	for failures := 0; ; failures++ {
		_, err := l.sealOutputs(ctx, job)
		if err == nil {
			return nil
		}
		if step.fail(err); !sealBacksOff(l.Replica.View(), job) {
			l.setBack(ctx, job, err)
		}
		if err := l.Runtime.Sleep(ctx, retryPause(failures)); err != nil {
			return err
		}
	}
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
		if job.LeaseEnd <= view.Clock().Now {
			l.settle(ctx, l.tasks, view, job)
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
