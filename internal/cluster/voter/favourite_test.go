package voter_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

func TestAFavouriteThatKeepsLosingTheLeadWaitsEverLongerForIt(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for name, fault := range map[string]struct{ strike, mend func(*sim.Node) }{
		"pauses":  {(*sim.Node).Pause, (*sim.Node).Resume},
		"crashes": {(*sim.Node).Crash, (*sim.Node).Start},
	} {
		t.Run(name, func(t *testing.T) {
			s, favourite, _ := start(t, writers(3))
			s.Send(favourite, s.NewPriority(favourite, 5)).Succeeds(time.Second)
			for _, wait := range []time.Duration{10 * time.Second, 20 * time.Second, 40 * time.Second} {
				fault.strike(favourite)
				s.Run(2 * time.Second)
				fault.mend(favourite)
				s.HoldTerm(wait - 3*time.Second)
				s.Await("it leads again", 10*time.Second, func() bool { return s.Leader() == favourite })
				s.Run(time.Second)
			}
		})
	}
}
