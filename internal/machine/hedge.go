package machine

import (
	"context"
	"sync/atomic"
	"time"
)

// Hedge makes a call, and makes it again beside the first at each interval until one of them returns or
// ctx ends. So a request that hangs costs one interval, and a peer that is merely slow is still reached.
// A timeout alone can give only one of the two.
func Hedge[T any](ctx context.Context, runtime Runtime, interval time.Duration, call func(context.Context) (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first atomic.Pointer[result]
	returned := runtime.NewSignal()
	for calls := runtime.NewGroup(); first.Load() == nil; {
		calls.Go(func() {
			value, err := call(ctx)
			first.CompareAndSwap(nil, &result{value, err})
			returned.Raise()
		})
		if err := returned.WaitUntil(ctx, runtime.Now().Add(interval)); err != nil {
			first.CompareAndSwap(nil, &result{err: err})
		}
	}
	return first.Load().value, first.Load().err
}
