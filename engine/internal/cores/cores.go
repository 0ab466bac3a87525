// Package cores limits how much of the machine the engine keeps busy.
package cores

import (
	"context"
	"runtime"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// Pool limits one kind of work to a share of the machine, so that consensus always finds a core.
type Pool chan struct{}

// Quarter is for work that keeps its core until it is done.
func Quarter() Pool { return make(Pool, max(2, runtime.GOMAXPROCS(0)/4)) }

// Half is for work that gives up its core every few milliseconds.
func Half() Pool { return make(Pool, max(2, runtime.GOMAXPROCS(0)/2)) }

// Patience bounds a request's wait for a core. Refusing it then is better than doing the work after
// its client has given up and sent it again.
func Patience(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, limit, errNoCore)
}

var errNoCore = model.Refuse(model.Overloaded, "this node is too busy to start on the request")

// Turn is one task's use of a core, which it may give up while it waits for something else.
type Turn struct {
	Cores Pool
	Held  bool
}

// Begin waits for a core, unless ctx ends first.
func (t *Turn) Begin(ctx context.Context) error {
	select {
	case t.Cores <- struct{}{}:
		t.Held = true
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// End gives up the core, if it is held.
func (t *Turn) End() {
	if t.Held {
		t.Held = false
		<-t.Cores
	}
}

// Do does the work in one turn.
func Do[T any](ctx context.Context, c Pool, work func() (T, error)) (result T, err error) {
	t := Turn{Cores: c}
	if err := t.Begin(ctx); err != nil {
		return result, err
	}
	defer t.End()
	return work()
}
