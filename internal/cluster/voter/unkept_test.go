package voter_test

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/model"
)

// These show where the promises say less than the requirements. Other tests bound what happens instead.

// To save here would break P1 with P6: see journal/no-fix.md.
func TestABareMajoritySavesWithoutTheBucket(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketDown = true })
	followers[0].Crash()
	s.Run(10 * time.Second)
	known.Bug(t, s.Commit(leader).Wait().Err, "only a bare majority")
}

func TestWritersThatAllRestartSaveWithoutTheBucket(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	all(s, func(n *sim.Node) { n.BucketDown = true })
	all(s, (*sim.Node).Crash)
	all(s, (*sim.Node).Start)
	s.Run(20 * time.Second)
	known.Bug(t, s.Commit(leader).Wait().Err, "no restore has ended the cluster")
}

func TestAChangeJustAfterTheMajorityIsLostIsRefused(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	followers[0].Pause()
	followers[1].Pause()
	err := s.Commit(leader).Wait().Err
	equal(t, "it is saved", err == nil, false)
	if model.ReasonOf(err) == model.NoMajority {
		err = nil
	}
	known.Bug(t, err, "the outcome is unknown")
}

// How long it takes depends on where the syncs stand at the fault, so only some seeds are late. Each has a ceiling.
func TestAFailoverAmongDisksThatTakeSecondsKeepsThePromise(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var late error
	for seed := range uint64(8) {
		took := gapAmongDisksOfSeconds(sim.Start(t, sim.Config{Writers: 5, Seed: seed}))
		atMost(t, "time with no change saved, against five round trips and eight syncs", took, 5*1200*ms+8*2500*ms)
		if took > promised {
			late = fmt.Errorf("no change was saved for %v", took)
		}
	}
	known.Bug(t, late, "no change was saved")
}

func gapAmongDisksOfSeconds(s *sim.Script) time.Duration {
	all(s, func(n *sim.Node) { n.Sync = 2500 * ms })
	for ; s.Delay < 600*ms; s.Delay += 10 * ms {
		s.Run(100 * ms)
	}
	s.Run(10 * time.Second)
	leader, f := s.Writers()
	leader.Pause()
	f[0].Pause()
	return outage(s, 100*ms, time.Minute, f[1:]...)
}

// The change waits for the straggler, and then for one of the bucket's slower calls. That is late in about every other seed.
func TestAFollowerThatFallsSilentDelaysNoChangeByMoreThanAHandover(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var worst time.Duration
	for seed := range uint64(24) {
		s := sim.Start(t, sim.Config{Writers: 3, Seed: seed})
		leader, followers := s.Writers()
		s.Manners.Even, leader.BucketLatency = true, 15*ms
		s.Drop(raftpb.MsgApp, leader, followers[1])
		change := s.Commit(leader)
		change.Succeeds(38 * ms)
		worst = max(worst, change.Took)
	}
	known.Bug(t, beyond("the time of a change", worst, promptly), "the time of a change")
}
