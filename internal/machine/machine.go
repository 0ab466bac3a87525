// Package machine is the seam through which a node reaches time, concurrency and randomness.
//
// Code that is written against a Runtime blocks only in the Runtime or in another seam: it has no
// go statement, channel operation or timer of its own, and holds no mutex while it waits. The
// simulator can then run it one task at a time, in an order that a seed picks.
package machine

import (
	"context"
	"io"
	"time"
)

// Runtime is time, concurrency and randomness.
type Runtime interface {
	// Now is monotonic, and is only for measuring how long something takes.
	Now() time.Time
	// Wall is what the machine's clock says. It may be wrong, and may jump.
	Wall() time.Time
	// Sleep returns the context's error if it ends first.
	Sleep(ctx context.Context, d time.Duration) error
	// Await waits until the channel is closed, and returns the context's error if that ends first.
	// With a nil channel it waits for the context alone.
	Await(ctx context.Context, closed <-chan struct{}) error
	WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc)
	NewGroup() Group
	// NewSemaphore returns a semaphore with all of its permits free.
	NewSemaphore(permits int) Semaphore
	NewSignal() Signal
	// Reader yields random bytes and never fails.
	io.Reader
}

// Group runs functions concurrently. One that is running may start others.
type Group interface {
	Go(func())
	Wait()
}

// Semaphore hands out a fixed number of permits.
type Semaphore interface {
	Acquire(ctx context.Context) error
	// Release does nothing if every permit is free, so one permit also serves as a signal.
	Release()
}

// Signal wakes a task. It stays raised until one wait takes it, so no wake is lost.
type Signal interface {
	// Raise never blocks.
	Raise()
	// Wait returns the context's error if it ends first.
	Wait(ctx context.Context) error
	// WaitWhile is a Wait that also ends with the second context.
	WaitWhile(ctx, alive context.Context) error
	// WaitUntil is a Wait that also returns nil at the deadline. It has one caller at a time.
	WaitUntil(ctx context.Context, deadline time.Time) error
}
