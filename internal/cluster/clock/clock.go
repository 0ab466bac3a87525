// Package clock is what one writer knows of the time. It weighs three sources against each other: the voters' wall
// clocks, the bucket's clock, and the time that a running process has counted. It reads no clock itself.
package clock

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// slowClock is how far the voters' clock may be behind two other sources before those overrule it.
const slowClock = 2 * time.Second

// Reading is one look at the clocks that a writer can read.
type Reading struct {
	// Now is monotonic, and stops while the machine is suspended. Wall is what the machine's clock says.
	Now, Wall time.Time
	// Bucket is the bucket's time, or zero.
	Bucket time.Time
	// Awake is the time that this process has spent running.
	Awake time.Duration
}

// Voters is what a writer has heard of the voters' clocks.
type Voters struct {
	// Count includes those that are not heard, and Self is set if this writer is one of them.
	Count int
	Self  bool
	// Present holds the others that are heard.
	Present []Peer
}

// Peer is what another voter's latest pulse says of the time.
type Peer struct {
	Wall     time.Time
	Reckoned int64
	// The peer read its clock between Asked and Heard, by this writer's awake clock.
	Asked, Heard time.Duration
	// Live is set if it could acknowledge an entry.
	Live, Leads bool
}

// Clock holds a writer's latest Reading, and what it has concluded from those before.
type Clock struct {
	Reading
	// reckoned is a time that has certainly come, in Unix nanoseconds, or zero.
	reckoned   int64
	steady     steadiness
	correction Correction
}

// New returns the Clock of a process that starts now.
func New(now time.Time) Clock { return Clock{Reading: Reading{Now: now, Wall: now}} }

// Tick takes a new reading. logged is the destructive time in the applied log, or zero.
//
// It carries that time forward by the monotonic clock, which runs through elections and outages, and which nobody
// sets. A time that no writer's machine ran through is never reckoned: from inside, it looks just like a jump of every clock.
func (c *Clock) Tick(r Reading, logged int64) {
	if c.reckoned != 0 {
		c.reckoned += int64(r.Now.Sub(c.Now))
	}
	c.Reading, c.reckoned = r, max(c.reckoned, logged)
	c.steady.tick(r.Awake, r.Wall)
}

// Reckoned returns a time that has certainly come, in Unix nanoseconds, or zero.
func (c *Clock) Reckoned() int64 { return c.reckoned }

// Vouch takes a time that had certainly come at a reading of the monotonic clock.
func (c *Clock) Vouch(reached int64, at time.Time) {
	c.reckoned = max(c.reckoned, reached-int64(at.Sub(c.Now)))
}

// Vouched returns the latest time that a live voter has reckoned, or at the founding the bucket's. logged is the
// destructive time in the applied log, and age is how old that is known to be, which only a leader can tell.
func (c *Clock) Vouched(logged int64, age time.Duration, voters Voters) time.Time {
	if logged == 0 {
		return c.Bucket
	}
	c.reckoned = max(c.reckoned, logged+int64(age))
	reckoned := c.reckoned
	for _, p := range voters.Present {
		if p.Live {
			reckoned = max(reckoned, p.Reckoned)
		}
	}
	return time.Unix(0, reckoned)
}

// Majority returns the latest time that a majority of the voters' clocks has reached, unless that is slow.
// The cluster's time would then stand still, and in a bare majority one slow clock would be enough for that.
// A majority must be live.
//
// So a voter that is down counts as having reached what any live one has, as far as the bucket's clock or the
// vouched time agrees. And where those two agree with each other, they need no voter.
func (c *Clock) Majority(logged int64, vouched time.Time, voters Voters) time.Time {
	var readings []time.Time
	if voters.Self {
		readings = append(readings, c.Wall.Round(0))
	}
	for _, p := range voters.Present {
		if p.Live {
			readings = append(readings, p.Wall)
		}
	}
	majority := roster.Majority(voters.Count)
	live := reachedBy(majority, readings)
	if logged == 0 { // The two other sources are one.
		return live
	}
	for len(readings) < voters.Count {
		readings = append(readings, earlier(later(readings...), later(vouched, c.Bucket)))
	}
	if better := later(reachedBy(majority, readings), earlier(vouched, c.Bucket)); better.Sub(live) > slowClock {
		return better
	}
	return live
}

// reachedBy returns the latest time that so many of the readings have reached. It sorts them.
func reachedBy(count int, readings []time.Time) time.Time {
	slices.SortFunc(readings, time.Time.Compare)
	return readings[len(readings)-count]
}

func earlier(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }
func later(times ...time.Time) time.Time   { return slices.MaxFunc(times, time.Time.Compare) }
