package voter_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// The tests of e2e/faults that count elections raise the wait for a silent leader, since their host may pause. Each has a twin
// of the same name in this package, which plays its faults with the default wait.

func TestASickLeaderLosesTheLeadOnce(t *testing.T) {
	need.Long(t)
	for name, strike := range map[string]func(*sim.Script, *sim.Node){
		"starved CPU": func(s *sim.Script, n *sim.Node) { starve(s, n, 90*ms, 10*ms) },
		"2 s pauses":  func(s *sim.Script, n *sim.Node) { starve(s, n, 2*time.Second, 3*time.Second) },
		"bucket 503":  func(_ *sim.Script, n *sim.Node) { n.BucketThrottle = 1 },
		"bucket cut":  func(_ *sim.Script, n *sim.Node) { n.BucketDown = true },
		"slow disk":   func(_ *sim.Script, n *sim.Node) { n.Sync = 400 * ms },
		"hung disk":   func(_ *sim.Script, n *sim.Node) { n.StallDisk(true) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.InSeeds(t, 3, func(t *testing.T, seed uint64) {
				s := startUnderLoad(t, sim.Config{Writers: 3, Seed: seed})
				sick, term := s.Leader(), s.LastTerm().Term
				strike(s, sick)
				equal(t, "the successor's term", s.AwaitSuccessor(sick, promised).Term, term+1)
				s.HoldTerm(15 * time.Second)
			})
		})
	}
}

func TestTheLeadStaysPutWhenEveryWriterIsSick(t *testing.T) {
	need.Long(t)
	for name, set := range map[string]func(n *sim.Node, sick bool){
		"bucket cut": func(n *sim.Node, sick bool) { n.BucketDown = sick },
		"slow disk":  func(n *sim.Node, sick bool) { n.Sync = map[bool]time.Duration{false: ms, true: 400 * ms}[sick] },
	} {
		t.Run(name, func(t *testing.T) {
			sim.InSeeds(t, 3, func(t *testing.T, seed uint64) {
				s := startUnderLoad(t, sim.Config{Writers: 3, Seed: seed})
				all(s, func(n *sim.Node) { set(n, true) })
				s.HoldTerm(12 * time.Second)
				all(s, func(n *sim.Node) { set(n, false) })
				s.HoldTerm(3 * time.Second)
			})
		})
	}
}

func TestALongHeldSyncRaisesAnAlarmAndCostsOneTerm(t *testing.T) {
	sim.InSeeds(t, 3, func(t *testing.T, seed uint64) {
		s := startUnderLoad(t, sim.Config{Writers: 3, Seed: seed})
		stalled, term := s.Leader(), s.LastTerm().Term
		stalled.StallDisk(true)
		next := s.AwaitSuccessor(stalled, time.Second)
		equal(t, "the successor's term", next.Term, term+1)
		equal(t, "its reason", next.Reason, "sick: disk")
		s.HoldTerm(15 * time.Second)
		stalled.StallDisk(false)
		s.HoldTerm(3 * time.Second)
		s.Commit(stalled).Succeeds(promptly)
	})
}

func TestARaisedWaitOutlastsAPauseAndDelaysOnlyTheFailoverOfASilentLeader(t *testing.T) {
	// A leader that has lost half of the last 2 s is sick, and hands over once it wakes.
	for wait, reason := range map[time.Duration]string{500 * ms: "start", timers.RaisedSilence: "sick: cpu"} {
		t.Run(wait.String(), func(t *testing.T) {
			sim.InSeeds(t, 10, func(t *testing.T, seed uint64) {
				s := sim.Start(t, sim.Config{Writers: 5, Seed: seed, MinSilence: wait})
				leader, followers := s.Writers()
				leader.Pause()
				waiting := s.Commit(followers[0])
				s.HoldTerm(wait - 50*ms)
				leader.Resume()
				waiting.Succeeds(wait + promptly)
				s.Run(3 * time.Second)
				equal(t, "the reason for the last term", s.LastTerm().Reason, reason)

				leader = s.Leader()
				leader.Crash()
				s.AwaitSuccessor(leader, promptly)
				leader.Start()
				s.AwaitReady(leader)
				s.Run(time.Second)

				leader, followers = s.Writers()
				leader.PowerOff()
				s.Commit(followers[0]).Succeeds(wait + 100*ms)
			})
		})
	}
}

// startUnderLoad returns a cluster in which each node in turn is sent a change, 20 in a second.
func startUnderLoad(t *testing.T, cfg sim.Config) *sim.Script {
	s := sim.Start(t, cfg)
	var send func(turn int)
	send = func(turn int) {
		s.Commit(s.Nodes[turn%len(s.Nodes)])
		s.After(50*ms, func() { send(turn + 1) })
	}
	send(0)
	s.Run(2 * time.Second)
	return s
}

// starve lets a node run for only a part of the time, from now on.
func starve(s *sim.Script, n *sim.Node, paused, running time.Duration) {
	n.Pause()
	s.After(paused, n.Resume)
	s.After(paused+running, func() { starve(s, n, paused, running) })
}
