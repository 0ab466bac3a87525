package ingest

import (
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// flushBytes of line protocol are flushed without waiting out the pause. So is this fraction of the memory for
	// writes, of which the text then holds about a quarter. A small writer's rate would otherwise fall as its pauses grow.
	flushBytes, flushFraction = 16 << 20, 20
	// Writes share a flush only up to flushTables.
	flushTables = 1000
	// A store that throttles lengthens a pause up to throttledPause, so that the next flush finds the queue empty.
	throttledPause = 2 * time.Second
	// startUp is how long a flush is expected at the uploader. It first reserves its place, which may fail.
	startUp = time.Second
	// A write is refused if its tables would keep the oldest write of its flush waiting for over longestWait, which
	// leaves time for the commit before Telegraf gives up. One that has under shortWait of other work ahead never is.
	longestWait, shortWait = 3 * time.Second, 500 * time.Millisecond
)

var errBucketBusy = model.Refuse(model.Overloaded, "this writer has more files to upload than the bucket takes in time: send fewer tables in a batch, or batches less often")

// flushQueue groups the writes that arrive close together. Flushes may overlap and land in any
// order: none of their writes has been answered, so no client can tell which came first.
type flushQueue struct {
	flush    func([]write)
	uploader *uploader
	memory   model.Memory

	mu      sync.Mutex
	pausing bool
	writes  []write
	bytes   int
	tables  map[string]bool
	pace    pace
	// oldest is when the first of the writes came. The last flush began at started, with so many tables.
	oldest, started time.Time
	startedTables   int
	// flushesBefore is how many had reached the uploader by then.
	flushesBefore int64
}

func newFlushQueue(f *flusher) *flushQueue {
	return &flushQueue{flush: f.flush, uploader: &f.uploader, memory: f.catalog.Resources().Memory(model.IngestMemory), tables: map[string]bool{}}
}

// add gives a write to the next flush, or refuses it at once if the bucket could not take it in time.
func (q *flushQueue) add(w write) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	now, added := time.Now(), 0
	for table := range w.tables {
		if !q.tables[table] {
			added++
		}
	}
	if len(q.writes) == 0 {
		q.oldest = now
	}
	if !q.fits(now, added) {
		return errBucketBusy
	}
	if len(q.tables)+added > flushTables {
		q.start()
		q.oldest = now
	}
	q.writes, q.bytes = append(q.writes, w), q.bytes+w.bytes
	q.pace.arrive(now, w.bytes-requestBytes)
	for table := range w.tables {
		q.tables[table] = true
	}
	if !q.pausing {
		q.startAndPause()
	} else if int64(q.bytes) >= min(flushBytes, q.memory.Size()/flushFraction) {
		q.start()
	}
	return nil
}

// fits reports whether the next flush may have more tables. Each costs a file, and further points in one cost nothing.
// The room cannot do this: it counts bytes, and learns only from a flush that is late.
func (q *flushQueue) fits(now time.Time, added int) bool {
	if added == 0 {
		return true
	}
	// Flushes share the node's queue, so the files that have yet to enter it hold a write up by no more than it has itself.
	unsent := int(q.uploader.unsent.Load())
	if now.Sub(q.started) < startUp && q.uploader.flushes.Load() == q.flushesBefore {
		unsent = max(unsent, q.startedTables)
	}
	ahead := len(q.tables) + min(unsent, added)
	before, _ := q.uploader.objects.UploadWait(ahead)
	after, _ := q.uploader.objects.UploadWait(ahead + added)
	if len(q.tables) == 0 && before <= throttledPause { // It would have to wait out the pause anyway.
		return true
	}
	return before <= shortWait || now.Sub(q.oldest)+after <= longestWait
}

// startAndPause needs the lock.
func (q *flushQueue) startAndPause() {
	if q.pausing = len(q.writes) > 0; !q.pausing {
		return
	}
	pause := q.pace.flush(time.Now(), len(q.tables))
	if wait, throttled := q.uploader.objects.UploadWait(len(q.tables)); throttled {
		pause = max(pause, min(wait, throttledPause))
	}
	tasks.After(pause, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.startAndPause()
	})
	q.start()
}

// start needs the lock.
func (q *flushQueue) start() {
	q.flushesBefore = q.uploader.flushes.Load()
	writes := q.writes
	tasks.Go(func() { q.flush(writes) })
	q.writes, q.bytes, q.started, q.startedTables = nil, 0, time.Now(), len(q.tables)
	clear(q.tables)
}
