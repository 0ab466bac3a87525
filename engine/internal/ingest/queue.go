package ingest

import (
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// flushBytes of line protocol are flushed without waiting out the pause.
const flushBytes = 16 << 20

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

// add gives a write to the next flush.
func (q *flushQueue) add(w write) {
	q.mu.Lock()
	defer q.mu.Unlock()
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
