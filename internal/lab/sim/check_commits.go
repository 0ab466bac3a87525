package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// grounds is what one process has been told is committed. A commit on other grounds is nearly always
// right by luck, so a wrong entry would show only if several short terms or an old tail met it.
type grounds struct {
	// matched is the commit index that it found on its disk, or that came with an append.
	matched uint64
	// A heartbeat's commit index says nothing of this log, so it counts only as far as the process has acknowledged.
	heartbeat, acknowledged uint64
	// hinted is the highest term whose leader has told it to fetch a snapshot.
	hinted uint64
}

func (g *grounds) received(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgApp:
		g.matched = max(g.matched, min(m.GetCommit(), m.GetIndex()+uint64(len(m.GetEntries()))))
	case raftpb.MsgSnap:
		g.matched, g.hinted = max(g.matched, m.GetSnapshot().GetMetadata().GetIndex()), max(g.hinted, m.GetTerm())
	case raftpb.MsgHeartbeat:
		g.heartbeat = max(g.heartbeat, m.GetCommit())
	}
}

// checkGrounds demands that a writer applies an entry only as a leader, on a leader's word, or up to a snapshot that it has fetched.
func (c *Cluster) checkGrounds(w *writer, e *raftpb.Entry) {
	g := &w.grounds
	led := slices.ContainsFunc(w.won, func(term uint64) bool { return term >= e.GetTerm() })
	if !led && e.GetIndex() > max(g.matched, min(g.heartbeat, g.acknowledged)) {
		c.violate(Saved, "%s applied entry %d, and no leader had shown it that its log is committed so far: %+v", w.node.Name, e.GetIndex(), *g)
	}
}
