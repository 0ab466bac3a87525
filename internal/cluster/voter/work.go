package voter

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/model"
)

// markInterval is the most by which the marks themselves make a standstill seem longer than it is.
const markInterval = timers.Clock

// work tells how long the cluster may have saved nothing.
//
// To apply an entry says little of that: it may have waited in a socket, or for a disk, since long before. So this writer
// marks the time, and notes where each writer's log ends once that one has echoed a later reading of its clock. An entry
// that a leader has put beyond that end was made after the mark. No two writers' clocks are compared.
type work struct {
	// last is the newest mark after which an entry is known to have been saved, or else the first of this run.
	last mark
	// marks are the later ones, oldest first.
	marks []mark
	// seen is set once this run has seen work. Until then last is only its start, and the standstill may be older.
	seen bool
}

type mark struct {
	awake time.Duration
	// now is monotonic, and stops while a machine is suspended. wall does not.
	now, wall time.Time
	// ends holds, by writer, where its log ended at some later time.
	ends map[uint64]model.Position
}

// expired reports whether timers.Standstill has passed between two marks, by either clock.
func (m mark) expired(by mark) bool {
	return max(by.now.Sub(m.now), by.wall.Sub(m.wall)) >= timers.Standstill
}

// tick takes the present, and the end of this writer's own log. It reports whether the cluster may have stood still for timers.Standstill.
func (w *work) tick(present mark, self uint64, end model.Position) (still bool) {
	if w.last.now.IsZero() {
		w.last = present
	}
	w.marks = slices.DeleteFunc(w.marks, func(m mark) bool { return m.expired(present) })
	if n := len(w.marks); n == 0 || present.now.Sub(w.marks[n-1].now) >= markInterval {
		present.ends = map[uint64]model.Position{self: end}
		w.marks = append(w.marks, present)
	}
	return w.last.expired(present)
}

// heard takes the end of a peer's log, from a pulse that echoes a reading of the awake clock.
func (w *work) heard(peer uint64, echo time.Duration, end model.Position) {
	for _, m := range w.marks {
		if _, known := m.ends[peer]; !known && m.awake < echo {
			m.ends[peer] = end
		}
	}
}

// saved takes a saved entry and the leader that made it, and reports whether that shows work after a later mark.
func (w *work) saved(entry model.Position, leader uint64) bool {
	for i, m := range slices.Backward(w.marks) {
		if end, known := m.ends[leader]; known && trust.Newer(entry, end) {
			w.last, w.marks, w.seen = m, slices.Delete(w.marks, 0, i+1), true
			return true
		}
	}
	return false
}
