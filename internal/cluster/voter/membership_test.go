package voter_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// Two writers join by six changes: each is admitted, promoted and settled.
func TestJoinsSurviveAFaultAtEachChange(t *testing.T) {
	need.Long(t)
	for name, strike := range map[string]func(*sim.Script){
		"election": func(s *sim.Script) {
			leader := s.Leader()
			leader.Crash()
			s.After(100*ms, leader.Start)
		},
		"blackout": func(s *sim.Script) {
			for _, n := range s.Nodes {
				n.PowerOff()
				n.Start()
			}
		},
	} {
		for step := range 6 {
			t.Run(fmt.Sprint(name, step), func(t *testing.T) {
				s, _, _ := start(t, writers(3))
				changes := map[uint64]bool{}
				s.Watch(func(_, _ *sim.Node, m *raftpb.Message) bool {
					if entry := configEntry(m); entry != nil {
						changes[entry.GetIndex()] = true
					}
					return false
				})
				s.Add(model.Writer)
				s.Add(model.Writer)
				s.Await("the change is proposed", time.Second, func() bool { return len(changes) > step })

				strike(s)
				s.Run(100 * ms)
				s.AwaitReady(s.Nodes...)
				equal(t, "voters", len(s.View().Roster().Voters().New), 5)
				equal(t, "joint", s.View().Roster().Voters().Joint(), false)
			})
		}
	}
}

func TestAJointConfigurationIsLeftAfterAFailedTransfer(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	s.Drop(raftpb.MsgTimeoutNow, nil, nil)
	joiner := s.Add(model.Writer)
	s.Watch(func(_, to *sim.Node, m *raftpb.Message) bool {
		if to != joiner && configEntry(m) != nil && seat(s, joiner) == roster.Learner && s.Reached["handing over: transfer"] == 0 {
			s.Ask(leader, sim.Transfer(followers[0].Name))
		}
		return false
	})
	s.Await("a joint configuration", time.Second, func() bool { return seat(s, joiner) == roster.Incoming })
	s.Hold("it stays joint during the transfer", 400*ms, func() bool { return seat(s, joiner) == roster.Incoming })
	s.Await("it settles", 200*ms, func() bool { return seat(s, joiner) == roster.Voter })
}

func TestALeaderHandsOverBeforeItIsRemoved(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	removal := s.Ask(followers[0], &peerpb.Op{Remove: leader.ID()})
	commitThroughout(s, followers, 50*ms, promptly)
	removal.Succeeds(50 * ms)
	equal(t, "the reason", s.LastTerm().Reason, "removal")
	equal(t, "its seat", seat(s, leader), absent)
}

func TestAWriterAnswersTheRequestForItsOwnRemoval(t *testing.T) {
	s, leader, _ := start(t, writers(3))
	for _, n := range s.Nodes {
		n.Sync = 60 * ms // A pulse tells it of the removal before the next commit.
	}
	s.Ask(leader, &peerpb.Op{Remove: leader.ID()}).Succeeds(2 * time.Second)
	s.Run(time.Second)
	if leader.Exit == nil {
		t.Fatal("it still runs")
	}
}

func TestARemovalThatLeavesNoLiveMajorityIsRefused(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	followers[0].Crash()
	s.Run(promptly)
	s.Ask(leader, &peerpb.Op{Remove: followers[1].ID()}).IsRefused(model.Precondition)
	s.Ask(leader, &peerpb.Op{Remove: leader.ID()}).IsRefused(model.Precondition)
	s.HoldTerm(time.Second)
}

func TestAWriterRemovedInItsAbsenceIsToldAndDisturbsNobody(t *testing.T) {
	withEachBucket(t, writers(3), func(t *testing.T, s *sim.Script, ledger time.Duration) {
		leader, followers := s.Writers()
		removed := followers[0]
		s.Isolate(removed)
		s.Ask(leader, &peerpb.Op{Remove: removed.ID()}).Succeeds(promptly + ledger)
		s.Run(time.Second)

		s.Heal()
		s.HoldTerm(time.Second)
		if removed.Exit == nil || !strings.Contains(removed.Exit.Error(), "an operator removed this writer") {
			t.Fatalf("it exited with %v", removed.Exit)
		}
	})
}

func TestARemovedWriterDoesNotReturnOnAnEarlierDirectory(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	n, earlier := followers[0], followers[0].Backup()
	n.Wipe()
	n.Start()
	s.AwaitReady(n)
	n.Crash()
	s.Ask(leader, &peerpb.Op{Remove: n.ID()}).Succeeds(time.Second)

	n.RollBack(earlier)
	n.Start()
	s.HoldTerm(3 * time.Second)
	equal(t, "writers", len(s.View().Roster().Writers()), 2)
	if n.Exit == nil || !strings.Contains(n.Exit.Error(), "an operator removed this writer") {
		t.Errorf("it exited with %v", n.Exit)
	}
}

func TestARemovedWriterDoesNotReturnOnADirectoryThatHasStartedOver(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	n, earlier := followers[0], followers[0].Backup()
	first := n.ID()
	n.Wipe()
	n.Start()
	s.AwaitReady(n)
	second := n.ID()

	n.RollBack(earlier)
	n.Start()
	s.Await("it has a new id", 5*time.Second, func() bool { return n.ID() != first && n.ID() != second && n.ID() != 0 })
	n.Crash()
	s.Ask(leader, &peerpb.Op{Remove: second}).Succeeds(time.Second)
	equal(t, "writers after the removal", len(s.View().Roster().Writers()), 2)

	n.Start()
	s.HoldTerm(3 * time.Second)
	equal(t, "writers", len(s.View().Roster().Writers()), 2)
	if n.Exit == nil || !strings.Contains(n.Exit.Error(), "an operator removed this writer") {
		t.Errorf("it exited with %v", n.Exit)
	}
}

