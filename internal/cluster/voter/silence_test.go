package voter_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// These tests show how long the followers wait for a silent leader.

// The followers count from the last heartbeat, so the pauses begin at every point between two.
func TestAFirstShortPauseCostsNoTerm(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for offset := range 10 {
		for _, pause := range []time.Duration{39 * ms, 60 * ms, 250 * ms} {
			s := sim.Start(t, sim.Config{Writers: 3, Seed: uint64(offset)})
			leader := s.Leader()
			awaitHeartbeat(s, leader)
			s.Run(time.Duration(offset) * 2 * ms)
			leader.Pause()
			s.After(pause, leader.Resume)
			s.HoldTerm(time.Second)
		}
	}
}

// A leader that loses much of its time is sick, and hands over. The cool-down bounds that, so only elections are counted here.
func TestPausesThatFollowTheLeadSoonCostNoTerm(t *testing.T) {
	need.Long(t)
	for name, c := range map[string]struct {
		pauses []time.Duration
		most   int
	}{
		"short":   {[]time.Duration{200 * ms}, 0},
		"longer":  {[]time.Duration{400 * ms}, 2},
		"longest": {[]time.Duration{1400 * ms}, 2},
		"uneven":  {[]time.Duration{350 * ms, 100 * ms, 1200 * ms, 700 * ms}, 2},
		"growing": {[]time.Duration{350 * ms, 350 * ms, 800 * ms, 1400 * ms}, 3},
	} {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(name, "/", size), func(t *testing.T) {
				s, _, _ := start(t, writers(size))
				for i := range 12 {
					pauseFor(s, s.Leader(), c.pauses[i%len(c.pauses)])
					s.Run(time.Second)
				}
				elections := 0
				for _, term := range s.View().Roster().Terms[1:] {
					if !term.ForHealth {
						elections++
					}
				}
				atMost(t, "elections", elections, c.most)
			})
		}
	}
}

// One follower's wait is cut short by the others' ballot each time.
func TestAVoterThatHadNotGivenUpItsLeaderLearnsFromThePauseToo(t *testing.T) {
	s, _, followers := start(t, writers(5))
	late := slices.MaxFunc(followers, func(a, b *sim.Node) int { return cmp.Compare(a.ID(), b.ID()) })
	for range 2 {
		late.Pause()
		s.After(150*ms, late.Resume)
		s.Run(10 * ms)
		pauseFor(s, s.Leader(), 500*ms)
	}
	var asked time.Duration
	s.Intercept = func(from, _ *sim.Node, m proto.Message) bool {
		if pulse, ok := m.(*peerpb.Pulse); ok && from == late {
			asked = time.Duration(pulse.GetPatience())
		}
		return false
	}
	s.Run(pulseAndAnswer)
	atMost(t, "the pause, against the wait that it asks for", 500*ms, asked)
}

// No wait would have outlasted these, so they are no reason for a longer one.
func TestFreezesLengthenNoWait(t *testing.T) {
	need.Long(t)
	s, leader, _ := start(t, writers(5))
	for _, stall := range []time.Duration{20 * ms, 35 * ms, 60 * ms, 100 * ms, 180 * ms} {
		leader.Pause()
		s.HoldTerm(stall)
		leader.Resume()
		s.HoldTerm(time.Second)
	}
	var first time.Duration
	for range 12 {
		leader = s.Leader()
		leader.Pause()
		took := s.Await("a successor", 2*time.Second, func() bool { return s.Leader() != leader })
		first = cmp.Or(first, took)
		atMost(t, "the failover", took, first+promptly)
		s.Run(timers.MaxSilence - took)
		leader.Resume()
		s.Run(time.Second)
	}
}

func TestOneLongPauseLengthensNoWait(t *testing.T) {
	s, _, _ := start(t, writers(5))
	failOverAfterOthersPauses(s).Succeeds(timers.Silence + promptly)
}

// hasty returns writers that are set to wait as briefly as they may, so that all beyond that is learned.
func hasty(n int) sim.Config { return sim.Config{Writers: n, MinSilence: timers.MinSilence} }

func TestPatienceFitsTheJitterSeen(t *testing.T) {
	need.Long(t)
	withEachBucket(t, hasty(3), func(_ *testing.T, s *sim.Script, ledger time.Duration) {
		leader, followers := s.Writers()
		for _, stall := range []time.Duration{20 * ms, 35 * ms, 60 * ms, 100 * ms, 180 * ms, 300 * ms} { // The last four would cost an election each.
			leader.Pause()
			s.HoldTerm(stall)
			leader.Resume()
			s.HoldTerm(10 * time.Second)
		}
		s.Run(20 * time.Minute)
		leader.PowerOff()
		s.Commit(followers[0]).Succeeds(70*ms + ledger)
	})
}

