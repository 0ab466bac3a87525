package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// Each leader gives way in its time. The second fault begins too late for the ranking to see, and the times add up.
func TestARollupIsNotLateBehindTwoFaultyLeaders(t *testing.T) {
	need.Long(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { known.Race(t, failTwoLeaders(t, seed)) })
	}
}

func failTwoLeaders(t *testing.T, seed uint64) (late error) {
	s := Start(t, Config{Writers: 5, Seed: seed})
	chores := &scenario{Cluster: s.Cluster}
	chores.setPolicies()
	s.Await("the policies are set", leadWithin, func() bool { return chores.ruled })
	chores.onAll(func(n *Node) { n.Sync = 400 * time.Millisecond })
	chores.keepBusy(nil, 5*time.Second)

	first := s.Leader()
	first.StallDisk(true)
	var strike func()
	strike = func() {
		if second := s.Leader(); second != nil && second != first {
			second.OwnsNothing, second.BucketLatency = true, 600*time.Millisecond
		} else {
			s.After(clientPause, strike)
		}
	}
	strike()
	if seen := chores.keepBusy([]*Node{first}, 20*time.Second); seen.rollupGap > leadWithin {
		late = fmt.Errorf("a rollup was due for %v", seen.rollupGap)
	}
	return late
}

// Each commit of a bare majority is a call to the bucket. With the trials and the takeover, over twenty are in series.
func TestARollupIsNotLateBehindAFaultyLeaderOnASlowBucket(t *testing.T) {
	need.Long(t)
	for name, hardship := range map[string]func(*Node){"slow": func(n *Node) { n.BucketLatency = 500 * time.Millisecond }, "throttled too": throttleAndSlow} {
		t.Run(name, func(t *testing.T) {
			var late error
			if gap := rollupGapBehind(t, 0, hardship, denySums); gap > leadWithin {
				late = fmt.Errorf("a rollup was due for %v", gap)
			}
			known.Race(t, late)
		})
	}
}

// A writer's waits run only while its process does, so here each takes several times as long.
func TestAStarvedLeaderThatSavesNothingGivesWayInTime(t *testing.T) {
	need.Long(t)
	s := Start(t, Config{Writers: 3})
	chores := &scenario{Cluster: s.Cluster}
	chores.setPolicies()
	s.Await("the policies are set", leadWithin, func() bool { return chores.ruled })
	chores.onAll(func(n *Node) { chores.alternate(300*time.Millisecond, 15*time.Millisecond, n.Pause, n.Resume) })
	s.Run(5 * time.Second)
	s.Await("a writer leads", leadWithin, func() bool { return s.Leader() != nil })
	leader := s.Leader()
	leader.dropsData = true
	var late error
	if gap := chores.keepBusy([]*Node{leader}, 20*time.Second).saveGap; gap > leadWithin {
		late = fmt.Errorf("nothing was saved for %v", gap)
	}
	known.Race(t, late)
}
