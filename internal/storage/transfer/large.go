package transfer

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// A store may take a body at once, and then be silent for as long as its disk needs. Nothing tells that from a lost request,
// and each copy makes the others slower. So the copies of a job's large uploads are paid for by those that are answered.
const (
	largeUpload = 128 << 10
	// An upload that needed no copy earns largeTrickle of one, and a copy that has helped earns repeatReward, up to largeReserve.
	largeTrickle, largeReserve = 0.125, 8
	// With nothing earned, there is a copy in each largeGap, so that uploads go on soon after a silent store has returned.
	// A store that has answered other requests all along, with no lull, is more likely slow, and gets one in each slowGap.
	largeGap, slowGap, lull = 5 * time.Second, 15 * time.Second, 2 * time.Second
)

// largeCopies is a node's account of them.
type largeCopies struct {
	earned float64
	// unearned is when the last was sent that had not been earned.
	unearned time.Time
	// answered is when any request last was, and lullEnded when that last followed a lull.
	answered, lullEnded time.Time
}

// hear takes the answer to a request of any kind.
func (l *largeCopies) hear(now time.Time) {
	if now.Sub(l.answered) >= lull {
		l.lullEnded = now
	}
	l.answered = now
}

func (l *largeCopies) gap(now time.Time) time.Duration {
	if now.Sub(l.answered) >= lull || l.lullEnded.After(l.unearned) {
		return largeGap
	}
	return slowGap
}

// pay reports whether a copy may be sent.
func (l *largeCopies) pay(now time.Time) bool {
	switch {
	case l.earned >= 1:
		l.earned--
	case now.Sub(l.unearned) >= l.gap(now):
		l.unearned = now
	default:
		return false
	}
	return true
}

func (l *largeCopies) earn(o outcome) {
	if o.helped {
		l.earned = min(l.earned+repeatReward, largeReserve)
	} else if o.won {
		l.earned = min(l.earned+largeTrickle, largeReserve)
	}
}

func (c *call) isLargeOutput() bool {
	return c.class == Maintenance && c.request.Op == bucket.Create && len(c.request.Body) > largeUpload
}

// mayCopy takes what the copy of a large output costs.
func (c *call) mayCopy() (may bool) {
	if !c.isLargeOutput() || c.attempts.copiesEarly() {
		return true
	}
	c.inspect(func(q *queue, now time.Time) { may = q.largeCopies.pay(now) })
	return may
}
