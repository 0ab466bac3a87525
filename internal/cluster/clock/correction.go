package clock

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
)

const (
	// clockTolerance is how far two clocks may differ and still agree.
	clockTolerance = 100 * time.Millisecond
	// bucketPrecision is how far the bucket's clock may be ahead of its reading.
	bucketPrecision = time.Second
)

// Correction turns a writer's own clock into the cluster's, by which rows are stamped. The log's ticks will not
// do for that: they move in steps, within which rows would overwrite each other, and are as old as commits are slow.
type Correction struct {
	by time.Duration
	// now and wall are the machine's monotonic and wall clocks when it was last checked.
	now, wall time.Time
}

// Apply returns the cluster's time at a reading of the machine's two clocks. It is unknown until the first check,
// and from when the machine's clock is set until the next.
func (k Correction) Apply(now, wall time.Time) (_ time.Time, known bool) {
	wall = wall.Round(0)
	return wall.Add(k.by), !k.now.IsZero() && k.wall.Add(now.Sub(k.now)).Sub(wall).Abs() <= clockTolerance
}

// Correction returns the latest that was checked.
func (c *Clock) Correction() Correction { return c.correction }

// steadiness tells since when this writer has neither paused nor had its clock set. Only since then does the
// awake clock, by which pulses are timed, say how far its wall clock has moved.
type steadiness struct {
	since time.Duration
	wall  time.Time
}

func (s *steadiness) tick(awake time.Duration, wall time.Time) {
	if wall = wall.Round(0); s.wall.Add(awake-s.since).Sub(wall).Abs() > clockTolerance {
		*s = steadiness{awake, wall}
	}
}

// Check changes the correction only if the pulses prove it wrong, since stamps that went back and forth would
// overwrite each other. A peer read its clock after the pulse that it echoes was sent, and before its own arrived.
// So a slow link or a pause widens the bounds, and moves no clock.
func (c *Clock) Check(logged int64, voters Voters) {
	own, heardLeader := c.Wall.Round(0), false
	var early, late []time.Time
	if voters.Self {
		early, late = append(early, own), append(late, own)
	}
	for _, p := range voters.Present {
		if p.Asked > c.steady.since {
			early, late = append(early, p.Wall.Add(c.Awake-p.Heard)), append(late, p.Wall.Add(c.Awake-p.Asked))
			heardLeader = heardLeader || p.Leads
		}
	}
	if len(early) < roster.Majority(voters.Count) && !heardLeader {
		return // It can save nothing either.
	}
	vouched := c.Vouched(logged, 0, voters)
	least := middleClock(early, voters.Count, vouched, c.Bucket).Sub(own)
	most := middleClock(late, voters.Count, vouched, c.Bucket.Add(bucketPrecision)).Sub(own)
	fits := func(by time.Duration) bool { return least <= by+clockTolerance && by-clockTolerance <= most }
	by := c.correction.by
	switch {
	case fits(by):
	case fits(0):
		by = 0
	default:
		by = least
	}
	c.correction = Correction{by, c.Now, own}
}

// middleClock returns the time that a majority of the voters has reached, from the readings of those that are heard.
// The two other sources choose among those for the rest, and overrule slow voters as they do in Majority.
func middleClock(readings []time.Time, voters int, vouched, bucket time.Time) time.Time {
	unheard := later(earlier(readings...), earlier(later(readings...), later(vouched, bucket)))
	middle := reachedBy(roster.Majority(voters), append(readings, slices.Repeat([]time.Time{unheard}, voters-len(readings))...))
	if agreed := earlier(vouched, bucket); agreed.Sub(middle) > slowClock {
		return agreed
	}
	return middle
}
