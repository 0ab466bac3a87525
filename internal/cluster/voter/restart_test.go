package voter_test

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// losses are the ways in which a disk loses what was written since a backup.
var losses = map[string]func(*sim.Node, sim.Directory){
	"wiped":       func(n *sim.Node, _ sim.Directory) { n.Wipe() },
	"rolled back": (*sim.Node).RollBack,
}

func TestALostDiskIsReplacedUnderTheSameLeader(t *testing.T) {
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			n := followers[0]
			id, backup := n.ID(), n.Backup()
			s.Commit(leader).Succeeds(promptly)

			lose(n, backup)
			n.Start()
			s.HoldTerm(2 * time.Second)
			s.AwaitReady(n)
			equal(t, "its old id votes", s.View().Roster().Voters().Has(id), false)
		})
	}
}

func TestAnOldDiskIsKeptIfAnotherWriterHasJustFrozen(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	old := followers[0]
	id, backup := old.ID(), old.Backup()
	s.Commit(leader).Succeeds(promptly)

	old.RollBack(backup)
	old.Start()
	followers[1].Pause()
	s.Run(3 * time.Second)
	s.Commit(old).Succeeds(time.Second)
	equal(t, "its id", old.ID(), id)
}

func TestADiskThatLostAnUncommittedAcknowledgementStartsOver(t *testing.T) {
	s, leader, followers := start(t, writers(5))
	n := followers[0]
	for _, other := range followers[1:] {
		s.Drop(raftpb.MsgApp, leader, other)
	}
	s.Run(promptly)
	backup := n.Backup()
	s.Commit(leader) // The leader would go on counting its acknowledgement toward a majority.
	s.Run(promptly)

	n.BucketDown = true
	n.RollBack(backup)
	n.Start()
	s.Await("it starts over", 200*ms, func() bool { return s.Reached["start over"] == 1 })
}

func TestALostDiskHelpsNoLaggingWriterToWin(t *testing.T) {
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			n, lagging, backup := followers[0], followers[1], followers[0].Backup()
			s.Isolate(lagging)
			s.Commit(leader).Succeeds(promptly + leader.BucketLatency) // A bare majority writes the ledger.
			s.Run(1200 * ms)                                           // The witnesses have seen it.

			leader.PowerOff()
			lose(n, backup)
			n.Start()
			s.Heal()
			s.Hold("nobody leads", 15*time.Second, func() bool { return s.Leader() == nil })
			leader.Start()
			s.AwaitReady(s.Nodes...)
		})
	}
}

func TestACopyFromBeforeTheDirectoryJoinedStartsOver(t *testing.T) {
	s, _, _ := start(t, writers(3))
	n := s.Nodes[0]
	n.Wipe()
	n.Start()
	s.Await("it has an id", time.Second, func() bool { return n.ID() != 0 })
	early := n.Backup()
	s.AwaitReady(n)
	s.Run(2 * time.Second)

	n.RollBack(early)
	n.Start()
	s.AwaitReady(n)
	equal(t, "starts over", s.Reached["start over"], 1)
}

func TestACommitIndexBeyondTheLogStartsOver(t *testing.T) {
	genesis := statetest.Genesis()
	cfg := voter.Config{Self: genesis.View().Roster().Members[0], Replica: replica.New(), Logger: slog.New(slog.DiscardHandler)}
	_, err := voter.New(cfg, voter.Stored{State: genesis, HardState: &raftpb.HardState{Commit: new(uint64(9))}}, time.Time{})
	equal(t, "starts over", errors.Is(err, voter.ErrStartOver), true)
}

func TestAllWritersRestartWithoutTheBucket(t *testing.T) {
	s, _, _ := start(t, writers(5))
	for _, n := range s.Nodes {
		n.PowerOff()
		n.BucketDown = true
		n.Start()
	}
	s.Await("a leader", 500*ms, func() bool { return s.Leader() != nil })
}

func TestABareMajorityThatRestartsWaitsForTheWitnessesAndSaysSo(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	leader.PowerOff()
	for _, n := range followers {
		n.PowerOff()
		n.BucketDown = true
		n.Start()
	}
	s.Hold("nobody leads", 5*time.Second, func() bool { return s.Leader() == nil })
	equal(t, "it names the bucket", strings.Contains(followers[0].Status().Waiting, "bucket"), true)

	followers[0].BucketDown, followers[1].BucketDown = false, false
	s.Await("a leader", time.Second, func() bool { return s.Leader() != nil })
}

