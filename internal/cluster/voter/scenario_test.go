package voter_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// These tests play scenarios on the simulator, in which a message takes about 0.5 ms and a sync 1 ms.
// It checks every promise as they run, so a scenario that merely ends well has shown them to hold.

const (
	ms = time.Millisecond
	// promptly is a few round trips, with no timeout among them.
	promptly = 30 * ms
	// bare is what a bare majority adds to an election or a removal: three writes of the ledger.
	bare = 3 * 15 * ms
	// pulseAndAnswer is the time in which a writer hears how a peer has fared since some moment.
	pulseAndAnswer = 100*ms + promptly
)

// shortTail makes a writer that falls behind need a snapshot.
var shortTail = voter.Tail{Entries: 2, Bytes: 1 << 20}

func start(t *testing.T, cfg sim.Config) (s *sim.Script, leader *sim.Node, followers []*sim.Node) {
	t.Helper()
	t.Parallel()
	s = sim.Start(t, cfg)
	leader, followers = s.Writers()
	return s, leader, followers
}

func writers(n int) sim.Config { return sim.Config{Writers: n} }

// addLearner adds a writer that keeps up with the log, but never proves it, and so gets no vote.
func addLearner(s *sim.Script) *sim.Node {
	n := s.Add(model.Writer)
	s.Drop(raftpb.MsgReadIndexResp, nil, n)
	s.Await("it follows the log", time.Second, func() bool { return seat(s, n) == roster.Learner && applied(n) >= s.View().Position().Index })
	return n
}

// absent is the seat of a node that is no member.
const absent = roster.Outgoing + 1

func seat(s *sim.Script, n *sim.Node) roster.Seat {
	if m, member := s.View().Roster().Member(n.ID()); member {
		return m.Seat
	}
	return absent
}

func applied(n *sim.Node) uint64 {
	_, label := n.Read()
	return label.Index
}

// configEntry returns the change of configuration that a message carries, or nil.
func configEntry(m *raftpb.Message) *raftpb.Entry {
	i := slices.IndexFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChangeV2 })
	if i < 0 {
		return nil
	}
	return m.GetEntries()[i]
}

// count counts, from now on, the Raft messages of one type that a node sends, or with nil any node.
func count(s *sim.Script, kind raftpb.MessageType, sender *sim.Node) *int {
	n := new(int)
	s.Watch(func(from, _ *sim.Node, m *raftpb.Message) bool {
		if m.GetType() == kind && (sender == nil || sender == from) {
			*n++
		}
		return false
	})
	return n
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func atMost[T int | time.Duration](t *testing.T, what string, got, limit T) {
	t.Helper()
	if got > limit {
		t.Fatalf("%s: got %v, want at most %v", what, got, limit)
	}
}
