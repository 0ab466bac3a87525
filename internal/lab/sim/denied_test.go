package sim

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
)

// Any number of the writers may not write the rollup's keys, and leaders are paused in the middle of their jobs.
func TestWritersRecoverFromDeniedKeysAndPausedLeaders(t *testing.T) {
	need.Long(t)
	inSeeds(t, 20, func(s *Script, chores *scenario) {
		onEach(s.Nodes[:1+s.dice.IntN(len(s.Nodes))], denySums)
		for range 4 {
			s.Await("a writer leads", leadWithin, func() bool { return s.Leader() != nil })
			leader := s.Leader()
			leader.Pause()
			chores.keepBusy([]*Node{leader}, s.between(100*time.Millisecond, 4*time.Second))
			leader.Resume()
			chores.keepBusy(nil, s.around(time.Second))
		}
		chores.restoreAll()
		seen := chores.keepBusy(nil, 12*time.Second)
		s.demandWithin("nothing was saved", seen.saveGap, leadWithin)
		s.demandWithin("a rollup was due", seen.rollupGap, leadWithin)
		chores.demandRest()
	})
}

// The old leader wakes with its upload after two later terms have gone past its key, and the bucket does not deny it.
func TestAKeyThatNoSuccessorMaySealStopsNoOtherWork(t *testing.T) {
	need.Long(t)
	inSeeds(t, 8, func(s *Script, chores *scenario) {
		old, followers := s.Writers()
		var keys []string
		old.BucketLatency = 100 * time.Millisecond
		for keys == nil && s.Err() == nil {
			s.Send(old, s.write(keptTable, 2*window, 0)).Succeeds(time.Second)
			s.Until(time.Second, time.Millisecond, func() bool {
				for _, job := range s.View().Jobs().Open() {
					if job.GetKind() == jobs.Rollup && s.data.gated[job.GetTerm()] >= job.GetIndex() {
						keys = job.GetOutputs()
					}
				}
				return keys != nil
			})
		}
		old.Pause()
		onEach(followers, func(n *Node) { n.Deny(keys[0]) })
		isInTheHead := func() bool { return s.Leader() != nil && s.Leader() != old && s.data.headTerm == s.LastTerm().Term }
		chores.keepBusy([]*Node{old}, 15*time.Second)
		s.Await("the successor is in the head", time.Second, isInTheHead)
		s.Leader().Crash()
		s.Run(2 * time.Second)
		s.Await("the next is at once", time.Second, isInTheHead)
		if !s.View().Jobs().Reserved(keys[0]) && !s.data.filled[keys[0]] {
			t.Error("the seal is no longer owed")
		}
		old.Resume()
		chores.keepBusy(nil, 2*time.Second)
		chores.restoreAll()
		chores.keepBusy(nil, 5*time.Second)
		chores.demandRest()
	})
}
