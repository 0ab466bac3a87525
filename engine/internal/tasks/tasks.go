// Package tasks starts every goroutine of the engine. A panic on any other would end the process, and since all
// writers do the same work, one odd file or request would end each of them in turn.
package tasks

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
)

// Call does the work on the caller's goroutine, and returns its panic as an error.
// Work that others wait for must release them in a deferred call.
func Call(work func() error) (err error) {
	defer func() {
		if problem := recover(); problem != nil {
			err = fmt.Errorf("the engine panicked: %v", problem)
		}
	}()
	return work()
}

// Group is an errgroup.Group in which a panic is the task's error. The zero value is ready for use.
type Group struct{ group *errgroup.Group }

// WithContext returns a group, and a context that ends with its first error.
func WithContext(ctx context.Context) (*Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return &Group{group}, ctx
}

func (g *Group) inner() *errgroup.Group {
	if g.group == nil {
		g.group = new(errgroup.Group)
	}
	return g.group
}

// SetLimit makes Go wait while so many tasks are running.
func (g *Group) SetLimit(tasks int) { g.inner().SetLimit(tasks) }

// Go starts a task.
func (g *Group) Go(task func() error) {
	g.inner().Go(func() error { return Call(task) })
}

// Wait returns the first error, once all tasks have ended.
func (g *Group) Wait() error { return g.inner().Wait() }

// Go starts work that reports to nobody, so its panic is logged.
func Go(work func()) { go logPanic(work) }

// After is Go after a delay.
func After(delay time.Duration, work func()) *time.Timer {
	return time.AfterFunc(delay, func() { logPanic(work) })
}

// AfterEnd is Go once a context has ended, unless stop is called first.
func AfterEnd(ctx context.Context, work func()) (stop func() bool) {
	return context.AfterFunc(ctx, func() { logPanic(work) })
}

func logPanic(work func()) {
	err := Call(func() error {
		work()
		return nil
	})
	if err != nil {
		slog.Error("a task of the engine failed", "error", err)
	}
}
