package voter

import (
	"math"
	"slices"
	"time"
)

const (
	minPatience = 100 * time.Millisecond
	maxPatience = 1500 * time.Millisecond
	// patienceMargin is how many times the longest recent gap a follower waits.
	patienceMargin = 2
	jitterHalfLife = 5 * time.Minute
)

// jitter is the longest recent silence of a leader that turned out to be alive.
type jitter struct {
	peak time.Duration
	at   time.Duration
}

func (j jitter) decayed(awake time.Duration) time.Duration {
	return time.Duration(float64(j.peak) * math.Exp2(-ratio(awake-j.at, jitterHalfLife)))
}

// noteSilence learns from a silence that has ended. One far beyond the patience was a real fault:
// waiting it out would only have cost service.
func (c *Core) noteSilence(gap time.Duration) {
	if gap > c.jitter.decayed(c.awake) && gap < 3*c.patience()/2 {
		c.jitter = jitter{gap, c.awake}
	}
}

// patience is how long a leader may be silent before a follower gives up on it. It fits the jitter
// seen, so each election that proves needless makes the next less likely. When every successor is
// starved too, an election cannot help, and it is as long as it can be.
func (c *Core) patience() time.Duration {
	if successors := c.election.successors; len(successors) > 0 && !slices.ContainsFunc(successors, c.hasCPU) {
		return maxPatience
	}
	return min(max(minPatience, patienceMargin*c.jitter.decayed(c.awake)), maxPatience)
}

// hasCPU reports whether the writer with this id is known, and is not starved.
func (c *Core) hasCPU(id uint64) bool {
	if id == c.Self.ID {
		return c.health.held.CPU < 1
	}
	p := c.contacts.byID[id]
	return p != nil && healthOf(p).CPU < 1
}
