package hedge

import (
	"maps"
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

// turns paces the copies of all requests in one direction. The requests share a link, and when it is full all are
// slow at once, so a copy of each would only make each slower. Each folder has a lane, and only a copy that finds
// its lane empty competes with other folders. So a folder whose requests hang holds one of the shared turns.
type turns struct {
	pause time.Duration

	mu      sync.Mutex
	shared  lane
	folders map[string]*lane
}

// take returns what ends the turn, or nil if there is none yet.
func (t *turns) take(now time.Time, folder string) (end func(now time.Time, succeeded bool)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.folders[folder]
	if own == nil {
		own = new(lane)
	}
	first := own.underWay == 0
	if first && !t.shared.take(now, t.pause) || !own.take(now, t.pause) {
		return nil
	}
	t.folders[folder] = own
	return func(now time.Time, succeeded bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if own.end(now, succeeded); first {
			t.shared.end(now, succeeded)
		}
		maps.DeleteFunc(t.folders, func(_ string, l *lane) bool { return l.underWay == 0 && l.spareAt(now) == 0 })
	}
}

// lane paces copies as if they were those of one request.
type lane struct {
	underWay int
	last     time.Time
	// spare is how many may go at once. A copy that succeeds has overtaken its
	// original, which a full link does not explain, so it lets two more go.
	spare  int
	earned time.Time
}

// take gives a turn if no copy is under way, or after a pause that doubles with each that is. The caller must end it.
func (l *lane) take(now time.Time, pause time.Duration) bool {
	spare := l.spareAt(now)
	if spare == 0 && l.underWay > 0 && now.Sub(l.last) < pause<<min(l.underWay, pauseDoublings) {
		return false
	}
	l.spare, l.underWay, l.last = max(spare-1, 0), l.underWay+1, now
	return true
}

func (l *lane) end(now time.Time, succeeded bool) {
	l.underWay--
	if succeeded {
		l.spare, l.earned = l.spareAt(now)+2, now
	}
}

func (l *lane) spareAt(now time.Time) int {
	if now.Sub(l.earned) > spareLife {
		return 0
	}
	return l.spare
}
