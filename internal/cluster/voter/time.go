package voter

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// tickCommand returns what this leader knows of the time. A majority must be live.
func (c *Core) tickCommand(elapsed time.Duration) []byte {
	return state.Tick{Wall: c.majorityClock(), Bucket: c.bucketClock, Elapsed: elapsed, Settings: c.longestSettings()}.Encode(c.roster.Level)
}

// majorityClock returns the latest time that a majority of the voters' clocks has reached.
func (c *Core) majorityClock() time.Time {
	var readings []int64
	for _, id := range c.quorums.New {
		if id == c.Self.ID {
			readings = append(readings, c.wall.UnixNano())
		} else if p := c.peers.byID[id]; p.live() {
			readings = append(readings, p.pulse.GetWall())
		}
	}
	slices.SortFunc(readings, func(a, b int64) int { return cmp.Compare(b, a) })
	return time.Unix(0, readings[roster.Majority(len(c.quorums.New))-1])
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
