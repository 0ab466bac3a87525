package voter_test

import (
	"fmt"
	"math"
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

// withEachBucket plays a scenario that ends in a bare majority. ledger is what that may add to an election
// or a removal: three calls to the bucket. So with a bucket that takes no time, it may add nothing.
func withEachBucket(t *testing.T, cfg sim.Config, play func(t *testing.T, s *sim.Script, ledger time.Duration)) {
	t.Parallel()
	for _, latency := range []time.Duration{0, 10 * ms} {
		t.Run(fmt.Sprint("bucket at ", latency), func(t *testing.T) {
			s, _, _ := start(t, cfg)
			for _, n := range s.Nodes {
				n.BucketLatency = latency
			}
			longestCall := latency * 3 / 2
			play(t, s, 3*longestCall)
		})
	}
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

// sever cuts the links between one node and some others, both ways.
func sever(s *sim.Script, a *sim.Node, others ...*sim.Node) {
	for _, b := range others {
		s.Cut(a, b)
		s.Cut(b, a)
	}
}

// outage sends a change through the given nodes every so often, and returns how long it takes until a
// client is told that one has been saved.
func outage(s *sim.Script, every, limit time.Duration, through ...*sim.Node) time.Duration {
	began, replies := s.Now(), []*sim.Reply{}
	for i := 0; s.Now()-began < limit && s.Err() == nil; i++ {
		replies = append(replies, s.Commit(through[i%len(through)]))
		s.Run(every)
		if slices.ContainsFunc(replies, func(r *sim.Reply) bool { return r.Done && r.Err == nil }) {
			break
		}
		replies = slices.DeleteFunc(replies, func(r *sim.Reply) bool { return r.Done })
	}
	return s.Now() - began
}

// call gives a follower its leader's call to campaign, which skips the pre-vote.
func call(n, leader *sim.Node) {
	from := leader.Sender()
	n.Deliver(from, &raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: &from.ID, To: new(n.ID()), Term: new(n.Status().Term), Index: new(uint64(math.MaxUint64)),
	})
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

// firstSave returns the outage that the clients of every running writer see.
func firstSave(s *sim.Script) time.Duration {
	return outage(s, 30*ms, time.Minute, s.Select((*sim.Node).Up)...)
}

func mustSave(t *testing.T, s *sim.Script) {
	t.Helper()
	atMost(t, "time with no change saved", firstSave(s), 10*time.Second)
}

func all(s *sim.Script, do func(*sim.Node)) {
	for _, n := range s.Nodes {
		do(n)
	}
}

// offerChanges keeps a node busy for a time, whatever the answers.
func offerChanges(s *sim.Script, n *sim.Node, d time.Duration) {
	for range d / (20 * ms) {
		s.Commit(n)
		s.Run(20 * ms)
	}
}