func TestTheLongerLogOfAWriterThatCannotWinBarsNoElection(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	s.Isolate(leader)
	for _, n := range followers {
		n.PowerOff()
	}
	s.Commit(leader).IsInDoubt()
	s.Drop(raftpb.MsgPreVote, leader, nil)
	s.Heal()
	for _, n := range followers {
		n.Start()
	}
	s.Await("both are cleared", time.Second, func() bool { return s.Reached["cleared to take part: the bucket"] == 2 })
	for _, n := range followers {
		s.Cut(n, leader) // They still hear of its log.
	}
	s.AwaitSuccessor(leader, 5*time.Second)
}

func TestASecondProcessOnACopyIsTurnedAway(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	twin, objections := followers[0].Sender(), 0
	twin.Boot++
	s.Intercept = func(_, _ *sim.Node, m proto.Message) bool {
		if pulse, ok := m.(*peerpb.Pulse); ok && pulse.GetObjection() == peerpb.Objection_OBJECTION_DUPLICATE && pulse.GetYourBoot() == twin.Boot {
			objections++
		}
		return false
	}
	for range 100 {
		leader.Deliver(twin, &peerpb.Pulse{})
		leader.Deliver(twin, &raftpb.Message{Type: raftpb.MsgVote.Enum(), From: &twin.ID, To: new(leader.ID()), Term: new(uint64(99))})
		s.HoldTerm(50 * ms)
	}
	atMost(t, "messages that it sent without an objection", 200-objections, 10)
	equal(t, "the first process runs", followers[0].Up(), true)
}

func TestTheLateWordsOfADeadProcessDoNotStopItsSuccessor(t *testing.T) {
	for name, end := range map[string]func(*sim.Node){"restarted": (*sim.Node).PowerOff, "wiped": (*sim.Node).Wipe} {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := start(t, writers(3))
			n, dead := followers[0], followers[0].Sender()
			end(n)
			n.Start()
			for range 100 {
				leader.Deliver(dead, &peerpb.Pulse{Trusted: true})
				s.Run(100 * ms)
			}
			s.AwaitReady(n)
		})
	}
}

func TestAWriterWithTheNameOfALiveOneIsTurnedAway(t *testing.T) {
	s, _, followers := start(t, writers(3))
	namesake := s.Add(model.Writer)
	namesake.Alias = followers[0].Name
	s.Await("it exits", 4*time.Second, func() bool { return namesake.Exit != nil })
	equal(t, "it is told why", strings.Contains(namesake.Exit.Error(), "belongs to another member"), true)
	equal(t, "writers", len(s.View().Roster().Writers()), 3)
}

// Its log is the old leader's, and the new leader saw it acknowledge other entries at those indexes.
func TestARolledBackTailThatDivergesIsNeverCommitted(t *testing.T) {
	s, old, _ := start(t, sim.Config{Writers: 3, Tail: shortTail})
	s.Isolate(old)
	for range 40 {
		s.Commit(old)
	}
	s.Run(promptly)
	backup := old.Backup()
	old.Crash()
	s.AwaitSuccessor(old, time.Second)
	s.Heal()
	old.Start()
	s.AwaitReady(old)
	old.Crash()
	for range 40 {
		s.Commit(s.Leader())
	}
	s.Run(time.Second) // The leader trims the entry that it last saw acknowledged.

	old.BucketDown = true
	old.RollBack(backup)
	old.Start()
	s.Run(time.Second)
	old.BucketDown = false
	s.AwaitReady(old)
}

// Each snapshot takes so long to store that the tail has moved on by more entries than it stretches to.
func TestAWriterWithASlowDiskCatchesUpFromOneSnapshot(t *testing.T) {
	s, leader, followers := start(t, sim.Config{Writers: 5, Tail: shortTail})
	slow, fetched := followers[0], s.Reached["fetching a snapshot"]
	s.Isolate(slow)
	offerChanges(s, leader, time.Second)
	slow.Sync = 400 * ms
	s.Heal()
	offerChanges(s, leader, 5*time.Second)
	saved := applied(leader)
	offerChanges(s, leader, 2*time.Second)
	equal(t, "it keeps up", applied(slow) >= saved, true)
	equal(t, "the snapshots that it has fetched", s.Reached["fetching a snapshot"]-fetched, 1)
}
