package voter_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/model"
)

// The status lists a writer until the disks know that its removal is saved.
func TestARemovalThatStatusShowsOutlastsAPowerCut(t *testing.T) {
	need.Long(t)
	s, leader, f := start(t, writers(3))
	f[0].Crash()
	added := s.Add(model.Writer)
	s.AwaitReady(added)
	stallBehindTheSettlement(s, leader)
	s.Remove(leader, f[0].Name)
	s.Await("it has left the roster", time.Second, func() bool { return len(s.View().Roster().Writers()) == 3 })
	equal(t, "the writer that is still listed", s.View().Departing(), f[0].Name)
	s.Await("it is no longer listed", time.Second, func() bool { return s.View().Departing() == "" })
	all(s, (*sim.Node).PowerOff)

	s.Intercept = nil
	leader.Start()
	f[1].Start()
	took := outage(s, 100*ms, 2*promised, leader, f[1])
	added.Start()
	mustSave(t, s)
	atMost(t, "time with no change saved", took, promised)
}
