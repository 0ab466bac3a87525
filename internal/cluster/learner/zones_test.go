package learner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

func TestAReaderPrefersASoundFollowerInItsOwnZone(t *testing.T) {
	need.Long(t)
	t.Parallel()
	s := sim.Start(t, sim.Config{Writers: 5, Readers: 12, Zones: []string{"a", "b", "c"}})
	check := func(when string, down *sim.Node) {
		s.Run(10 * time.Second)
		leader, hasFollower := s.Leader(), map[string]bool{}
		for _, n := range s.Nodes[:5] {
			hasFollower[n.Zone] = hasFollower[n.Zone] || n != leader && n != down
		}
		for _, reader := range s.Nodes[5:] {
			if source := reader.Source(); source == nil || source == leader || source == down || (source.Zone == reader.Zone) != hasFollower[reader.Zone] {
				t.Errorf("%s, %s of zone %s follows the wrong writer", when, reader.Name, reader.Zone)
			}
		}
	}
	check("at first", nil)
	onlyInC := s.Nodes[2]
	onlyInC.Crash()
	check("without the writer of zone c", onlyInC)
	onlyInC.Start()
	check("once it is back", nil)
}

func TestTheLeadersZoneReturnsWithoutMovingTheLeadOrSlowingSaves(t *testing.T) {
	need.Long(t)
	for name, fault := range map[string]struct{ lose, regain func(*sim.Node) }{
		"frozen":      {(*sim.Node).Pause, (*sim.Node).Resume},
		"powered off": {(*sim.Node).PowerOff, (*sim.Node).Start},
	} {
		for seed := range need.Seeds(4) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				t.Parallel()
				s := sim.Start(t, sim.Config{Seed: seed, Writers: 7, Readers: 3, Zones: []string{"a", "b", "c"}})
				old := s.Leader()
				zone := s.Select(func(n *sim.Node) bool { return n.Zone == old.Zone })
				for _, n := range zone {
					fault.lose(n)
				}
				s.AwaitSuccessor(old, time.Second)
				leader := s.Leader()
				saveFor := func(seconds int) {
					for range 5 * seconds {
						s.Commit(leader).Succeeds(300 * ms)
						s.Run(200 * ms)
					}
				}
				saveFor(12)
				term := leader.Status().Term
				for _, n := range zone {
					fault.regain(n)
				}
				saveFor(4)
				for _, n := range zone {
					awaitVisible(s, n, 100*ms)
				}
				if now := s.Leader().Status().Term; now != term {
					t.Errorf("the term went from %d to %d", term, now)
				}
			})
		}
	}
}
