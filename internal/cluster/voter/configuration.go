package voter

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// Raft's configuration is a function of the roster. A configuration entry carries a roster command,
// and what Raft is told on apply is the difference that the command made, never what the entry
// claims. So the roster's veto cannot be bypassed, and a vetoed or malformed entry changes nothing.

// StateEntry returns what the state machine sees of a log entry.
func StateEntry(e *raftpb.Entry) state.Entry {
	entry := state.Entry{Index: e.GetIndex(), Term: e.GetTerm()}
	var cc raftpb.ConfChangeV2
	if e.GetType() == raftpb.EntryNormal {
		entry.Data = e.GetData()
	} else if proto.Unmarshal(e.GetData(), &cc) == nil {
		entry.Data, entry.Reconfigures = cc.GetContext(), true
	}
	return entry
}

// rosterEntry returns the log entry that takes the roster from before to after.
func rosterEntry(cmd *logpb.RosterCommand, before, after roster.Roster) *raftpb.Entry {
	data := state.EncodeRoster(cmd)
	if !roster.Reconfigures(cmd) {
		return &raftpb.Entry{Data: data}
	}
	cc := confChange(before, after)
	cc.Context = data
	data, err := proto.Marshal(cc)
	must(err)
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data}
}

func enrolment(enrol *logpb.Enrol) *raftpb.Entry {
	return &raftpb.Entry{Data: state.EncodeRoster(&logpb.RosterCommand{Change: &logpb.RosterCommand_Enrol{Enrol: enrol}})}
}

// reconfigure brings Raft into line with the roster after a configuration entry.
func (c *Core) reconfigure(before roster.Roster) {
	if before.Reconfigured != c.roster.Reconfigured {
		c.raft.ApplyConfChange(confChange(before, c.roster))
	}
}

// learnConfiguration takes a peer's word that a change of voters in this log has committed. Without a
// leader to say so, the longest log could be held to a configuration whose majority is gone for good.
// The library hears of a commit only from a leader, so the peer plays one for a single message.
func (c *Core) learnConfiguration(from *contact, pulse *peerpb.Pulse) {
	status := c.raft.BasicStatus()
	if !c.takesPartWith(from) || status.Lead != raft.None || pulse.GetReconfigured() <= status.GetCommit() {
		return
	}
	if term, err := c.log.Term(pulse.GetApplied()); err == nil && term == pulse.GetAppliedTerm() {
		c.Logger.Info("a peer knows of newer voters", "peer", from.Name)
		c.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(from.ID), Term: status.Term, Commit: new(pulse.GetApplied())})
		_ = c.raft.ForgetLeader() // It cannot fail.
	}
}

// confChange returns the difference between two rosters that are one command apart. A joint
// configuration is left explicitly, because the library's automatic leave can stall.
func confChange(before, after roster.Roster) *raftpb.ConfChangeV2 {
	cc := &raftpb.ConfChangeV2{}
	if before.Voters().Joint() {
		return cc
	}
	if after.Voters().Joint() {
		cc.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	change := func(kind raftpb.ConfChangeType, id uint64) {
		cc.Changes = append(cc.Changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: &id})
	}
	for _, m := range after.Writers() {
		switch _, known := before.Member(m.ID); {
		case !known:
			change(raftpb.ConfChangeAddLearnerNode, m.ID)
		case m.Seat == roster.Incoming:
			change(raftpb.ConfChangeAddNode, m.ID)
		}
	}
	for _, m := range before.Writers() {
		if now, ok := after.Member(m.ID); !ok || now.Seat == roster.Outgoing {
			change(raftpb.ConfChangeRemoveNode, m.ID)
		}
	}
	return cc
}

func confState(r roster.Roster) *raftpb.ConfState {
	voters := r.Voters()
	cs := &raftpb.ConfState{Voters: voters.New, VotersOutgoing: voters.Old, AutoLeave: new(false)}
	for _, m := range r.Writers() {
		if m.Seat == roster.Learner {
			cs.Learners = append(cs.Learners, m.ID)
		}
	}
	return cs
}
