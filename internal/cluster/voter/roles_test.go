package voter_test

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

func TestOnlyAWriterHasACore(t *testing.T) {
	for _, role := range []model.Role{model.Reader, model.Compactor} {
		if _, err := voter.New(voter.Config{Self: roster.Member{ID: 1, Role: role}}, voter.Stored{}, time.Time{}); err == nil {
			t.Errorf("a %s was given a Core", role)
		}
	}
}

func TestALearnerForgetsItsLeaderAndNeverCampaigns(t *testing.T) {
	s, _, _ := start(t, writers(3))
	learner := addLearner(s)
	campaigns := count(s, raftpb.MsgPreVote, learner)

	s.Isolate(learner)
	s.Await("it names no leader", timers.Silence+160*ms, func() bool { return learner.Status().Leader == "" })
	s.HoldTerm(5 * time.Second)
	s.Heal()
	s.HoldTerm(time.Second)
	equal(t, "its campaigns", *campaigns, 0)
}

// A late step-down showed in only about one seed of five.
func TestALearnerCountsTowardNoMajority(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for seed := range uint64(40) {
		s := sim.Start(t, sim.Config{Writers: 2, Seed: seed})
		leader, followers := s.Writers()
		addLearner(s)
		followers[0].PowerOff()

		read, change := s.Confirm(leader), s.Commit(leader)
		read.IsRefused(model.NoMajority)
		change.IsInDoubt()
		equal(t, fmt.Sprint("leading in seed ", seed), leader.Status().Leading, false)
	}
}

func TestAPromotedWriterVotesBeforeItKnows(t *testing.T) {
	s, leader, followers := start(t, writers(3))
	joiner := s.Add(model.Writer)
	s.Watch(func(_, to *sim.Node, m *raftpb.Message) bool {
		if to != joiner && configEntry(m) != nil && seat(s, joiner) == roster.Learner {
			s.Cut(leader, joiner)
		}
		return false
	})
	s.Await("it is promoted", time.Second, func() bool { return seat(s, joiner) == roster.Incoming })
	s.Run(5 * ms)
	equal(t, "the seat that it knows of", joiner.Status().Self.Seat, roster.Learner)

	leader.Crash() // Three of the four must now vote.
	s.Commit(followers[0]).Succeeds(time.Second)
}

func TestATransferToANodeWithNoVoteIsRefusedByName(t *testing.T) {
	s, leader, _ := start(t, sim.Config{Writers: 3, Readers: 1})
	s.Ask(leader, sim.Transfer(addLearner(s).Name)).IsRefused(model.Precondition)
	s.Ask(leader, sim.Transfer("reader-4")).IsRefused(model.Precondition)
	s.Ask(leader, sim.Transfer("nobody")).IsRefused(model.NotFound)
	s.HoldTerm(time.Second)
}

func TestMessagesThatASenderMayNotSendAreDropped(t *testing.T) {
	s, leader, followers := start(t, sim.Config{Writers: 3, Readers: 1})
	peer, term := followers[0].Sender(), leader.Status().Term
	reader := voter.Sender{Member: s.Nodes[3].Status().Self, Boot: 1}
	impostor := reader
	impostor.Role = model.Writer
	change := s.NewChange()

	for _, to := range []*sim.Node{leader, followers[1]} {
		forge := func(kind raftpb.MessageType, from, term uint64) *raftpb.Message {
			return &raftpb.Message{Type: kind.Enum(), From: &from, To: new(to.ID()), Term: &term, Entries: []*raftpb.Entry{{Data: change.Command}}}
		}
		to.Deliver(reader, forge(raftpb.MsgHeartbeat, reader.ID, term+1))
		to.Deliver(impostor, forge(raftpb.MsgHeartbeat, reader.ID, term+1))
		to.Deliver(reader, &peerpb.Forward{Term: term, Ops: []*peerpb.Op{{Command: change.Command}}})
		to.Deliver(peer, forge(raftpb.MsgHeartbeat, leader.ID(), term+1)) // in another's name
		to.Deliver(peer, forge(raftpb.MsgTimeoutNow, peer.ID, 0))
		to.Deliver(peer, &raftpb.Message{From: &peer.ID, To: new(to.ID())}) // which decodes as a call to campaign
		for _, kind := range []raftpb.MessageType{raftpb.MsgProp, raftpb.MsgTransferLeader, raftpb.MsgForgetLeader} {
			to.Deliver(peer, forge(kind, peer.ID, 0))
			to.Deliver(peer, forge(kind, peer.ID, term+1))
		}
	}
	campaigns := count(s, raftpb.MsgPreVote, nil)
	s.HoldTerm(time.Second)
	equal(t, "campaigns", *campaigns, 0)
	equal(t, "the forged change", change.Applied, model.Position{})
}

func TestAConfigurationEntryDoesOnlyWhatTheRosterAllows(t *testing.T) {
	s, leader, followers := start(t, sim.Config{Writers: 3, Readers: 1})
	reader := s.Nodes[3].ID()
	forged := &raftpb.ConfChangeV2{
		Context: state.EncodeRoster(&logpb.RosterCommand{Change: &logpb.RosterCommand_Swap{Swap: &logpb.Swap{Promote: reader}}}),
		Changes: []*raftpb.ConfChangeSingle{{NodeId: &reader}}, // With no type, it adds a voter.
	}
	for _, id := range s.View().Roster().Voters().New { // The library would panic on this.
		forged.Changes = append(forged.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &id})
	}
	// Simulated nodes share their entries, so this rewrites the next change in every log.
	var rewritten uint64
	s.Watch(func(_, _ *sim.Node, m *raftpb.Message) bool {
		if entry := configEntry(m); entry != nil && rewritten == 0 {
			rewritten = entry.GetIndex()
			entry.Data, _ = proto.Marshal(forged)
		}
		return false
	})

	joiner := s.Add(model.Writer)
	s.AwaitReady(joiner)
	equal(t, "an entry was rewritten", rewritten > 0, true)
	equal(t, "the reader's seat", seat(s, s.Nodes[3]), roster.Learner)
	leader.Crash()
	s.Commit(followers[0]).Succeeds(promptly)
}
