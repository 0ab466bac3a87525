package voter_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/model"
)

func TestTheFirstInRankTakesOverInOneTerm(t *testing.T) {
	for _, fault := range []struct {
		reason string
		strike func(*sim.Node)
		gap    time.Duration
	}{
		{"crash", (*sim.Node).Crash, 15 * ms},
		{"silence", (*sim.Node).PowerOff, 130 * ms},
	} {
		for seed := range need.Seeds(5) {
			t.Run(fmt.Sprint(fault.reason, seed), func(t *testing.T) {
				s, leader, followers := start(t, sim.Config{Writers: 5, Seed: seed})
				first := slices.MinFunc(followers, func(a, b *sim.Node) int { return cmp.Compare(a.ID(), b.ID()) })
				s.Run(100 * ms)
				term := s.LastTerm().Term

				fault.strike(leader)
				s.Commit(followers[3]).Succeeds(fault.gap)
				equal(t, "the new leader", s.Leader().Name, first.Name)
				equal(t, "its term", s.LastTerm().Term, term+1)
				equal(t, "its reason", s.LastTerm().Reason, fault.reason)
			})
		}
	}
}

func TestTheNextSuccessorStandsWhenTheFirstIsLostToo(t *testing.T) {
	need.Long(t)
	for lost := range 4 {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			withEachBucket(t, writers(5), func(_ *testing.T, s *sim.Script, ledger time.Duration) {
				leader, followers := s.Writers()
				followers[lost].PowerOff()
				leader.Crash()
				s.Commit(followers[(lost+1)%4]).Succeeds(50*ms + ledger)
			})
		})
	}
}

func TestOneBadLinkCausesNoElection(t *testing.T) {
	need.Long(t)
	for name, cut := range map[string]func(s *sim.Script, leader, follower *sim.Node){
		"to a follower":   func(s *sim.Script, leader, follower *sim.Node) { s.Cut(leader, follower) },
		"from a follower": func(s *sim.Script, leader, follower *sim.Node) { s.Cut(follower, leader) },
		"both ways":       func(s *sim.Script, leader, follower *sim.Node) { s.Cut(leader, follower); s.Cut(follower, leader) },
		"isolated":        func(s *sim.Script, _, follower *sim.Node) { s.Isolate(follower) },
		"closed":          func(s *sim.Script, leader, follower *sim.Node) { s.Reset(leader, follower) },
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			cut(s, leader, followers[0])
			s.HoldTerm(10 * time.Second)
			s.Commit(leader).Succeeds(promptly)
			s.Heal()
			s.HoldTerm(time.Second)
		})
	}
}

func TestAnIsolatedLeaderStepsDownAndRefuses(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	s.Isolate(leader)
	s.Await("it steps down", 1600*ms, func() bool { return !leader.Status().Leading })
	s.Commit(leader).IsRefused(model.NoMajority)
	s.Confirm(leader).IsRefused(model.NoMajority)

	s.Heal()
	s.HoldTerm(time.Second)
}

func TestALateMessageRevivesNoLeaderThatHasSteppedDown(t *testing.T) {
	for _, kind := range []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgHeartbeat} {
		t.Run(kind.String(), func(t *testing.T) {
			s, leader, followers := start(t, writers(5))
			stranded := followers[0]
			late := s.Drop(kind, leader, stranded)
			for _, n := range followers[1:] {
				n.PowerOff()
			}
			s.Commit(leader).IsInDoubt()
			s.Run(3 * time.Second)
			stranded.Deliver(leader.Sender(), (*late)[0])
			s.Commit(stranded).IsRefused(model.NoMajority)
			stranded.Deliver(leader.Sender(), (*late)[0])
			s.Hold("it names no leader", 50*ms, func() bool { return stranded.Status().Leader == "" })
		})
	}
}

func TestALateSnapshotRevivesNoLeaderThatHasSteppedDown(t *testing.T) {
	s, leader, followers := start(t, sim.Config{Writers: 5, Tail: shortTail})
	stranded := followers[0]
	late := s.Drop(raftpb.MsgSnap, leader, stranded)
	s.Isolate(stranded)
	s.Run(3 * time.Second)
	s.Heal()
	s.Await("it needs a snapshot", time.Second, func() bool { return len(*late) > 0 })
	for _, n := range followers[1:] {
		n.PowerOff()
	}
	s.Run(4 * time.Second)
	stranded.Deliver(leader.Sender(), (*late)[0])
	s.Commit(stranded).IsRefused(model.NoMajority)
}

