package machine

import (
	"context"
	"errors"
	"sync/atomic"
)

// Each calls do for all items at once, and joins the errors.
func Each[T any](runtime Runtime, items []T, do func(int, T) error) error {
	errs := make([]error, len(items))
	group := runtime.NewGroup()
	for i, item := range items {
		group.Go(func() { errs[i] = do(i, item) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// EachAtMost calls do for every item, so many at once. It begins no more calls after the first error, which it returns.
func EachAtMost[T any](runtime Runtime, items []T, width int, do func(int, T) error) error {
	var next atomic.Int64
	var failure atomic.Pointer[error]
	group := runtime.NewGroup()
	for range min(width, len(items)) {
		group.Go(func() {
			for i := int(next.Add(1) - 1); i < len(items) && failure.Load() == nil; i = int(next.Add(1) - 1) {
				if err := do(i, items[i]); err != nil {
					failure.CompareAndSwap(nil, &err)
				}
			}
		})
	}
	group.Wait()
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

// All runs some tasks at once, and waits for them. The first that fails ends the context of the others, and gives the error.
func All(ctx context.Context, runtime Runtime, tasks []func(context.Context) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	group := runtime.NewGroup()
	for _, task := range tasks {
		group.Go(func() {
			if err := task(ctx); err != nil {
				fail(err)
			}
		})
	}
	group.Wait()
	return context.Cause(ctx)
}
