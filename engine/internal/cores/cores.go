// Package cores has the ways in which the engine's tasks use the cores that the node hands out.
package cores

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// Patience bounds a request's wait for a core or for memory. Refusing it then is better than doing the work after
// its client has given up and sent it again.
func Patience(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, limit, ErrBusy)
}

// ErrBusy refuses a request that would wait too long.
var ErrBusy = model.Refuse(model.Overloaded, "this node is too busy to start on the request")

// Turn is one task's use of a core, which it may give up while it waits for something else.
type Turn struct {
	Cores   model.Cores
	release func()
}

// Begin waits for a core, unless the task holds one or ctx ends first.
func (t *Turn) Begin(ctx context.Context) (err error) {
	if t.release == nil {
		t.release, err = t.Cores.Acquire(ctx)
	}
	return err
}

// End gives up the core, if it is held.
func (t *Turn) End() {
	if t.release != nil {
		t.release()
		t.release = nil
	}
}

// Do does the work in one turn.
func Do[T any](ctx context.Context, c model.Cores, work func() (T, error)) (result T, err error) {
	release, err := c.Acquire(ctx)
	if err != nil {
		return result, err
	}
	defer release()
	return work()
}

// Serial lends a Turn to one goroutine after another. So a task whose steps run on several goroutines holds
// one core at most, and each step can give it up.
func Serial(t *Turn) model.Cores { return serial{t, make(chan struct{}, 1)} }

type serial struct {
	turn *Turn
	lent chan struct{}
}

func (serial) Size() int { return 1 }

func (s serial) Backlog() time.Duration { return s.turn.Cores.Backlog() }

func (s serial) Acquire(ctx context.Context) (release func(), err error) {
	select {
	case s.lent <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	release = func() {
		s.turn.End()
		<-s.lent
	}
	if err := s.turn.Begin(ctx); err != nil {
		release()
		return nil, err
	}
	return release, nil
}
