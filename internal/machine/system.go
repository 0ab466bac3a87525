package machine

import (
	"context"
	"crypto/rand"
	"sync"
	"time"
)

// System is the Runtime of a real process.
func System() Runtime { return system{} }

// Sleep reports whether all of d passed, on the real clock, before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

type system struct{}

func (system) Now() time.Time             { return time.Now() }
func (system) Wall() time.Time            { return time.Now() }
func (system) Read(p []byte) (int, error) { return rand.Read(p) }
func (system) NewGroup() Group            { return new(sync.WaitGroup) }

func (system) Sleep(ctx context.Context, d time.Duration) error {
	Sleep(ctx, d)
	return ctx.Err()
}

func (system) Await(ctx context.Context, closed <-chan struct{}) error { return receive(ctx, closed) }

func receive(ctx context.Context, from <-chan struct{}) error {
	select {
	case <-from:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (system) WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, d)
}

func (system) NewSemaphore(permits int) Semaphore { return make(taken, permits) }

// taken holds one item for each permit that is in use.
type taken chan struct{}

func (t taken) Acquire(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t taken) Release() {
	select {
	case <-t:
	default:
	}
}

func (system) NewSignal() Signal { return &signal{raised: make(chan struct{}, 1)} }

type signal struct {
	raised chan struct{}
	// The timer is set again only for a new deadline, since a loop waits for one tick many times.
	timer    *time.Timer
	deadline time.Time
}

func (s *signal) Raise() {
	select {
	case s.raised <- struct{}{}:
	default:
	}
}

func (s *signal) Wait(ctx context.Context) error { return receive(ctx, s.raised) }

func (s *signal) WaitWhile(ctx, alive context.Context) error {
	select {
	case <-s.raised:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-alive.Done():
		return alive.Err()
	}
}

func (s *signal) WaitUntil(ctx context.Context, deadline time.Time) error {
	if s.timer == nil {
		s.timer = time.NewTimer(time.Until(deadline))
	} else if s.deadline.IsZero() || !deadline.Equal(s.deadline) {
		s.timer.Reset(time.Until(deadline))
	}
	s.deadline = deadline
	select {
	case <-s.raised:
	case <-s.timer.C:
		s.deadline = time.Time{}
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}
