package voter_test

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// commitThroughout sends a change through each node every millisecond, and demands that all succeed.
func commitThroughout(s *sim.Script, nodes []*sim.Node, d, limit time.Duration) (slowest time.Duration) {
	var replies []*sim.Reply
	for range d / ms {
		for _, n := range nodes {
			replies = append(replies, s.Commit(n))
		}
		s.Run(ms)
	}
	for _, reply := range replies {
		reply.Succeeds(limit)
		slowest = max(slowest, reply.Took)
	}
	return slowest
}

func TestChangesWaitOutATransfer(t *testing.T) {
	s, _, followers := start(t, writers(3))
	moved := s.Ask(followers[0], sim.Transfer(followers[1].Name))
	commitThroughout(s, s.Nodes, 40*ms, promptly)
	moved.Succeeds(promptly)
	equal(t, "the leader", s.LastTerm().Leader, followers[1].Name)
	equal(t, "its reason", s.LastTerm().Reason, "transfer")
}

func TestALeaderHandsOverBeforeItStops(t *testing.T) {
	withEachBucket(t, writers(3), func(t *testing.T, s *sim.Script, ledger time.Duration) {
		atMost(t, "the time of a change", stopTheLeader(t, s), min(promptly+ledger, 38*ms)) // Two calls of up to 15 ms, the sync and the hops.
	})
}

func TestALeaderHandsOverBeforeItStopsOnAnEvenBucket(t *testing.T) {
	for seed := range need.Seeds(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withEachBucket(t, sim.Config{Writers: 3, Seed: seed}, func(t *testing.T, s *sim.Script, _ time.Duration) {
				s.Manners.Even = true
				atMost(t, "the time of a change", stopTheLeader(t, s), promptly)
			})
		})
	}
}

func TestResignHandsOver(t *testing.T) {
	sim.InSeeds(t, 4, func(t *testing.T, seed uint64) {
		s := sim.Start(t, sim.Config{Writers: 3, Seed: seed})
		leader := s.Leader()
		s.Resign(leader).Succeeds(timers.Handover)
		equal(t, "another writer leads", s.Leader() != nil && s.Leader() != leader, true)
		s.Commit(leader).Succeeds(time.Second)
		equal(t, "it leads again", s.Leader() == leader, false)
	})
}

// stopTheLeader returns the longest that a change took meanwhile.
func stopTheLeader(t *testing.T, s *sim.Script) time.Duration {
	leader, followers := s.Writers()
	leader.Terminate()
	slowest := commitThroughout(s, followers, 40*ms, promised)
	equal(t, "it is up", leader.Up(), false)
	equal(t, "the reason", s.LastTerm().Reason, "shutdown")
	return slowest
}

// The handover itself delays no change by more than a few round trips. After it the rest are soon
// a bare majority, where a change may wait for the write of the ledger that is under way, and then for its own.
func TestTheHandoverOfALeaderThatStopsIsPromptInEverySeed(t *testing.T) {
	for seed := range need.Seeds(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withEachBucket(t, sim.Config{Writers: 3, Seed: seed}, func(t *testing.T, s *sim.Script, ledger time.Duration) {
				leader, followers := s.Writers()
				leader.Terminate()
				var during []*sim.Reply
				for !followers[0].Status().Leading && !followers[1].Status().Leading {
					atMost(t, "the time without a successor", time.Duration(len(during)/2)*ms, promptly)
					during = append(during, s.Commit(followers[0]), s.Commit(followers[1]))
					s.Run(ms)
				}
				commitThroughout(s, followers, 40*ms, max(promptly, 2*ledger/3+8*ms))
				for _, reply := range during {
					reply.Succeeds(promptly)
				}
				equal(t, "it is up", leader.Up(), false)
				equal(t, "the reason", s.LastTerm().Reason, "shutdown")
			})
		})
	}
}

func TestALostCallToCampaignCostsOneTimeoutAndALateOneNothing(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	lost := s.Drop(raftpb.MsgTimeoutNow, leader, nil)
	moved := s.Ask(leader, sim.Transfer(followers[0].Name))
	s.Run(promptly)
	s.Commit(leader).Succeeds(550 * ms)
	moved.IsInDoubt()

	followers[0].Deliver(leader.Sender(), (*lost)[0])
	s.HoldTerm(time.Second)
}

func TestATransferRightBehindAChangeOfVotersSucceeds(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	target, joiner := followers[0], s.Add(model.Writer)
	var settlement uint64
	var moved *sim.Reply
	// The target pauses once it has the change, so it would hear of the commit and the call at once.
	s.Watch(func(from, to *sim.Node, m *raftpb.Message) bool {
		if entry := configEntry(m); entry != nil && to == target && seat(s, joiner) == roster.Incoming {
			settlement = entry.GetIndex()
		}
		if from == target && m.GetType() == raftpb.MsgAppResp && settlement != 0 && m.GetIndex() >= settlement && moved == nil {
			target.Pause()
			s.After(promptly, target.Resume)
			moved = s.Ask(leader, sim.Transfer(target.Name))
		}
		return false
	})
	s.Await("the transfer is asked for", time.Second, func() bool { return moved != nil })

	moved.Succeeds(pulseAndAnswer)
	equal(t, "handovers that timed out", s.Reached["the handover timed out"], 0)
	s.AwaitReady(joiner)
}

