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
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

func TestTheFirstInRankTakesOverInOneTerm(t *testing.T) {
	for _, fault := range []struct {
		reason string
		strike func(*sim.Node)
		gap    time.Duration
	}{
		{"crash", (*sim.Node).Crash, 15 * ms},
		{"silence", (*sim.Node).PowerOff, timers.Silence + promptly},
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

// It still passes for live as the new term begins, so the ledger could be left to wait for it.
func TestANewLeaderWaitsForNoVoterThatWasLostWithTheLast(t *testing.T) {
	s, leader, followers := start(t, writers(5))
	all(s, func(n *sim.Node) { n.BucketLatency = 0 })
	slices.MaxFunc(followers, func(a, b *sim.Node) int { return cmp.Compare(a.ID(), b.ID()) }).PowerOff()
	leader.Crash()
	s.Commit(s.Select((*sim.Node).Up)[0]).Succeeds(timers.Straggler)
}

// A candidate seals the keys of the open rollups. So one that could stand again and again would fail each of the leader's jobs.
func TestACandidateThatKeepsLosingStandsOnlyOnce(t *testing.T) {
	need.Long(t)
	s, leader, _ := start(t, writers(3))
	var loser *sim.Node
	stood := map[uint64]bool{}
	s.Intercept = func(from, to *sim.Node, message proto.Message) (drop bool) {
		m, _ := message.(*raftpb.Message)
		if m.GetType() == raftpb.MsgVote && (loser == nil || loser == from) {
			loser, stood[m.GetTerm()] = from, true
			leader.Resume()
			return true
		}
		// It hears of no leader, and no leader hears of its term. Its pre-votes still reach everybody.
		return m != nil && (from == loser || to == loser) && m.GetType() != raftpb.MsgPreVote && m.GetType() != raftpb.MsgPreVoteResp
	}
	leader.Pause()
	s.Await("a follower stands", time.Second, func() bool { return loser != nil })
	asked := count(s, raftpb.MsgPreVote, loser)
	s.Run(3 * time.Second)
	s.Commit(leader).Succeeds(time.Second)
	s.Run(30 * time.Second)
	equal(t, "it has gone on asking", *asked > 0, true)
	equal(t, "the times that it has stood", len(stood), 1)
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
