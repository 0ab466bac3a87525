package machine

import (
	"context"
	"sync"
)

// Queue carries a bounded number of items, in order, from any number of tasks to one.
type Queue[T any] struct {
	// Signal is raised whenever the queue stops being empty. The taker waits on it, and others may
	// raise it to wake the taker for reasons of their own.
	Signal
	room     Signal
	capacity int

	mu sync.Mutex
	// The two slices change places at each Take, so that a steady flow allocates nothing.
	items, taken []T
}

// NewQueue returns an empty queue.
func NewQueue[T any](runtime Runtime, capacity int) *Queue[T] {
	return &Queue[T]{Signal: runtime.NewSignal(), room: runtime.NewSignal(), capacity: capacity}
}

// Offer adds an item, and reports false if the queue is full.
func (q *Queue[T]) Offer(item T) bool {
	q.mu.Lock()
	held := len(q.items)
	if held < q.capacity {
		q.items = append(q.items, item)
	}
	q.mu.Unlock()
	if held == 0 {
		q.Raise()
	}
	return held < q.capacity
}

// Put waits for room and adds an item. It returns the context's error if that ends first.
func (q *Queue[T]) Put(ctx context.Context, item T) error {
	if q.Offer(item) {
		return nil
	}
	for {
		if err := q.room.Wait(ctx); err != nil {
			return err
		}
		if q.Offer(item) {
			q.room.Raise() // One Take makes room for many, and wakes only the first.
			return nil
		}
	}
}

// Take removes all items without waiting. The slice is valid until the next call.
func (q *Queue[T]) Take() []T {
	clear(q.taken)
	q.mu.Lock()
	q.items, q.taken = q.taken[:0], q.items
	q.mu.Unlock()
	if len(q.taken) == q.capacity {
		q.room.Raise()
	}
	return q.taken
}
