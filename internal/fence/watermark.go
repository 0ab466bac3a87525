package fence

import (
	"context"
	"slices"
	"sync"
)

// watermark is an index that only rises, and ends the waits for it. The zero value is ready for use.
type watermark struct {
	mu      sync.Mutex
	index   uint64
	waiters []*markWaiter
}

type markWaiter struct {
	index  uint64
	cancel context.CancelFunc
}

func (m *watermark) reached(index uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.index >= index
}

func (m *watermark) raise(index uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.index = max(m.index, index)
	for _, w := range m.waiters {
		if w.index <= m.index {
			w.cancel()
		}
	}
}

// until returns a context that ends when the mark is next raised to the index or beyond. The caller must call stop.
func (m *watermark) until(ctx context.Context, index uint64) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	w := &markWaiter{index, cancel}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiters = append(m.waiters, w)
	return ctx, func() {
		cancel()
		m.mu.Lock()
		defer m.mu.Unlock()
		m.waiters = slices.DeleteFunc(m.waiters, func(other *markWaiter) bool { return other == w })
	}
}
