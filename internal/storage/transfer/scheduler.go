// Package transfer is a node's one way to the bucket. It owns the queue of requests, the copies of those that seem
// lost, the repeats of those that fail, and the one budget that pays for both. Package bucket below it sends each
// request once, and no caller above it queues or repeats one.
//
// A caller holds a Store, which is a bucket.Store bound to a Class of work. Each of its calls takes a ticket for every
// request that it sends (call.go). The decisions do no I/O:
//
//   - queue.go shares the connections among the classes, and within a class among the tables.
//   - limiter.go spaces the requests when the store refuses some as too many.
//   - window.go holds maintenance back when the store queues requests instead.
//   - budget.go bounds the repeats.
//   - attempts.go says when one call wants another request, by the policy in class.go.
//
// The package starts no task that outlives its call, and waits only in a machine.Runtime, so the simulator runs it.
package transfer

import (
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// maxSlots bounds the requests under way however many files the process may open.
const maxSlots = 4096

// scheduler is the queue of one node, under a lock.
type scheduler struct {
	runtime machine.Runtime
	client  bucket.Client
	metrics *metrics
	gauges  [classes][kinds]gauge

	mu    sync.Mutex
	queue *queue
	calls uint64
}

// New returns the Control class of a new queue in front of a store. Other classes keep about so many connections busy
// at most. A node has one queue, and derives all of its Stores from this one.
func New(runtime machine.Runtime, store bucket.Store, connections int) Store {
	s := &scheduler{runtime: runtime, client: bucket.ClientOf(store), metrics: newMetrics(), queue: newQueue(min(connections, maxSlots))}
	return view{scheduler: s}.store()
}

// AtOnce returns how many requests a class may have under way while it is alone on so many connections.
func AtOnce(connections int) int { return newQueue(min(connections, maxSlots)).share(new(lane)) }

// update changes the queue, and then wakes the calls that may go on.
func (s *scheduler) update(change func(q *queue, now time.Time)) {
	now := s.runtime.Now()
	s.mu.Lock()
	s.queue.budget.advance(now)
	change(s.queue, now)
	changed := s.queue.dispatch(now)
	s.mu.Unlock()
	for _, t := range changed {
		t.wake()
	}
}

// inspect reads the queue.
func (s *scheduler) inspect(read func(q *queue, now time.Time)) {
	now := s.runtime.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	read(s.queue, now)
}
