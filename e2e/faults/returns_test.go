package faults_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/chaos"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/model"
)

// Two writers have slow disks, and save changes. The third has a quick disk, and sends at 20 kB/s. It may
// be given the lead once, and must not get it back.
func TestTheLeadDoesNotGoToAndFroBetweenSlowDisksAndNarrowLinks(t *testing.T) {
	needDiskFaults(t)
	playOnHealthyDisks(t, func(s *chaos.Stage) {
		narrow, term := followers(s)[0], s.Term()
		for _, n := range chaos.Except(s.Core(model.Writer), narrow) {
			defer s.Rig.Network.Narrow(20_000, fault.Link{From: narrow.Name, To: n.Name})()
			s.Rig.Disk(n.Name).Set(fault.DiskState{Delay: 400 * time.Millisecond})
			defer s.Rig.Disk(n.Name).Set(fault.DiskState{})
		}
		s.Sleep(time.Minute)
		s.Expect(s.Term() <= term+6, "the term went from %d to %d in a minute", term, s.Term())
	})
}
