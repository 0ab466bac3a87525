package voter

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// slowClock is how far the voters' clock may be behind two other sources before those overrule it.
const slowClock = 2 * time.Second

// tickCommand returns what this leader knows of the time. A majority must be live.
func (c *Core) tickCommand(elapsed time.Duration) []byte {
	vouched := c.vouchedTime(elapsed)
	tick := state.Tick{Wall: c.majorityClock(vouched), Vouched: vouched, Elapsed: elapsed, Settings: c.longestSettings()}
	if c.appliedOwnEntry() { // or else the clock may have been mended already
		tick = c.Replica.View().Clock().Mend(tick, c.roster.Level)
	}
	return tick.Encode(c.roster.Level)
}

// reckon carries destructive time forward by this process's monotonic clock, which runs through elections and
// outages, and which nobody sets. A time that no writer's machine ran through is never reckoned: from inside, it looks
// just like a jump of every clock.
func (c *Core) reckon(elapsed time.Duration) {
	if c.reckoned != 0 {
		c.reckoned += int64(elapsed)
	}
	if view := c.Replica.View(); view != nil {
		c.reckoned = max(c.reckoned, view.Clock().Now)
	}
}

// Vouch tells the Core of a time that had certainly come at a reading of its monotonic clock.
func (c *Core) Vouch(reached int64, at time.Time) {
	c.reckoned = max(c.reckoned, reached-int64(at.Sub(c.now)))
}

// vouchedTime returns the latest time that a live voter has reckoned, or at the founding the bucket's.
func (c *Core) vouchedTime(sinceTick time.Duration) time.Time {
	now := c.Replica.View().Clock().Now
	if now == 0 {
		return c.bucketClock
	}
	c.reckoned = max(c.reckoned, now+int64(sinceTick)) // Only a leader knows how old that was when it was applied.
	reckoned := c.reckoned
	for _, id := range c.quorums.New {
		if p := c.peers.byID[id]; p.live() {
			reckoned = max(reckoned, p.pulse.GetReckoned())
		}
	}
	return time.Unix(0, reckoned)
}

// majorityClock returns the latest time that a majority of the voters' clocks has reached, unless that is slow.
// The cluster's time would then stand still, and in a bare majority one slow clock would be enough for that.
//
// So a voter that is down counts as having reached what any live one has, as far as the bucket's clock or the
// vouched time agrees. And where those two agree with each other, they need no voter.
func (c *Core) majorityClock(vouched time.Time) time.Time {
	var readings []time.Time
	for _, id := range c.quorums.New {
		if id == c.Self.ID {
			readings = append(readings, c.wall.Round(0))
		} else if p := c.peers.byID[id]; p.live() {
			readings = append(readings, time.Unix(0, p.pulse.GetWall()))
		}
	}
	majority := roster.Majority(len(c.quorums.New))
	live := reachedBy(majority, readings)
	if c.Replica.View().Clock().Now == 0 { // The two other sources are one.
		return live
	}
	for len(readings) < len(c.quorums.New) {
		readings = append(readings, earlier(later(readings...), later(vouched, c.bucketClock)))
	}
	if better := later(reachedBy(majority, readings), earlier(vouched, c.bucketClock)); better.Sub(live) > slowClock {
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

// longestSettings returns the longest that any voter was started with. One that has not said is
// taken to have the cluster's, so a setting shortens only once every voter has asked for that.
func (c *Core) longestSettings() roster.Settings {
	longest := c.Settings
	for _, id := range c.quorums.New {
		if p := c.peers.byID[id]; p != nil && p.pulse.GetSettings() != nil {
			longest = longest.Longest(roster.SettingsFromProto(p.pulse.GetSettings()))
		} else if id != c.Self.ID {
			longest = longest.Longest(c.Replica.View().Settings())
		}
	}
	return longest
}
