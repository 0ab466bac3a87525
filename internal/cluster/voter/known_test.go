package voter_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

// P4 asks for this, and P1 with P6 rules it out: see journal/no-fix.md.
func TestABareMajoritySavesWithoutTheBucket(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketDown = true })
	followers[0].Crash()
	s.Run(10 * time.Second)
	known.Bug(t, s.Commit(leader).Wait().Err)
}

// After the handover a change may wait for two calls to the ledger, which takes up to 38 ms in some seeds.
func TestAStopDelaysNoChangeByMoreThanAHandover(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, leader, followers := start(t, sim.Config{Writers: 3, Seed: seed})
			all(s, func(n *sim.Node) { n.BucketLatency = 10 * ms })
			leader.Terminate()
			var replies []*sim.Reply
			for range 40 {
				replies = append(replies, s.Commit(followers[0]), s.Commit(followers[1]))
				s.Run(ms)
			}
			var late error
			for _, reply := range replies {
				if reply.Succeeds(time.Second); reply.Took > promptly {
					late = fmt.Errorf("a change took %v, and not %v", reply.Took, promptly)
				}
			}
			known.Race(t, late)
		})
	}
}

// The look at the bucket may begin only once the standstill has ended, and changes are refused until it is answered.
func TestAMajorityThatReturnsToASlowBucketSavesInTime(t *testing.T) {
	s, leader, f := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketLatency = 1500 * ms })
	leader.Crash()
	f[0].Crash()
	s.Run(timers.Standstill + 4*time.Second)
	leader.Start()
	var late error
	if took := outage(s, 100*ms, time.Minute, leader, f[1]); took > promised {
		late = fmt.Errorf("no change was saved for %v", took)
	}
	known.Race(t, late)
}