func TestTransfersDoNotKeepAnIsolatedLeaderInOffice(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	s.Isolate(leader)
	for i := 0; leader.Status().Leading; i++ {
		atMost(t, "its time in office", time.Duration(i)*50*ms, 2500*ms)
		s.Ask(leader, sim.Transfer(followers[i%2].Name))
		s.Run(50 * ms)
	}
}

func TestASickLeaderHandsOverOnceAndStaysAway(t *testing.T) {
	need.Long(t)
	for source, sickness := range map[string]struct {
		strike func(*sim.Node)
		within time.Duration
	}{
		"load":   {func(n *sim.Node) { n.Load = 2 }, pulseAndAnswer},
		"disk":   {func(n *sim.Node) { n.StallDisk(true) }, 600 * ms},
		"bucket": {func(n *sim.Node) { n.BucketDown = true }, 2 * time.Second},
	} {
		t.Run(source, func(t *testing.T) {
			withEachBucket(t, writers(3), func(t *testing.T, s *sim.Script, ledger time.Duration) {
				leader, followers := s.Writers()
				within := sickness.within
				if source == "disk" { // The other two are then a bare majority.
					within += ledger
				}
				s.Run(3 * time.Second)
				sickness.strike(leader)
				equal(t, "the reason", s.AwaitSuccessor(leader, within).Reason, "sick: "+source)
				s.HoldTerm(20 * time.Second)
				s.Commit(followers[0]).Succeeds(promptly)
			})
		})
	}
}

func TestTheLeadGoesToTheHealthiestWriter(t *testing.T) {
	s, leader, followers := start(t, writers(5))
	for _, n := range followers[:3] {
		n.Load = 0.8
	}
	s.Run(100 * ms)
	leader.Load = 2
	equal(t, "the new leader", s.AwaitSuccessor(leader, pulseAndAnswer).Leader, followers[3].Name)
}

func TestTroubleThatAllShareMovesNothing(t *testing.T) {
	need.Long(t)
	for name, strike := range map[string]func(*sim.Node){
		"load":   func(n *sim.Node) { n.Load = 2 },
		"disk":   func(n *sim.Node) { n.Sync = 400 * ms },
		"bucket": func(n *sim.Node) { n.BucketDown = true },
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, _ := start(t, writers(3))
			for _, n := range s.Nodes {
				strike(n)
			}
			s.HoldTerm(30 * time.Second)
			s.Commit(leader).Succeeds(2 * time.Second)
		})
	}
}

func TestTheCoolDownDoublesWhileTheLoadFollowsTheLead(t *testing.T) {
	need.Long(t)
	s, leader, _ := start(t, writers(5))
	for coolDown := time.Duration(0); coolDown <= 32*time.Second; coolDown = max(2*time.Second, 2*coolDown) {
		began := s.Now()
		leader.Load = 2
		s.AwaitSuccessor(leader, coolDown+pulseAndAnswer)
		atMost(t, "the time by which it left early", coolDown-(s.Now()-began), promptly)
		leader.Load, leader = 0, s.Leader()
	}

	leader.StallDisk(true) // This cannot be the load, and waits for no cool-down.
	s.AwaitSuccessor(leader, 600*ms)
}

func TestRepeatedTransfersThatFailLeaveTimeForChanges(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	s.Drop(raftpb.MsgTimeoutNow, nil, nil)
	for range 8 {
		s.Ask(leader, sim.Transfer(followers[0].Name))
	}
	s.Run(promptly)
	s.Commit(leader).Succeeds(timers.Handover + promptly)
}

// A writer is down, so the followers that restart stay in doubt.
func TestAHandoverAmongWritersInDoubtTakesOneBallot(t *testing.T) {
	s, leader, f := start(t, writers(5))
	f[3].Crash()
	for _, n := range f[:3] {
		n.Crash()
		n.Start()
		s.AwaitReady(n)
		s.Run(time.Second)
	}
	preVotes := count(s, raftpb.MsgPreVote, nil)
	s.Ask(leader, sim.Transfer(f[1].Name)).Succeeds(time.Second)
	equal(t, "the reason", s.AwaitSuccessor(leader, promptly).Reason, "transfer")
	equal(t, "pre-votes", *preVotes, 0)
}

// Under load the entries and their answers are mostly on the wire, where no pulse shows them.
func TestAHandoverOnVeryLongLinksIsNotCalledOff(t *testing.T) {
	need.Long(t)
	s, leader, f := start(t, writers(5))
	f[3].Crash()
	for ; s.Delay < 500*ms; s.Delay += 10 * ms {
		s.Run(50 * ms)
	}
	for _, to := range f[:3] {
		offerChanges(s, leader, 3*time.Second)
		s.Ask(leader, sim.Transfer(to.Name))
		offerChanges(s, f[0], 3*time.Second)
		equal(t, "the new leader", s.AwaitSuccessor(leader, promised).Leader, to.Name)
		leader = to
	}
	equal(t, "handovers that timed out", s.Reached["the handover timed out"], 0)
}
