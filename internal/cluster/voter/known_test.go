package voter_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

// The look at the bucket may begin only once the standstill has ended, and changes are refused until it is answered.
func TestAMajorityThatReturnsToASlowBucketSavesInTime(t *testing.T) {
	s, leader, f := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketLatency = 1500 * ms })
	leader.Crash()
	f[0].Crash()
	s.Run(timers.Standstill + 4*time.Second)
	leader.Start()
	var late error
	took := outage(s, 100*ms, time.Minute, leader, f[1])
	atMost(t, "time with no change saved, against twelve calls", took, 12*leader.BucketLatency)
	if took > promised {
		late = fmt.Errorf("no change was saved for %v", took)
	}
	known.Bug(t, late)
}
