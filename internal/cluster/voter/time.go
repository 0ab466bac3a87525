package voter

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/clock"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// tickCommand returns what this leader knows of the time. A majority must be live.
func (c *Core) tickCommand(elapsed time.Duration) []byte {
	logged, voters := c.loggedTime(), c.voterClocks()
	vouched := c.Clock.Vouched(logged, elapsed, voters)
	tick := state.Tick{Wall: c.Clock.Majority(logged, vouched, voters), Vouched: vouched, Elapsed: elapsed, Settings: c.longestSettings()}
	if end := c.archive.End(); c.roster.Level >= level.Seven {
		if tick.ArchivedThrough = new(end.Last.Index); end.Number > 0 {
			tick.Archived = &logpb.SegmentName{Number: end.Number, Sum: end.Sum}
		}
	}
	tick.MoveAnnounced = c.roster.Level >= level.Eight && c.moveAnnounced()
	return tick.Encode(c.roster.Level)
}

// checkClock compares this writer's clock with the other voters'.
func (c *Core) checkClock() {
	if view := c.Replica.View(); view != nil && view.Started() {
		c.Clock.Check(c.loggedTime(), c.voterClocks())
	}
}

// loggedTime returns the destructive time in the applied log, or zero.
func (c *Core) loggedTime() int64 {
	if view := c.Replica.View(); view != nil {
		return view.Clock().Now
	}
	return 0
}

func (c *Core) voterClocks() clock.Voters {
	voters := clock.Voters{Count: len(c.quorums.New)}
	for _, id := range c.quorums.New {
		if id == c.Self.ID {
			voters.Self = true
		} else if p := c.peers.byID[id]; p.present() {
			voters.Present = append(voters.Present, clock.Peer{
				Wall: time.Unix(0, p.pulse.GetWall()), Reckoned: p.pulse.GetReckoned(),
				Asked: time.Duration(p.answer(c.Boot).GetEcho()), Heard: p.pulsed, Live: p.live(), Leads: id == c.lead,
			})
		}
	}
	return voters
}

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