func TestALeaderWhoseHeartbeatsAloneGetThroughGivesUp(t *testing.T) {
	for seed := range need.Seeds(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, leader, followers := start(t, sim.Config{Writers: 3, Seed: seed})
			s.Drop(raftpb.MsgApp, leader, nil)
			s.AwaitSuccessor(leader, 4*time.Second)
			s.Commit(followers[0]).Succeeds(promptly)
			s.HoldTerm(5 * time.Second)
		})
	}
}

func TestALeaderGivesUpThoughAPeerWaitsForASnapshot(t *testing.T) {
	s, leader, followers := start(t, sim.Config{Writers: 5, Tail: shortTail})
	hints := s.Drop(raftpb.MsgSnap, leader, followers[0])
	s.Isolate(followers[0])
	s.Run(3 * time.Second)
	s.Heal()
	s.Await("it needs a snapshot", time.Second, func() bool { return len(*hints) > 0 })
	s.Drop(raftpb.MsgApp, leader, nil)
	s.AwaitSuccessor(leader, 4*time.Second)
}

func TestALeaderGivesUpThoughItsPeersDisksWereSickJustNow(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	for _, stalled := range []bool{true, false} {
		s.Run(3 * time.Second)
		for _, n := range s.Nodes {
			n.StallDisk(stalled)
		}
	}
	s.Drop(raftpb.MsgApp, leader, nil)
	s.AwaitSuccessor(leader, 4*time.Second)
}

func TestALeaderGivesUpThoughItsLastEntriesArrived(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	s.Drop(raftpb.MsgAppResp, nil, leader)
	s.Commit(leader)
	s.Run(promptly)
	s.Intercept = nil
	s.Drop(raftpb.MsgApp, leader, nil)
	s.AwaitSuccessor(leader, 4*time.Second)
}

func TestSlowDisksAreNotTakenForABadLink(t *testing.T) {
	need.Long(t)
	s, _, _ := start(t, writers(3))
	for _, n := range s.Nodes {
		n.Sync = 1200 * ms
	}
	s.Run(time.Minute)
	for event := range s.Reached { // A leader may hand over, or step down with no successor.
		if strings.HasSuffix(event, "sick: links") {
			t.Errorf("a leader blamed its links: %s", event)
		}
	}
}

func TestALeaderThatWakesFromAPauseDecidesNothing(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	leader.Pause()
	s.Isolate(leader)
	s.Commit(followers[0]).Wait()
	s.Commit(followers[0]).Succeeds(promptly)

	leader.Resume()
	read, change := s.Confirm(leader), s.Commit(leader)
	s.Run(ms)
	equal(t, "it believes that it leads", leader.Status().Leading, true)
	read.IsRefused(model.NoMajority)
	change.IsInDoubt()
}

func TestFollowersThatWakeFromAPauseBlameNobody(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	for _, n := range s.Nodes {
		n.Pause()
	}
	s.Run(time.Minute)
	for _, n := range s.Nodes {
		if n != leader {
			n.Resume()
		}
	}
	s.Run(promptly)
	leader.Resume()
	campaigns := count(s, raftpb.MsgPreVote, nil)
	s.HoldTerm(200 * ms)
	equal(t, "campaigns", *campaigns, 0)
}

