package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestStalenessCountsASuspension(t *testing.T) {
	need.Long(t)
	s := Start(t, Config{Writers: 3, Readers: 1})
	leader, followers := s.Writers()
	for _, n := range []*Node{followers[0], s.Nodes[3]} {
		before := n.process.Now()
		s.Isolate(n)
		n.Suspend()
		s.Commit(leader).Succeeds(time.Second)
		s.Run(time.Minute)
		n.Resume()
		s.Run(time.Millisecond)
		if passed := n.process.Now().Sub(before); passed > time.Second {
			t.Fatalf("the monotonic clock of %s counted %v", n.Name, passed)
		}
		for _, skew := range []time.Duration{0, -time.Hour} {
			n.Skew = skew
			if _, label := n.Read(); label.Staleness < time.Minute {
				t.Errorf("after a minute's suspension, with its clock off by %v, %s calls itself %v stale", skew, n.Name, label.Staleness)
			}
		}
		n.Skew = 0
		s.Heal()
		s.Await(n.Name+" is fresh again", 5*time.Second, func() bool { _, label := n.Read(); return label.Staleness < time.Second })
	}
}

// The node understates its staleness, and a caller sees that from the cluster's time in the label.
func TestFreshAtShowsASuspensionThatNoClockCounts(t *testing.T) {
	s := Start(t, Config{Writers: 3, Readers: 1})
	s.ExceedPromises()
	leader, _ := s.Writers()
	reader := s.Nodes[3]
	s.Isolate(reader)
	reader.Suspend()
	s.Commit(leader).Succeeds(time.Second)
	s.Run(time.Minute)
	reader.Skew = -time.Minute
	reader.Resume()
	s.Run(time.Millisecond)
	var wrong error
	_, label := reader.Read()
	if label.Staleness < time.Minute {
		wrong = fmt.Errorf("it calls itself %v stale", label.Staleness)
	}
	known.Needs(t, known.AClockCountsASuspension, wrong)
	if age := s.trueTime().Sub(label.FreshAt); age < time.Minute || age > time.Minute+time.Second {
		t.Errorf("its label shows a time %v ago", age)
	}
	reader.Crash()
}
