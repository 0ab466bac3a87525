package engine

import (
	"context"
	"runtime"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// cores limits one kind of work to a share of the machine, so that consensus always finds a core.
type cores chan struct{}

func quarterOfCores() cores { return make(cores, max(2, runtime.GOMAXPROCS(0)/4)) }

// halfOfCores is for work that gives up its core every few milliseconds.
func halfOfCores() cores { return make(cores, max(2, runtime.GOMAXPROCS(0)/2)) }

// patience bounds a request's wait for a core. Refusing it then is better than doing the work after
// its client has given up and sent it again.
func patience(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, limit, errNoCore)
}

var errNoCore = model.Refuse(model.Overloaded, "this node is too busy to start on the request")

// turn is one task's use of a core, which it may give up while it waits for something else.
type turn struct {
	cores cores
	held  bool
}

// begin waits for a core, unless ctx ends first.
func (t *turn) begin(ctx context.Context) error {
	select {
	case t.cores <- struct{}{}:
		t.held = true
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (t *turn) end() {
	if t.held {
		t.held = false
		<-t.cores
	}
}

// onCore does the work in one turn.
func onCore[T any](ctx context.Context, c cores, work func() (T, error)) (result T, err error) {
	t := turn{cores: c}
	if err := t.begin(ctx); err != nil {
		return result, err
	}
	defer t.end()
	return work()
}
