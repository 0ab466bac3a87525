package node

import (
	"context"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// tasks run concurrently under one context, which the first failure ends.
type tasks struct {
	ctx   context.Context
	end   context.CancelFunc
	group machine.Group
	err   atomic.Pointer[error]
}

func newTasks(ctx context.Context, runtime machine.Runtime) *tasks {
	ctx, end := context.WithCancel(ctx)
	return &tasks{ctx: ctx, end: end, group: runtime.NewGroup()}
}

func (t *tasks) start(task func(context.Context) error) {
	t.group.Go(func() {
		if err := task(t.ctx); err != nil {
			t.err.CompareAndSwap(nil, &err)
			t.end()
		}
	})
}

// wait returns the first failure, once every task has returned.
func (t *tasks) wait() error {
	t.group.Wait()
	t.end()
	if err := t.err.Load(); err != nil {
		return *err
	}
	return nil
}
