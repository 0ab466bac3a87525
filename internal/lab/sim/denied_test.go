package sim

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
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
