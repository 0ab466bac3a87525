package voter_test

import (
	"testing"
	"time"
)

// The simulator fails any step at which destructive time is ahead of the true time.
func TestClocksThatAllJumpDestroyNothingAndStopNothing(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	for _, skew := range []time.Duration{1000 * time.Hour, 0, -1000 * time.Hour, 0} {
		for _, n := range s.Nodes {
			n.Skew = skew
		}
		s.Run(2 * time.Second)
		s.Commit(leader).Succeeds(promptly)
	}
	s.Run(2 * time.Second)
	atMost(t, "the lag of destructive time", s.View().Clock().Lag(), 10*ms)
}