// A first pause of 60 ms cannot be told from a freeze whose failover is to be over in 70.
func TestAFirstShortPauseCostsNoMoreThanAFreeze(t *testing.T) {
	s, leader, followers := start(t, hasty(3))
	term := leader.Status().Term
	leader.Pause()
	s.After(60*ms, leader.Resume)
	commitThroughout(s, followers, 100*ms, 70*ms+promptly) // The followers may be a bare majority for a moment.
	s.Run(time.Second)
	atMost(t, "new terms", int(leader.Status().Term-term), 1)
}

// With no shorter pause to announce them, only the first costs a term.
func TestPatienceFitsTheJitterSeenWithNoWarning(t *testing.T) {
	s, _, _ := start(t, hasty(3))
	for i, stall := range []time.Duration{60 * ms, 60 * ms, 100 * ms, 180 * ms, 300 * ms} {
		leader := s.Leader()
		if leader.Pause(); i == 0 {
			s.Run(stall)
		} else {
			s.HoldTerm(stall)
		}
		leader.Resume()
		s.Run(promptly)
		s.HoldTerm(time.Second)
	}
}

func TestOnlyALeadersOwnPausesLengthenTheWaitForIt(t *testing.T) {
	need.Long(t)
	// A silence is a pause and up to one heartbeat, and each of these stays within the wait that the last has taught.
	t.Run("near misses", func(t *testing.T) {
		s, first, _ := start(t, hasty(5))
		pauseFor(s, first, 25*ms, 35*ms, 55*ms, 95*ms, 175*ms)
		equal(t, "the leader after its near misses", s.Leader().Name, first.Name)
		failOverAfterOthersPauses(s).Succeeds(70 * ms)
	})
	t.Run("pauses just short of the wait", func(t *testing.T) {
		s, first, _ := start(t, hasty(5))
		for _, pause := range []time.Duration{35 * ms, 60 * ms, 100 * ms, 180 * ms} {
			awaitHeartbeat(s, first)
			pauseFor(s, first, pause)
		}
		equal(t, "the leader after its pauses", s.Leader().Name, first.Name)
		failOverAfterOthersPauses(s).Succeeds(70 * ms)
	})
}

// awaitHeartbeat returns as the leader has sent one, so that a pause which begins now is all of its silence.
func awaitHeartbeat(s *sim.Script, leader *sim.Node) {
	sent := count(s, raftpb.MsgHeartbeat, leader)
	s.Await("a heartbeat", promptly, func() bool { return *sent > 0 })
}

func pauseFor(s *sim.Script, n *sim.Node, pauses ...time.Duration) {
	for _, pause := range pauses {
		n.Pause()
		s.Run(pause)
		n.Resume()
		s.Run(time.Second)
	}
}

// failOverAfterOthersPauses sends a change as a leader dies whose predecessor and followers have all been paused.
func failOverAfterOthersPauses(s *sim.Script) *sim.Reply {
	pauseFor(s, s.Leader(), 900*ms)
	leader, followers := s.Writers()
	for _, follower := range followers {
		pauseFor(s, follower, 90*ms)
	}
	leader.PowerOff()
	return s.Commit(followers[0])
}

func TestARealFaultTeachesNoPatience(t *testing.T) {
	withEachBucket(t, hasty(3), func(_ *testing.T, s *sim.Script, ledger time.Duration) {
		leader, _ := s.Writers()
		leader.Pause()
		s.Run(2 * time.Second)
		leader.Resume()
		s.Run(20 * time.Second)

		leader, followers := s.Writers()
		leader.PowerOff()
		s.Commit(followers[0]).Succeeds(70*ms + ledger)
	})
}

func TestOnlyAMajoritysSilencesLengthenTheWait(t *testing.T) {
	s, _, _ := start(t, hasty(5))
	pause := func(n *sim.Node, d time.Duration) {
		n.Pause()
		s.Run(d)
		n.Resume()
		s.Run(time.Second)
	}
	leader, followers := s.Writers()
	for _, follower := range followers {
		pause(follower, 90*ms)
	}
	leader.PowerOff()
	s.Commit(followers[0]).Succeeds(70 * ms)

	leader.Start()
	s.Run(time.Second)
	pause(s.Leader(), 90*ms) // It loses its term, and its successor does not.
	successor := s.Leader()
	successor.Pause()
	s.HoldTerm(90 * ms)
	successor.Resume()
	s.HoldTerm(time.Second)
}