func TestARestartReplaysTheChangesBehindItsSnapshot(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	s.Run(2 * time.Second) // Each has saved a snapshot with three voters.
	joiner := s.Add(model.Writer)
	s.AwaitReady(joiner)
	s.Ask(leader, &peerpb.Op{Remove: followers[0].ID()}).Succeeds(promptly)
	s.Commit(leader).Succeeds(promptly)

	for _, n := range s.Nodes {
		n.PowerOff()
	}
	followers[1].Start()
	joiner.Start()
	s.AwaitReady(joiner) // These two are a majority only of the newest voters.
}

func TestAReplacementThatIsReadyStaysSettledThroughARestart(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	followers[0].Wipe()
	followers[0].Start()
	s.AwaitReady(followers[0])

	leader.Wipe() // A joint configuration with the first lost disk would now have no majority.
	for _, n := range followers {
		n.PowerOff()
		n.Start()
	}
	s.AwaitReady(followers...)
}

// Under load, a follower could get commands behind the settlement without word that it has committed.
// Its log would be the longest, and it would wait for a majority of voters of which two are gone.
func TestTheLongestLogKnowsOfASettlement(t *testing.T) {
	need.Long(t)
	for delay := range 12 {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			replaced := followers[0]
			replaced.Wipe()
			replaced.Start()
			var change uint64
			s.Watch(func(_, _ *sim.Node, m *raftpb.Message) bool {
				for _, e := range m.GetEntries() {
					if m.GetType() == raftpb.MsgApp && e.GetIndex() > change && m.GetCommit() < change {
						t.Errorf("entry %d is sent with commit %d, behind the change at %d", e.GetIndex(), m.GetCommit(), change)
					}
					if e.GetType() != raftpb.EntryNormal {
						change = max(change, e.GetIndex())
					}
				}
				return false
			})
			s.Await("the replacement is ready", 10*time.Second, func() bool {
				s.Commit(leader)
				return replaced.Status().Waiting == ""
			})
			s.Intercept = nil
			s.Isolate(replaced)
			s.Commit(leader)
			s.Run(time.Duration(delay) * ms / 4) // Now the other follower may have the longer log.
			leader.Wipe()
			s.Heal()
			s.AwaitSuccessor(leader, 5*time.Second)
		})
	}
}

func TestAJoinerLoadsFromAFollowerThoughTheFirstHintsAreLost(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Tail: shortTail})
	joiner := s.Add(model.Writer)
	hints := s.Drop(raftpb.MsgSnap, leader, joiner)
	heartbeats := count(s, raftpb.MsgHeartbeatResp, joiner)
	s.Run(time.Second)
	atMost(t, "hints, against one for each heartbeat", len(*hints), *heartbeats+1)
	equal(t, "what it has applied", applied(joiner), 0)

	s.Intercept, leader.Served = nil, 0
	s.AwaitReady(joiner)
	equal(t, "snapshots from the leader", leader.Served, 0)
}

func TestWritersThatAreBothBehindDoNotWaitForEachOther(t *testing.T) {
	need.Long(t)
	for first := range 4 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			s, leader, followers := start(t, sim.Config{Writers: 5, Tail: shortTail})
			a, b := followers[first], followers[(first+1)%4]
			for _, n := range []*sim.Node{a, b} {
				s.Drop(raftpb.MsgApp, leader, n)
				s.Drop(raftpb.MsgSnap, leader, n)
			}
			s.Run(4 * time.Second)
			s.Intercept = nil
			mark := applied(leader)
			s.Await("both catch up", time.Second, func() bool { return min(applied(a), applied(b)) >= mark })
		})
	}
}

func TestASnapshotIsAcknowledgedOnlyOnceItIsDurable(t *testing.T) {
	s, leader, followers := start(t, sim.Config{Writers: 3, Tail: shortTail})
	behind := followers[0]
	s.Isolate(behind)
	s.Run(3 * time.Second)
	held, loads := applied(behind), s.Reached["a writer loads a snapshot"]

	behind.StallDisk(true)
	s.Watch(func(from, _ *sim.Node, m *raftpb.Message) bool {
		if from == behind && m.GetType() == raftpb.MsgAppResp && !m.GetReject() && m.GetIndex() > held+1 {
			t.Errorf("it acknowledged index %d", m.GetIndex())
		}
		return false
	})
	s.Heal()
	s.Run(time.Second)
	equal(t, "snapshots loaded", s.Reached["a writer loads a snapshot"]-loads, 1)

	s.Intercept = nil
	behind.StallDisk(false)
	s.Await("it catches up", time.Second, func() bool { return applied(behind) == applied(leader) })
}

func TestARemovalByNameTakesTheWriterThatIsCatchingUpToo(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	n := followers[0]
	n.Wipe()
	s.Drop(raftpb.MsgReadIndexResp, nil, n) // It keeps up, and gets no vote.
	n.Start()
	s.Await("it is a member twice", 10*time.Second, func() bool { return len(s.View().Roster().Writers()) == 4 })
	s.Remove(leader, n.Name).Succeeds(time.Second)
	_, left := s.View().Roster().Named(n.Name)
	equal(t, "a member has its name", left, false)
}
