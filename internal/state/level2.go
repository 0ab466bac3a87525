package state

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// tickAtLevel2 is the rule of levels 1 and 2, in which destructive time follows Wall alone, at up
// to twice the speed of time.
func (c Clock) tickAtLevel2(t *logpb.Tick, formed bool) Clock {
	c.Wall, c.Grace = max(0, t.GetWall()), time.Duration(max(0, t.GetGrace()))
	switch elapsed := max(0, t.GetElapsed()); {
	case !formed:
		return c
	case c.Now == 0 || elapsed > int64(c.Lag())/2:
		c.Now = max(c.Now, c.Wall)
	default:
		c.Now += 2 * elapsed
	}
	c.Horizon = max(c.Horizon, c.Now-max(0, t.GetHorizon()))
	return c
}
