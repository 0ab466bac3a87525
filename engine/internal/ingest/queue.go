package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// flushBytes of line protocol are flushed without waiting out the pause.
const flushBytes = 16 << 20

// write is one request's points.
type write struct {
	tables map[string]*points.Pile
	origin origin
	bytes  int
	// arrived is by the cluster's clock.
	arrived time.Time
	client  context.Context
	// recheck is set if another node has passed the request on. It asks that whether the client is there.
	recheck func(context.Context) error
	// unmarked is set once the bucket may hold its points in an object that is not marked as refused.
	unmarked bool
	done     chan error
}

func (w write) abandoned() bool { return w.client.Err() != nil }

func byArrival(a, b write) int { return a.arrived.Compare(b.arrived) }

// flushQueue groups the writes that arrive close together. Flushes may overlap and land in any
// order: none of their writes has been answered, so no client can tell which came first.
type flushQueue struct {
	flush func([]write)

	mu      sync.Mutex
	pausing bool
	writes  []write
	bytes   int
	tables  map[string]bool
	pace    pace
}

func newFlushQueue(flush func([]write)) *flushQueue {
	return &flushQueue{flush: flush, tables: map[string]bool{}}
}

// save returns the outcome of the flush that takes the write. It waits for that even after the
// client has left, because the points take memory until then.
func (q *flushQueue) save(w write) error {
	w.done = make(chan error, 1)
	var errands chan func()
	if w.recheck != nil {
		errands = make(chan func())
		w.recheck = onHandler(errands, w.recheck)
	}
	q.mu.Lock()
	q.writes, q.bytes = append(q.writes, w), q.bytes+w.bytes
	q.pace.arrive(time.Now(), w.bytes)
	for table := range w.tables {
		q.tables[table] = true
	}
	if !q.pausing {
		q.startAndPause()
	} else if q.bytes >= flushBytes || len(q.tables) >= points.MaxTables {
		q.start()
	}
	q.mu.Unlock()
	for {
		select {
		case errand := <-errands:
			errand()
		case err := <-w.done:
			return err
		}
	}
}

// startAndPause needs the lock.
func (q *flushQueue) startAndPause() {
	if q.pausing = len(q.writes) > 0; !q.pausing {
		return
	}
	time.AfterFunc(q.pace.flush(time.Now(), len(q.tables)), func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.startAndPause()
	})
	q.start()
}

// start needs the lock.
func (q *flushQueue) start() {
	go q.flush(q.writes)
	q.writes, q.bytes = nil, 0
	clear(q.tables)
}
