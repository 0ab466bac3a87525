package state

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// Settings are the durations that replicas must agree on. The leader's apply.
type Settings struct {
	// Horizon is how long an id stays usable, and its answer remembered.
	Horizon time.Duration
	// Grace is how long an object outlives its file.
	Grace time.Duration
}

// The settings that stand in for zero.
const (
	DefaultHorizon = 15 * time.Minute
	DefaultGrace   = 15 * time.Minute
)

// Clock is replicated time. Instants are Unix nanoseconds, and zero until the first tick.
type Clock struct {
	// Wall is the latest reading of the clock that a majority of voters has reached. It may jump
	// either way, so nothing is destroyed by it.
	Wall int64
	// Now is destructive time. It follows Wall, but never backward, and at most twice as fast as
	// time passes under a leader. So a wrong clock does damage only slowly, and an outage does not
	// expire the changes that are in doubt.
	Now int64
	// Horizon is the time of the oldest id that is accepted. It never moves back, since the ids
	// behind it are forgotten.
	Horizon int64
	Grace   time.Duration
}

// Lag returns how far destructive time is behind the wall clock.
func (c Clock) Lag() time.Duration { return time.Duration(max(0, c.Wall-c.Now)) }

// tick follows the leader's reading. Destructive time starts only once the cluster has formed, so
// that a founder's clock alone cannot set it.
func (c Clock) tick(t *logpb.Tick, formed bool) Clock {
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

// confirm jumps to a time that both an operator and the voters vouch for. The horizon keeps its
// distance, by which the sweep paces itself, unless a restore has put it ahead already.
func (c Clock) confirm(wall int64) Clock {
	jump := max(0, min(wall, c.Wall)-c.Now)
	if c.Horizon < c.Now {
		c.Horizon += jump
	}
	c.Now += jump
	return c
}
