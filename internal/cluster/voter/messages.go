package voter

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Raft is given six messages that no peer sent as they are. Each is argued where it is made: in
// enterTerm, in withinAcknowledged, in pastCommit, in receiveHandover, in tickRaft and in Fetched.

// mayReceive is the allow-list of Raft messages. The library would also take a proposal from an old
// term, an order to hand over, or a message with no term as its own.
func mayReceive(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgReadIndex:
		return m.GetTerm() == 0 && len(m.GetEntries()) == 1
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgSnap,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp,
		raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow:
		return m.GetTerm() != 0
	}
	return false
}

func (c *Core) receiveRaft(from *peer, m *raftpb.Message) {
	if m.GetFrom() != from.ID || m.GetTo() != c.Self.ID || !mayReceive(m) || !c.takesPartWith(from) {
		return
	}
	// Entries may trickle in for seconds after their sender has stepped down, and would hold off the election.
	if kind := m.GetType(); (kind == raftpb.MsgHeartbeat || kind == raftpb.MsgApp) && (m.GetTerm() <= from.abandoned || c.Lead.Late(from.away)) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		// A heartbeat never names more than this node has acknowledged.
		if m.GetTerm() >= c.term() && m.GetCommit() > c.last.Index {
			c.lostEntry(from, m.GetTerm(), m.GetCommit())
			return
		}
		c.heardLeader(m)
		c.step(c.withinAcknowledged(m))
	case raftpb.MsgHeartbeatResp:
		from.answered = c.awake
		c.answeredHeartbeat(m)
		c.step(m)
	case raftpb.MsgAppResp:
		if !m.GetReject() {
			from.appends.acknowledged(c.awake, m.GetIndex())
		}
		c.step(m)
	case raftpb.MsgApp:
		// A leader that wakes from a pause between a pre-vote and its vote must not put this log ahead of the candidate's.
		// That would cost a second term, and save nothing.
		if m.GetTerm() == c.term() && c.awake < c.backingUntil && from.silence < timers.Presence {
			return
		}
		if c.heardLeader(m); !c.keepsSaved(from, m) {
			c.step(pastCommit(m, c.hard.GetCommit()))
		}
	case raftpb.MsgSnap:
		if !c.keepsSaved(from, m) {
			c.receiveSnapshot(from, m)
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		c.receiveCandidacy(m)
	case raftpb.MsgPreVoteResp:
		c.preVotes = append(c.preVotes, m)
	case raftpb.MsgVoteResp:
		if !m.GetReject() {
			from.voted = c.awake
		}
		// This process may be a restored copy of the one that asked, with a shorter log. The vote was
		// for the longer one.
		if bytes.Equal(m.GetContext(), bootBytes(c.Boot)) {
			c.step(m)
		}
	case raftpb.MsgTimeoutNow:
		c.receiveHandover(m)
	case raftpb.MsgReadIndex:
		if c.mayConfirmReads() {
			c.step(m)
		}
	case raftpb.MsgReadIndexResp:
		if m.GetTerm() == c.term() && len(m.GetEntries()) == 1 {
			c.finishRead(m.GetEntries()[0].GetData(), model.Position{Index: m.GetIndex(), Term: m.GetTerm()})
		}
	default:
		c.step(m)
	}
}

func bootBytes(boot uint64) []byte { return binary.BigEndian.AppendUint64(nil, boot) }

// step passes a message to Raft. Every answer that could make a majority waits for its evidence first.
func (c *Core) step(m *raftpb.Message) {
	switch kind := m.GetType(); {
	case m.GetReject(), kind != raftpb.MsgAppResp && kind != raftpb.MsgVoteResp:
		_ = c.raft.Step(m) // It refuses only a response from a node that has left.
	case m.GetTerm() != c.raft.BasicStatus().GetTerm():
		_ = c.raft.Step(m) // A later term ends this one, and an earlier one counts for nothing.
	case kind == raftpb.MsgAppResp && c.leading != nil, kind == raftpb.MsgVoteResp && c.Standing() && c.counts(m.GetFrom()):
		c.evidence.Hold(m)
	}
}

// enterTerm makes this node a follower of nobody in term, if that is higher than its own. The library
// has no call for that. Any message of that term would do the same, and a term alone promises
// nothing but to refuse older leaders, which is always safe.
func (c *Core) enterTerm(term uint64) {
	if term > c.raft.BasicStatus().GetTerm() {
		c.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// withinAcknowledged lets a heartbeat commit only what this process has acknowledged to that leader.
// The library commits on the leader's word that the logs match. An old copy of a disk can hold other
// entries there, which the real disk had overwritten. A lower commit index is always safe: the leader
// could have sent it earlier.
func (c *Core) withinAcknowledged(m *raftpb.Message) *raftpb.Message {
	var limit uint64
	if c.acknowledged.Term == m.GetTerm() {
		limit = c.acknowledged.Index
	}
	if m.GetCommit() <= limit {
		return m
	}
	return &raftpb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, Context: m.GetContext(), Commit: &limit}
}

func (c *Core) sendRaft(m *raftpb.Message) {
	to := c.peers.byID[m.GetTo()]
	if to == nil {
		return
	}
	switch m.GetType() {
	case raftpb.MsgAppResp:
		if !m.GetReject() {
			c.acknowledged = trust.Newest(c.acknowledged, model.Position{Index: m.GetIndex(), Term: m.GetTerm()})
		}
	case raftpb.MsgPreVoteResp:
		if !m.GetReject() {
			c.back(to)
		}
	case raftpb.MsgHeartbeat:
		// Followers that wait longer need only every other one. One with a context confirms a read.
		if len(m.GetContext()) == 0 && c.awake < to.beat+3*timers.Heartbeat/2 && (!c.near() || c.peers.patience >= 2*timers.MinSilence) {
			return
		}
		to.beat = c.awake
	case raftpb.MsgApp:
		if m.GetTerm() == c.term() {
			skipAcknowledged(m, c.evidence.Acknowledged(to.ID))
		}
		if !to.appends.worthSending(c.awake, m, to.pulse.GetReceiving()) {
			return
		}
	case raftpb.MsgTimeoutNow:
		m.Context, m.Index = handoverNote(c.Lead.Reason()), new(c.last.Index)
	case raftpb.MsgSnap:
		// The message is only a hint. Raft repeats it each heartbeat until the peer has caught up,
		// so losing it, or the peer, leaves nothing to clean up.
		c.raft.ReportSnapshot(to.ID, raft.SnapshotFailure)
		to.loadingUntil, to.fromSnapshot = c.awake+timers.Presence, true
	}
	c.World.Send(to.Member, m)
}
