package fault

import (
	"slices"
	"sync"
	"time"
)

// Machine records the one fault that no script asks for and none can prevent: the times at which the host
// withheld a core, as a hypervisor or a crowd of programs does. The nodes can be part of that crowd, so
// a time on its record may spoil a run, and must never pass one.
type Machine struct {
	mu    sync.Mutex
	holds []hold
}

// hold is a time in which a thread was due to run on some core, and did not.
type hold struct{ from, to time.Time }

const (
	// nap is how long the thread that watches a core sleeps.
	nap = 5 * time.Millisecond
	// leastHold is past the usual delay of a thread that wakes.
	leastHold = 5 * time.Millisecond
)

// woke takes the times at which a thread began and ended its nap.
func (m *Machine) woke(slept, now time.Time) {
	due := slept.Add(nap)
	if now.Sub(due) < leastHold {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.holds = append(m.holds, hold{due, now})
}

// Withheld returns for how much of the time from one moment to another at least one core was withheld.
func (m *Machine) Withheld(from, to time.Time) (total time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	slices.SortFunc(m.holds, func(a, b hold) int { return a.from.Compare(b.from) })
	for _, h := range m.holds {
		begin := slices.MaxFunc([]time.Time{h.from, from}, time.Time.Compare)
		end := slices.MinFunc([]time.Time{h.to, to}, time.Time.Compare)
		if end.After(begin) {
			total += end.Sub(begin)
			from = end
		}
	}
	return total
}
