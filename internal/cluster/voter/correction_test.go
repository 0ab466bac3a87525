package voter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

// holdStamps demands for two seconds that no running writer stamps a row further off than a limit, and then that each stamps.
func holdStamps(t *testing.T, s *sim.Script, limit time.Duration, writers ...*sim.Node) {
	t.Helper()
	for range 400 {
		for _, n := range writers {
			if off, known := n.StampError(); known && off.Abs() > limit {
				t.Fatalf("%s stamps %v ahead", n.Name, off)
			}
		}
		s.Run(5 * ms)
	}
	for _, n := range writers {
		if _, known := n.StampError(); !known {
			t.Fatalf("%s cannot tell the time", n.Name)
		}
	}
}

func TestAWriterWhoseClockIsOffStampsByTheOthers(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for name, arrange := range map[string]func(s *sim.Script, leader *sim.Node, followers []*sim.Node) (wrong, right *sim.Node){
		"a follower": func(_ *sim.Script, leader *sim.Node, f []*sim.Node) (_, _ *sim.Node) { return f[0], leader },
		"the leader": func(_ *sim.Script, leader *sim.Node, f []*sim.Node) (_, _ *sim.Node) { return leader, f[0] },
		"in a bare majority": func(_ *sim.Script, leader *sim.Node, f []*sim.Node) (_, _ *sim.Node) {
			f[1].Crash()
			return f[0], leader
		},
		"on slow disks": func(s *sim.Script, leader *sim.Node, f []*sim.Node) (_, _ *sim.Node) {
			all(s, func(n *sim.Node) { n.Sync = time.Second })
			return f[0], leader
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			wrong, right := arrange(s, leader, followers)
			for _, wrong.Skew = range []time.Duration{-5 * time.Second, 3 * time.Second, -time.Second, 0, 1500 * ms, time.Hour, -14 * time.Second} {
				holdStamps(t, s, 20*ms, wrong, right)
			}
			wrong.Skew = 0
			holdStamps(t, s, 0, wrong, right)
		})
	}
}

func TestAClockThatIsJustAboutOffIsNotCorrectedBackAndForth(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for _, skew := range []time.Duration{-100 * ms, 100 * ms, 125 * ms, 150 * ms, 15 * time.Second} {
		t.Run(skew.String(), func(t *testing.T) {
			s, _, f := start(t, writers(3))
			var corrections []time.Duration
			for second := range 75 {
				f[0].Skew = skew + time.Duration(second%7-3)*ms
				s.Run(time.Second)
				off, known := f[0].StampError()
				if corrections = append(corrections, off-f[0].Skew); !known || off.Abs() > 200*ms {
					t.Fatalf("it stamps %v ahead, known %v", off, known)
				}
			}
			if corrections = slices.Compact(corrections); len(corrections) > 2 {
				t.Errorf("its clock was corrected by %v", corrections)
			}
		})
	}
}

func TestAWriterThatHearsOnlyTheLeaderStampsRightly(t *testing.T) {
	s, leader, f := start(t, writers(5))
	for _, other := range f[1:] {
		s.Cut(other, f[0])
	}
	s.Run(2 * time.Second)
	f[0].Skew = 5 * time.Second
	holdStamps(t, s, 20*ms, leader, f[0])
}

func TestNoDelayMovesAClockThatIsRight(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for name, delay := range map[string]func(s *sim.Script, n *sim.Node){
		"long links": func(s *sim.Script, _ *sim.Node) {
			for ; s.Delay < 600*ms; s.Delay += 10 * ms {
				s.Run(100 * ms)
			}
		},
		"a pause":      func(s *sim.Script, n *sim.Node) { n.Pause(); s.Run(20 * time.Second); n.Resume() },
		"a suspension": func(s *sim.Script, n *sim.Node) { n.Suspend(); s.Run(20 * time.Second); n.Resume() },
		"an outage": func(s *sim.Script, _ *sim.Node) {
			all(s, (*sim.Node).PowerOff)
			s.Run(20 * time.Second)
			all(s, (*sim.Node).Start)
			s.AwaitReady(s.Nodes...)
		},
	} {
		for i := range 3 {
			t.Run(fmt.Sprint(name, " ", i), func(t *testing.T) {
				s, _, _ := start(t, writers(3))
				s.Run(time.Second)
				delay(s, s.Nodes[i])
				holdStamps(t, s, 0, s.Nodes...)
			})
		}
	}
}
