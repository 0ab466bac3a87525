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
	longestWait, shortWait = 2500 * time.Millisecond, 500 * time.Millisecond
)

var errBucketBusy = model.Refuse(model.Overloaded, "this writer has more files to upload than the bucket takes in time: send fewer tables in a batch, or batches less often")

// flushQueue groups the writes that arrive close together. Flushes may overlap and land in any
// order: none of their writes has been answered, so no client can tell which came first.
type flushQueue struct {
	flush    func([]write)
	uploader *uploader
	room     *room
	memory   model.Memory

	mu      sync.Mutex
	sharing sharing
	// A change has one answer, so the writes that do not wait for the archive are gathered apart.
	synced, unsynced [kinds]gathering
	// The last flush began at started, with so many tables.
	started       time.Time
	startedTables int
	// flushesBefore is how many had reached the uploader by then.
	flushesBefore int64
}

// gathering is the writes of one kind's next flush.
type gathering struct {
	kind    int
	pausing bool
	writes  []write
	bytes   int
	tables  map[string]bool
	// oldest is when the first of the writes came.
	oldest time.Time
}

// lacks counts the tables of a write that would each cost another file.
func (g *gathering) lacks(w write) (tables int) {
	for table := range w.tables {
		if !g.tables[table] {
			tables++
		}
	}
	return tables
}

func newFlushQueue(f *flusher) *flushQueue {
	q := &flushQueue{flush: f.flush, uploader: &f.uploader, room: f.room, memory: f.catalog.Resources().Memory(model.IngestMemory)}
	for kind := range kinds {
		q.synced[kind] = gathering{kind: kind, tables: map[string]bool{}}
		q.unsynced[kind] = gathering{kind: kind, tables: map[string]bool{}}
	}
	return q
}

// save gives a write to a flush, and returns its outcome.
func (q *flushQueue) save(w write) error {
	defer func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.sharing.leave(w)
	}()
	if err := q.add(w); err != nil {
		return err
	}
	return w.wait()
}

// add refuses a write at once if the bucket could not take it in time.
func (q *flushQueue) add(w write) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	g := q.gatheringFor(now, w)
	added := g.lacks(w)
	if len(g.writes) == 0 {
		g.oldest = now
	}
	if !q.fits(g, now, added) {
		return errBucketBusy
	}
	if len(g.tables)+added > flushTables {
		q.start(g)
		g.oldest = now
	}
	g.writes, g.bytes = append(g.writes, w), g.bytes+w.bytes
	for table := range w.tables {
		g.tables[table] = true
	}
	if !g.pausing {
		q.startAndPause(g)
	} else if int64(g.bytes) >= min(flushBytes, q.memory.Size()/flushFraction) {
		q.start(g)
	}
	return nil
}

// gatheringFor enters the write among those of its tables.
func (q *flushQueue) gatheringFor(now time.Time, w write) *gathering {
	byKind, kind := &q.synced, q.sharing.enter(now, w)
	if w.noSync {
		byKind = &q.unsynced
	}
	if kind != flood && byKind[full].lacks(w) == 0 { // Those files are paid for.
		kind = full
	}
	return &byKind[kind]
}

// fits reports whether a flush may have more tables. Each costs a file, and further points in one cost nothing.
// The room cannot do this: it counts bytes, and learns only from a flush that is late.
func (q *flushQueue) fits(g *gathering, now time.Time, added int) bool {
	if added == 0 {
		return true
	}
	// Flushes share the node's queue, so the files that have yet to enter it hold a write up by no more than it has itself.
	unsent := int(q.uploader.unsent.Load())
	if now.Sub(q.started) < startUp && q.uploader.flushes.Load() == q.flushesBefore {
		unsent = max(unsent, q.startedTables)
	}
	ahead := len(g.tables) + min(unsent, added)
	before, _ := q.uploadWait(g, ahead)
	after, _ := q.uploadWait(g, ahead+added)
	if len(g.tables) == 0 && before <= throttledPause { // It would have to wait out the pause anyway.
		return true
	}
	return before <= shortWait || now.Sub(g.oldest)+after <= longestWait
}

// uploadWait estimates how long the last of so many files of a flush would wait in the node's queue.
func (q *flushQueue) uploadWait(g *gathering, files int) (wait time.Duration, throttled bool) {
	if g.kind == flood {
		return q.uploader.objects.UploadWait(q.uploader.lane.queued() + files)
	}
	wait, throttled = q.uploader.objects.UploadWait(files)
	if q.room.isFlooded() {
		ofFloods, _ := q.uploader.objects.UploadWait(0)
		wait = min(wait, 2*(wait-ofFloods)) // A flood has only every second turn.
	}
	return wait, throttled
}

// startAndPause needs the lock.
func (q *flushQueue) startAndPause(g *gathering) {
	if g.pausing = len(g.writes) > 0; !g.pausing {
		return
	}
	pause := paces[g.kind].after(len(g.tables))
	if wait, throttled := q.uploadWait(g, len(g.tables)); throttled {
		pause = max(pause, min(wait, throttledPause))
	}
	tasks.After(pause, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.startAndPause(g)
	})
	q.start(g)
}

// start needs the lock.
func (q *flushQueue) start(g *gathering) {
	q.flushesBefore = q.uploader.flushes.Load()
	writes := g.writes
	tasks.Go(func() { q.flush(writes) })
	g.writes, g.bytes, q.started, q.startedTables = nil, 0, time.Now(), len(g.tables)
	clear(g.tables)
}
