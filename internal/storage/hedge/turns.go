package hedge

import (
	"sync"
	"time"
)

const (
	// turnPoll is how often a copy that waits asks for its turn.
	turnPoll = 20 * time.Millisecond
	// spareLife keeps the spare turns for the copies that were waiting when they were earned.
	spareLife = 5 * turnPoll
	// pauseDoublings bounds the pause between two turns.
	pauseDoublings = 3
)

// turns paces the copies of all requests in one direction as if they were those of one. The requests share a
// link, and when it is full all are slow at once, so a copy of each would only make each slower.
type turns struct {
	pause time.Duration

	mu       sync.Mutex
	underWay int
	last     time.Time
	// spare is how many may go at once. A copy that succeeds has overtaken its
	// original, which a full link does not explain, so it lets two more go.
	spare  int
	earned time.Time
}

// take gives a turn if no copy is under way, or after a pause that doubles with each that is. The caller must end it.
func (t *turns) take(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	spare := t.spareAt(now)
	if spare == 0 && t.underWay > 0 && now.Sub(t.last) < t.pause<<min(t.underWay, pauseDoublings) {
		return false
	}
	t.spare, t.underWay, t.last = max(spare-1, 0), t.underWay+1, now
	return true
}

func (t *turns) end(now time.Time, succeeded bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.underWay--
	if succeeded {
		t.spare, t.earned = t.spareAt(now)+2, now
	}
}

func (t *turns) spareAt(now time.Time) int {
	if now.Sub(t.earned) > spareLife {
		return 0
	}
	return t.spare
}