func TestPatienceFitsTheJitterSeen(t *testing.T) {
	need.Long(t)
	withEachBucket(t, writers(3), func(_ *testing.T, s *sim.Script, ledger time.Duration) {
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
	s, leader, followers := start(t, writers(3))
	term := leader.Status().Term
	leader.Pause()
	s.After(60*ms, leader.Resume)
	commitThroughout(s, followers, 100*ms, 70*ms+promptly) // The followers may be a bare majority for a moment.
	s.Run(time.Second)
	atMost(t, "new terms", int(leader.Status().Term-term), 1)
}

// With no shorter pause to announce them, only the first costs a term.
func TestPatienceFitsTheJitterSeenWithNoWarning(t *testing.T) {
	s, _, _ := start(t, writers(3))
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
		s, first, _ := start(t, writers(5))
		pauseFor(s, first, 25*ms, 35*ms, 55*ms, 95*ms, 175*ms)
		equal(t, "the leader after its near misses", s.Leader().Name, first.Name)
		failOverAfterOthersPauses(s).Succeeds(70 * ms)
	})
	t.Run("pauses just short of the wait", func(t *testing.T) {
		s, first, _ := start(t, writers(5))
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
	withEachBucket(t, writers(3), func(_ *testing.T, s *sim.Script, ledger time.Duration) {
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
	s, _, _ := start(t, writers(5))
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

func TestASickWriterLeavesTheElectionToAHealthyOne(t *testing.T) {
	for sick := range 2 {
		t.Run(fmt.Sprint(sick), func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			followers[sick].Load = 2
			s.Run(15 * ms) // It knows, and its peers may not.
			leader.Crash()
			equal(t, "the new leader", s.AwaitSuccessor(leader, 60*ms).Leader, followers[1-sick].Name)
		})
	}
}

func TestASickWriterWithTheOnlyFullLogStillStands(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	followers[0].Load = 2
	s.Drop(raftpb.MsgApp, leader, followers[1])
	s.Commit(leader).Succeeds(38 * ms) // The wait for the straggler and a tick, a call of up to 15 ms, the sync and the hops.
	s.Run(100 * ms)

	leader.Crash()
	equal(t, "the new leader", s.AwaitSuccessor(leader, 3*time.Second).Leader, followers[0].Name)
}

func TestAChangeWaitsForOneCallAfterAStraggler(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	s.Manners.Even, leader.BucketLatency = true, 7*ms
	s.Drop(raftpb.MsgApp, leader, followers[1])
	s.Commit(leader).Succeeds(promptly)
}

// Each of two writers ranks itself first, since each hears that the other is strained.
func TestWritersThatDisagreeOnTheirRanksStillElect(t *testing.T) {
	for seed := range need.Seeds(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, leader, followers := start(t, sim.Config{Writers: 3, Seed: seed})
			s.Latency = 12 * ms
			s.Intercept = func(_, _ *sim.Node, m proto.Message) bool {
				if pulse, ok := m.(*peerpb.Pulse); ok {
					pulse.Health = &peerpb.Health{Load: 0.9}
				}
				return false
			}
			s.Run(200 * ms)
			leader.Crash()
			s.AwaitSuccessor(leader, 3*time.Second)
			s.Commit(followers[0]).Succeeds(time.Second)
		})
	}
}

// Each freeze ends a moment after its failover, and so lasts little longer than the wait that pauses have taught.
func TestFaultsThatHealAfterTheirFailoverLengthenNoWait(t *testing.T) {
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
		s.Run(100 * ms)
		leader.Resume()
		s.Run(time.Second)
	}
}

// A leader that wakes is some hundred entries behind, and is needed for a strong quorum at the next fault.
func TestAWriterThatWasFrozenCatchesUpAtOnce(t *testing.T) {
	for seed := range need.Seeds(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, frozen, f := start(t, sim.Config{Writers: 5, Seed: seed})
			s.Latency = ms
			all(s, func(n *sim.Node) { n.Sync = 5 * ms })
			load := func(d time.Duration) {
				for i := range d / (2 * ms) {
					s.Commit(f[i%4])
					s.Run(2 * ms)
				}
			}
			frozen.Pause()
			load(600 * ms)
			frozen.Resume()
			load(120 * ms)
			for range 5 {
				saved := applied(s.Leader())
				load(promptly)
				equal(t, "it keeps up", applied(frozen) >= saved, true)
			}
		})
	}
}

// The restarted writer has missed the ballot, and with its old disk it is not live until some leader has been elected.
func TestACandidateWaitsForNoDeadDiskOnceARestartedWriterCouldVote(t *testing.T) {
	for seed := range need.Seeds(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, leader, f := start(t, sim.Config{Writers: 5, Seed: seed})
			old := leader.Backup()
			f[0].Crash()
			s.Commit(leader).Succeeds(time.Second)
			var stalled *sim.Node
			s.Watch(func(_, to *sim.Node, m *raftpb.Message) (drop bool) {
				if m.GetType() == raftpb.MsgVote && stalled == nil && to.Up() {
					stalled = to
					to.StallDisk(true)
				}
				return false
			})
			leader.Crash()
			s.Await("a ballot begins", time.Second, func() bool { return stalled != nil })
			s.Run(time.Second)
			leader.RollBack(old)
			leader.Start()
			atMost(t, "time with no change saved", outage(s, 100*ms, 2*promised, leader), promised)
		})
	}
}
