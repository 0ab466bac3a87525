package voter

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/model"
)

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

func (c *Core) receiveRaft(from *contact, m *raftpb.Message) {
	if m.GetFrom() != from.ID || m.GetTo() != c.Self.ID || !mayReceive(m) || !c.takesPartWith(from) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		// A heartbeat never names more than this node has acknowledged.
		if m.GetTerm() >= c.term() && m.GetCommit() > c.last.Index {
			c.stopForLostEntry(from, m.GetCommit())
			return
		}
		c.heardLeader(m)
		m = c.withinAcknowledged(m)
	case raftpb.MsgApp:
		c.heardLeader(m)
	case raftpb.MsgSnap:
		c.receiveSnapshot(from, m)
		return
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !c.considerVote(from, m) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !c.acceptHandover(m) {
			return
		}
	case raftpb.MsgReadIndex:
		if c.tenure == nil || !c.mayConfirmReads() {
			return
		}
	}
	c.step(m)
}

// withinAcknowledged lets a heartbeat commit only what this process has acknowledged to that leader.
// The library commits on the leader's word that the logs match. An old copy of a disk can hold other
// entries there, which the real disk had overwritten, and the leader cannot always name their term.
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

// step passes a message to Raft, which refuses only a response from a node that has left.
func (c *Core) step(m *raftpb.Message) { _ = c.raft.Step(m) }

// adoptTerm makes this node a follower of nobody in term, if that is higher than its own.
func (c *Core) adoptTerm(term uint64) {
	if term > c.raft.BasicStatus().GetTerm() {
		c.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

func (c *Core) sendRaft(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgAppResp:
		if !m.GetReject() {
			c.acknowledged = newest(c.acknowledged, model.Position{Index: m.GetIndex(), Term: m.GetTerm()})
		}
	case raftpb.MsgTimeoutNow:
		m.Context, m.Index = c.handoverNote(), new(c.last.Index)
	case raftpb.MsgSnap:
		// The message is only a hint. Raft repeats it each heartbeat until the peer has caught up,
		// so losing it, or the peer, leaves nothing to clean up.
		c.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		if to := c.contacts.byID[m.GetTo()]; to != nil {
			to.loadingUntil = c.awake + liveWindow
		}
	}
	if to := c.contacts.byID[m.GetTo()]; to != nil {
		c.World.Send(to.Member, m)
	}
}
