package voter

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// catchUp fetches the whole state when the leader's log no longer reaches this node.
type catchUp struct {
	// busy holds from the start of a fetch until its result is durable or dropped.
	busy     bool
	attempts int
	retryAt  time.Duration
	// hint is the leader's newest word that a snapshot is needed.
	hint   *raftpb.Message
	leader *peer
	// fetched is set only while Raft decides whether to restore it.
	fetched *state.State
	// waiting is a fetched state, until all that Raft has handed over before it is applied.
	waiting *state.State
}

func (c *Core) receiveSnapshot(leader *peer, m *raftpb.Message) {
	index := m.GetSnapshot().GetMetadata().GetIndex()
	if m.GetTerm() < c.term() {
		return
	}
	if index <= c.hard.GetCommit() {
		c.step(m) // Raft restores nothing, and tells the leader where this log stands.
		return
	}
	u := &c.catchUp
	u.hint, u.leader = m, leader
	if u.busy || c.awake < u.retryAt {
		return
	}
	// Followers come first, to spare the leader. Each failure moves on to the next source. Two that
	// are both behind must not wait for each other.
	var sources []*peer
	for _, p := range c.peers.all {
		if p != leader && p.live() && p.pulse.GetLeader() == leader.ID && p.pulse.GetEligible() && c.caughtUp(p) {
			sources = append(sources, p)
		}
	}
	sources = append(sources, leader)
	source := sources[u.attempts%len(sources)]
	u.busy = true
	c.Logger.Info("fetching a snapshot", "from", source.Name, "index", index)
	c.World.Fetch(source.Member, index)
}

// Fetched answers World.Fetch. The state is given to Raft as the leader's snapshot, which spares the
// leader the sending. That is sound because all of it is committed. The leader's log holds it too, or
// else a later leader committed it, and this one can commit nothing else at those indexes.
func (c *Core) Fetched(s *state.State, err error) {
	u := &c.catchUp
	if err != nil {
		c.Logger.Warn("fetching a snapshot failed", "error", err)
		u.busy, u.attempts, u.retryAt = false, u.attempts+1, c.awake+2*timers.Retry
		return
	}
	u.waiting = s
	if len(c.applying) > 0 {
		return
	}
	view := s.View()
	if theirs := trust.HistoryOf(view.Position(), view.Roster()); theirs.Contradicts(c.saved()) {
		c.stop(errGoneOn(u.leader))
	} else if view.Position().Term <= u.hint.GetTerm() && c.stopped == nil {
		// Raft takes the snapshot's voters at once. An older change of voters that was applied after that
		// would undo them, so what Raft has handed over goes first. It hands over no more meanwhile.
		c.drain()
		c.applyNext()
		u.fetched = s
		c.step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: u.hint.From, To: u.hint.To, Term: u.hint.Term,
			Snapshot: snapshotAt(view.Position(), view.Roster()),
		})
		c.drain()
	}
	n := len(c.disk.pending)
	u.fetched, u.waiting, u.attempts, u.busy = nil, nil, 0, n > 0 && c.disk.pending[n-1].restored == s
}
