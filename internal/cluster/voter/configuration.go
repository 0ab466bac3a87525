package voter

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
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
	if !roster.Reconfigures(cmd) {
		return rosterCommand(cmd)
	}
	cc := confChange(before, after)
	cc.Context = state.EncodeRoster(cmd)
	data, err := proto.Marshal(cc)
	must(err)
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data}
}

func rosterCommand(cmd *logpb.RosterCommand) *raftpb.Entry {
	return &raftpb.Entry{Data: state.EncodeRoster(cmd)}
}

// changes follows the changes of voters in the log.
//
// A change of voters takes effect when it is applied, and the commit index is written only with the
// next entry. So writers that restart may disagree on the voters. If the longest log were the one that
// had not heard, it could wait for ever for a majority of voters that are gone. Two rules prevent that:
//
//   - A leader appends no command behind a change until it has applied the change. So a log that holds
//     a later command also holds that commit index.
//   - A change is reported as done only once such a command is saved.
type changes struct {
	// last is the index of the last change that was appended. It may since have been overwritten.
	last uint64
	// command is the index of the last command that was applied, changes aside.
	command uint64
	// seated is the index at which this node first found itself a settled voter, or zero.
	seated uint64
}

func (ch *changes) appended(entries []*raftpb.Entry) {
	for _, e := range entries {
		if e.GetType() != raftpb.EntryNormal {
			ch.last = e.GetIndex()
		}
	}
}

func (ch *changes) applied(e state.Entry) {
	if len(e.Data) > 0 && !e.Reconfigures {
		ch.command = e.Index
	}
}

// lasts reports whether the change that was applied at index would outlast a loss of power.
func (ch *changes) lasts(index uint64) bool { return ch.command > index }

// adoptVoters follows a change of the roster's writers.
func (c *Core) adoptVoters() {
	writers := c.roster.Writers()
	c.quorums = trust.Quorums{Configuration: trust.Configuration{Voters: c.roster.Voters(), Index: c.roster.Reconfigured}, Alone: len(writers) == 1 && !c.roster.Formed}
	if self, _ := c.roster.Member(c.Self.ID); self.Seat == roster.Voter && c.changes.seated == 0 {
		c.changes.seated = max(1, c.roster.Reconfigured)
	}
	for _, m := range writers {
		if c.peers.byID[m.ID] == nil { // The roster's address may be older than the one that is known.
			c.Introduce(m)
		}
	}
	c.peers.pulseSoon() // A new voter that the others do not yet rank would split the next vote.
}

// CheckVoters returns an error unless Raft's configuration is the roster's. They differ only while a
// snapshot is on its way to the disk.
func (c *Core) CheckVoters() error {
	if slices.ContainsFunc(c.disk.pending, func(w pendingWrite) bool { return w.restored != nil }) {
		return nil
	}
	has, want := c.raft.Status().Config, confState(c.roster)
	return want.Equivalent(&raftpb.ConfState{
		Voters: has.Voters[0].Slice(), VotersOutgoing: has.Voters[1].Slice(), Learners: slices.Collect(maps.Keys(has.Learners)), AutoLeave: &has.AutoLeave,
	})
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
