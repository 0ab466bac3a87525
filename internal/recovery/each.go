package recovery

import (
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// each calls do for every item, so many at once. It begins no more calls after the first error, which it returns.
func each[T any](runtime machine.Runtime, items []T, width int, do func(int, T) error) error {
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
