package hedge

import (
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
)

const (
	// freeCopies bounds the copies of one read that take no turn, since the store may hang for all.
	freeCopies = 3
	// idleAfter is longer than the time between two looks at a read that is moving.
	idleAfter = stillAfter * 3 / 2
)

// downlink tells reads that are lost from reads that wait behind each other. A full link brings bytes all the time,
// and answers nothing quickly. The nil one knows nothing.
type downlink struct {
	mu sync.Mutex
	// lastByte is when bytes were last seen to arrive, and lastQuick when the last quick read began.
	lastByte, lastQuick time.Time
}

func (d *downlink) carried(now time.Time) { d.answered(time.Time{}, now) }

func (d *downlink) answered(began, now time.Time) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lastByte = now; now.Sub(began) < timers.Hedge {
		d.lastQuick = began
	}
}

// hasRoom reports whether the link cannot be what holds up a read. The quick reads that began with it show nothing:
// they may have come first in the queue.
func (d *downlink) hasRoom(began, now time.Time) bool {
	if d == nil {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	idle := min(now.Sub(d.lastByte), now.Sub(began)) >= idleAfter
	return idle || d.lastQuick.Sub(began) >= timers.Hedge && now.Sub(d.lastQuick) < stillAfter
}
