package learner_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

func TestAReaderPrefersASoundFollowerInItsOwnZone(t *testing.T) {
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
