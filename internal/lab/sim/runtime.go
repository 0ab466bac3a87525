package sim

import (
	"cmp"
	"context"
	"errors"
	"time"
	"unsafe"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// A process is the machine.Runtime of its node.

// Now has both readings, as time.Now does. The monotonic one has missed the machine's suspensions.
func (p *process) Now() time.Time {
	now := clockBase.Add(p.Wall().Sub(clockBase.Round(0)))
	(*timeLayout)(unsafe.Pointer(&now)).monotonic = p.origin + p.c.now - p.suspended //nolint:gosec // Package time has no other way to set it.
	return now
}

// clockBase is any time that has a monotonic reading, and timeLayout is how such a time begins.
var clockBase = time.Now()

type timeLayout struct {
	_         uint64
	monotonic time.Duration
}

func (p *process) Wall() time.Time            { return p.c.trueTime().Add(p.node.Skew) }
func (p *process) Read(b []byte) (int, error) { return p.c.Read(b) }

func (p *process) Sleep(ctx context.Context, d time.Duration) error {
	t, end := p.c.running, p.c.now+d
	if d > 0 {
		p.after(d, t.wake)
	}
	for p.c.now < end && ctx.Err() == nil {
		p.c.park(ctx, nil)
	}
	return ctx.Err()
}

// busy lets time pass in a call that nothing interrupts.
func (p *process) busy(d time.Duration) { _ = p.Sleep(context.Background(), d) }

func (p *process) Await(ctx context.Context, closed <-chan struct{}) error {
	for !isClosed(closed) {
		if err := ctx.Err(); err != nil {
			return err
		}
		p.c.park(ctx, closed)
	}
	return nil
}

func (p *process) WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	p.after(d, func() { cancel(context.DeadlineExceeded) })
	return timeout{ctx}, func() { cancel(nil) }
}

type timeout struct{ context.Context }

func (t timeout) Err() error {
	err := t.Context.Err()
	if err != nil && errors.Is(context.Cause(t.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

func (p *process) NewGroup() machine.Group { return &group{p: p} }

type group struct {
	p       *process
	running int
	waiters waiters
}

func (g *group) Go(body func()) {
	g.running++
	g.p.spawn(func() {
		body()
		if g.running--; g.running == 0 {
			g.waiters.wakeAll()
		}
	})
}

func (g *group) Wait() { g.p.c.wait(&g.waiters, func() bool { return g.running == 0 }) }

func (p *process) NewSemaphore(permits int) machine.Semaphore {
	return &semaphore{c: p.c, permits: permits}
}

type semaphore struct {
	c              *Cluster
	permits, taken int
	waiters        waiters
}

func (s *semaphore) Acquire(ctx context.Context) error {
	err := s.c.await(ctx, &s.waiters, nil, func() bool { return s.taken < s.permits })
	if err == nil {
		s.taken++
	}
	return err
}

func (s *semaphore) Release() {
	s.taken = max(0, s.taken-1)
	s.waiters.wakeAll()
}

func (p *process) NewSignal() machine.Signal { return &signal{p: p} }

type signal struct {
	p       *process
	raised  bool
	waiters waiters
	// alarm is when an event will wake the waiters, if that is still to come. A loop waits many times
	// for one tick, and needs only one event for it.
	alarm time.Duration
}

func (s *signal) Raise() {
	s.raised = true
	s.waiters.wakeAll()
}

func (s *signal) take() bool {
	raised := s.raised
	s.raised = false
	return raised
}

func (s *signal) Wait(ctx context.Context) error { return s.p.c.await(ctx, &s.waiters, nil, s.take) }

func (s *signal) WaitWhile(ctx, alive context.Context) (err error) {
	gaveUp := s.p.c.await(ctx, &s.waiters, alive.Done(), func() bool {
		if s.take() {
			return true
		}
		err = alive.Err()
		return err != nil
	})
	return cmp.Or(gaveUp, err)
}

func (s *signal) WaitUntil(ctx context.Context, deadline time.Time) error {
	c, end := s.p.c, s.p.c.now+deadline.Sub(s.p.Now())
	return c.await(ctx, &s.waiters, nil, func() bool {
		if s.take() || c.now >= end {
			return true
		}
		if s.alarm <= c.now || s.alarm > end {
			s.alarm = end
			s.p.after(end-c.now, s.waiters.wakeAll)
		}
		return false
	})
}

// timeSlices is about how long a loop waits for a core that executor calls keep busy.
const timeSlices = 50 * time.Millisecond

// awaitCore returns how long the loop next waits for that core.
func (p *process) awaitCore() time.Duration {
	if p.node.Slices > 0 {
		return p.c.between(time.Millisecond, p.node.Slices)
	}
	return p.c.around(timeSlices)
}

// compute is an executor call's use of the core, if the machine has only one.
func (p *process) compute(ctx context.Context) {
	if p.node.Computing > 0 {
		p.chargeCPU()
		p.computing++
		_ = p.Sleep(ctx, p.c.around(p.node.Computing)) // The call's next read sees ctx end.
		p.chargeCPU()
		p.computing--
	}
}

// chargeCPU must be called before the process begins or ceases to compute. It returns its processor time.
func (p *process) chargeCPU() time.Duration {
	if p.computing > 0 && !p.paused {
		p.cpu += time.Duration(float64(p.c.now-p.charged) * (1 - p.node.Crowding))
	}
	p.charged = p.c.now
	return p.cpu
}
