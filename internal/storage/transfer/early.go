package transfer

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// A write of points waits for its upload, and all maintenance for a takeover's seals. A store answers a few requests far
// later than most, so these get one early copy, as soon as they are slower than usual.
const (
	// A large upload gets none, since it takes its time for its bytes. Nor does a small one of the database's: those are
	// many, and make up most of the bill.
	leastCopied, mostCopied = 8 << 10, 2 << 20

	// An early copy costs one token, and earns earlyReward if it is answered first. So copies go on while a quarter of them
	// win. On a store whose delays are not by chance, only earlyTrickle of the requests get one.
	earlyReserve, earlyReward, earlyTrickle = 12, 4, 0.05

	// askEvery is how often a pressed upload asks whether it lags.
	askEvery = 10 * time.Millisecond
)

// earlyDelay returns when an upload outside Control gets its early copy, or zero if it gets none. That is about every
// second one of an eager Store, and every fourth flush.
func (c *call) earlyDelay() time.Duration {
	gauge := c.gauge
	if gauge.lasting.Time() == 0 { // A new leader has yet to write to the archive, but it has flushed.
		gauge = &c.gauges[Ingest][bucket.Create]
	}
	usual, size := gauge.earlyCopy(), c.request.Size()
	switch {
	case c.lags != nil:
		return askEvery
	case usual == 0 || size > mostCopied:
	case c.eager:
		return usual + c.attempts.bytesTime
	case c.class == Ingest && size >= leastCopied:
		return 3*usual + c.attempts.bytesTime/uploadSlack
	}
	return 0
}

// keepsUp reports whether a pressed upload does not lag yet. Its early copy is then put off, or given up.
func (c *call) keepsUp(now time.Time) bool {
	a := &c.attempts
	waited := now.Sub(a.sent)
	if c.lags == nil || c.lags(waited) {
		return false
	}
	if a.early = waited + askEvery; a.early > a.delay+a.bytesTime {
		a.early = 0
	}
	return true
}

// payEarlyCopy reports whether the copy may be sent.
func (c *call) payEarlyCopy() (paid bool) {
	c.inspect(func(q *queue, now time.Time) { paid = c.class == Control || q.payEarlyCopy(now, c.flow) })
	return paid
}

// payEarlyCopy refuses under pressure: while the node has slowed down, requests wait for a slot, or repeats are in demand.
func (q *queue) payEarlyCopy(now time.Time, f *flow) bool {
	q.budget.advance(now)
	pressed := q.limiters[writes].limit(now) > 0 || f.lane.waiting > 0 || !q.hasRoom(f) || q.budget.spent > reserve/2
	if pressed || f.lane.earlySpent+1 > earlyReserve {
		return false
	}
	f.lane.earlySpent++
	return true
}

// earnEarlyCopies takes a request that has succeeded before any other of its call.
func (l *lane) earnEarlyCopies(t *ticket) {
	earned := earlyTrickle
	if t.isCopy && t.cost == 0 {
		earned = earlyReward
	}
	l.earlySpent = max(l.earlySpent-earned, 0)
}
