package epoch

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Instant is one reading of a writer's three clocks.
type Instant struct {
	// Awake stops while the process is paused. Pulses echo it.
	Awake time.Duration
	// Now is monotonic, and stops while the machine is suspended. Wall does not, but it can be set.
	Now, Wall time.Time
}

// IsZero reports whether i stands for no moment.
func (i Instant) IsZero() bool { return i.Now.IsZero() }

// within returns i, or zero if either real clock says that the span has passed since.
func (i Instant) within(span time.Duration, now Instant) Instant {
	if max(now.Now.Sub(i.Now), now.Wall.Sub(i.Wall)) >= span {
		return Instant{}
	}
	return i
}

func later(a, b Instant) Instant {
	if a.IsZero() || b.Now.After(a.Now) {
		return b
	}
	return a
}

// markInterval is the most by which the marks themselves shorten a lease.
const markInterval = timers.Clock / 2

// timeline tells which entries were made after which moments.
//
// To apply an entry says little of that: it may have waited in a socket, or for a disk, since long before. So the writer
// marks the time, and notes where each writer's log ends once that one has echoed a later reading of its clock. An entry
// that a leader has put beyond that end was made after the mark. No two writers' clocks are compared.
type timeline struct {
	// marks are those of the last timers.Standstill, oldest first. The first few, as many as worked, have an entry.
	marks  []mark
	worked int
	// active is the newest mark that has an entry, or else the first of this run. It is zero in a standstill.
	active Instant
	// noticed is set once this run has stored its witness or seen an entry saved. A look at the bucket waits for that.
	noticed bool
	begun   bool
}

type mark struct {
	Instant
	// ends holds, by writer, where its log ended at some later time.
	ends map[uint64]model.Position
	// entry is the index of a saved entry that was made later.
	entry uint64
}

// still reports whether the cluster may have saved nothing for timers.Standstill.
func (t *timeline) still() bool { return t.begun && t.active.IsZero() }

func (t *timeline) expire(now Instant) {
	for len(t.marks) > 0 && t.marks[0].within(timers.Standstill, now).IsZero() {
		t.marks, t.worked = t.marks[1:], max(0, t.worked-1)
	}
	t.active = t.active.within(timers.Standstill, now)
}

// mark notes the present, if a mark is due, with the end of this writer's own log.
func (t *timeline) mark(now Instant, self uint64, end model.Position) {
	if !t.begun {
		t.begun, t.active = true, now
	}
	if n := len(t.marks); n == 0 || t.marks[n-1].within(markInterval, now).IsZero() {
		t.marks = append(t.marks, mark{Instant: now, ends: map[uint64]model.Position{self: end}})
	}
}

func (t *timeline) heard(peer uint64, echo time.Duration, end model.Position) {
	for _, m := range t.marks[t.worked:] {
		if _, known := m.ends[peer]; !known && m.Awake < echo {
			m.ends[peer] = end
		}
	}
}

// saved takes a saved entry and the leader that made it. It returns the newest mark that is only now known to
// precede a saved entry, or zero.
func (t *timeline) saved(entry model.Position, leader uint64) Instant {
	for i := len(t.marks) - 1; i >= t.worked; i-- {
		if end, known := t.marks[i].ends[leader]; known && trust.Newer(entry, end) {
			for ; t.worked <= i; t.worked++ {
				t.marks[t.worked].entry, t.marks[t.worked].ends = entry.Index, nil
			}
			t.active, t.noticed = t.marks[i].Instant, true
			return t.active
		}
	}
	return Instant{}
}

// before returns the newest mark that is known to precede the making of the entry at an index, or zero.
func (t *timeline) before(index uint64) Instant {
	return newest(t.marks[:t.worked], func(m mark) bool { return m.entry <= index })
}

// at returns the newest mark that precedes a reading of the awake clock, or zero.
func (t *timeline) at(awake time.Duration) Instant {
	return newest(t.marks, func(m mark) bool { return m.Awake < awake })
}

func newest(marks []mark, match func(mark) bool) Instant {
	for _, m := range slices.Backward(marks) {
		if match(m) {
			return m.Instant
		}
	}
	return Instant{}
}
