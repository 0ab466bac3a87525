package machine

import (
	"context"
	"sync/atomic"
)

// Race makes the calls at once, and cancels the others when one succeeds. If none does, it returns the
// first call's error.
func Race[T any](ctx context.Context, runtime Runtime, calls ...func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var won atomic.Pointer[T]
	err := Each(runtime, calls, func(i int, call func(context.Context) (T, error)) error {
		value, err := call(ctx)
		if err == nil && won.CompareAndSwap(nil, &value) {
			cancel()
		}
		if i > 0 {
			return nil
		}
		return err
	})
	if value := won.Load(); value != nil {
		return *value, nil
	}
	return *new(T), err
}
