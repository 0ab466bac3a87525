package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

var seedShift = flag.Uint64("shift", 0, "add this to the seed of every script, to find those that pass by luck")

// Script is a cluster in a test that plays one scenario step by step. Every promise is checked
// throughout, whatever else the test demands. With KEELSON_TRACE set, it prints its trace.
// The value "messages" adds each message.
type Script struct {
	*Cluster
	t testing.TB
}

// Start returns a cluster that has formed and come to rest.
func Start(t testing.TB, cfg Config) *Script {
	t.Helper()
	s := Unformed(t, cfg)
	s.AwaitReady(s.Nodes...)
	s.Run(time.Second)
	return s
}

// Unformed returns a cluster whose nodes are about to start.
func Unformed(t testing.TB, cfg Config) *Script {
	if os.Getenv("KEELSON_TRACE") != "" {
		cfg.Trace, cfg.TraceMessages = t.Output(), os.Getenv("KEELSON_TRACE") == "messages"
	}
	cfg.Seed += *seedShift
	s := &Script{New(cfg), t}
	t.Cleanup(func() {
		if s.Close(); s.Err() != nil {
			t.Error(s.Err())
		}
	})
	return s
}

// InSeeds plays a test in so many seeds, side by side. A quick run plays only the first.
func InSeeds(t *testing.T, seeds uint64, play func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range need.Seeds(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed)
		})
	}
}

// Await returns how long a condition took to come true, to the millisecond.
func (s *Script) Await(what string, limit time.Duration, holds func() bool) time.Duration {
	s.t.Helper()
	began := s.now
	if !s.Until(limit, time.Millisecond, holds) {
		s.t.Fatalf("not within %v: %s", limit, what)
	}
	return s.now - began
}

// Hold demands that a condition stays true for a time.
func (s *Script) Hold(what string, d time.Duration, holds func() bool) {
	s.t.Helper()
	if began := s.now; s.Until(d, time.Millisecond, func() bool { return !holds() }) {
		s.t.Fatalf("it held for only %v: %s", s.now-began, what)
	}
}

// HoldTerm demands that no writer enters a new term for a time.
func (s *Script) HoldTerm(d time.Duration) {
	s.t.Helper()
	term := s.View().Position().Term
	s.Hold("there is no election", d, func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *Node) bool { return n.writer != nil && n.writer.term() > term })
	})
}

// AwaitReady waits until the nodes play their parts.
func (s *Script) AwaitReady(nodes ...*Node) {
	s.t.Helper()
	for _, n := range nodes {
		s.Await(n.Name+" is ready", leadWithin, func() bool { return n.Status().Waiting == "" })
	}
}

// AwaitSuccessor waits until another writer leads, and returns its term.
func (s *Script) AwaitSuccessor(old *Node, limit time.Duration) roster.Term {
	s.t.Helper()
	s.Await("another writer leads", limit, func() bool { return s.Leader() != nil && s.Leader() != old && s.LastTerm().Leader == s.Leader().Name })
	return s.LastTerm()
}

// LastTerm returns the newest in the record.
func (s *Script) LastTerm() roster.Term {
	terms := s.View().Roster().Terms
	return terms[len(terms)-1]
}

// Writers returns the leader, and then the other writers.
func (s *Script) Writers() (leader *Node, followers []*Node) {
	leader = s.Leader()
	return leader, s.Select(func(n *Node) bool { return n.Role == model.Writer && n != leader })
}

// Drop loses, from now on, the Raft messages of one type, from and to the given nodes or with nil any.
// It returns those that it has taken.
func (s *Script) Drop(kind raftpb.MessageType, from, to *Node) *[]*raftpb.Message {
	taken := new([]*raftpb.Message)
	s.Watch(func(sender, receiver *Node, m *raftpb.Message) bool {
		match := m.GetType() == kind && (from == nil || from == sender) && (to == nil || to == receiver)
		if match {
			*taken = append(*taken, m)
		}
		return match
	})
	return taken
}

// Watch adds to Intercept a function that sees each Raft message.
func (s *Script) Watch(see func(from, to *Node, m *raftpb.Message) (drop bool)) {
	earlier := s.Intercept
	s.Intercept = func(from, to *Node, message proto.Message) bool {
		m, isRaft := message.(*raftpb.Message)
		dropped := earlier != nil && earlier(from, to, message)
		return isRaft && see(from, to, m) || dropped
	}
}

// Reply is the answer to a request, once it is Done.
type Reply struct {
	Done bool
	At   model.Position
	Err  error
	Took time.Duration

	s *Script
}

func (s *Script) reply(start func(requests.Done)) *Reply {
	r, began := &Reply{s: s}, s.now
	start(func(at model.Position, err error) { r.Done, r.At, r.Err, r.Took = true, at, err, s.now-began })
	return r
}

// Commit sends a new change through a node.
func (s *Script) Commit(n *Node) *Reply { return s.Send(n, s.NewChange()) }

// Send sends a change through a node.
func (s *Script) Send(n *Node, change *Change) *Reply {
	return s.reply(func(done requests.Done) { n.Attempt(change, done) })
}

// Confirm starts a linearizable read on a node.
func (s *Script) Confirm(n *Node) *Reply { return s.reply(n.ReadIndex) }

// Ask sends any request through a node.
func (s *Script) Ask(n *Node, op *peerpb.Op) *Reply {
	return s.reply(func(done requests.Done) { n.Submit(op, done) })
}

// Remove asks a running node to remove a member by its name, as an operator does.
func (s *Script) Remove(n *Node, name string) *Reply {
	return s.operate(n, func(member *node.Node) (model.Position, error) {
		index, err := member.Remove(context.Background(), name)
		return model.Position{Index: index}, err
	})
}

// MoveLead asks a running node for a transfer, as an operator does.
func (s *Script) MoveLead(n *Node, to string) *Reply {
	return s.operate(n, func(member *node.Node) (model.Position, error) {
		term, err := member.Transfer(context.Background(), to)
		return model.Position{Term: term}, err
	})
}

// Resign asks a running writer to give up the lead for good, as one that stops does.
func (s *Script) Resign(n *Node) *Reply {
	return s.operate(n, func(member *node.Node) (model.Position, error) {
		return model.Position{}, member.Resign(context.Background())
	})
}

func (s *Script) operate(n *Node, call func(*node.Node) (model.Position, error)) *Reply {
	return s.reply(func(done requests.Done) {
		p := n.process
		p.after(0, func() { p.spawn(func() { done(call(p.member)) }) })
	})
}

// Transfer returns the request that moves the lead to the named writer, or with no name to the best.
func Transfer(to string) *peerpb.Op { return &peerpb.Op{Transfer: &peerpb.Transfer{To: to}} }

// Wait waits for the answer.
func (r *Reply) Wait() *Reply {
	r.s.t.Helper()
	r.s.Await("the request is answered", answerWithin, func() bool { return r.Done })
	return r
}

// Succeeds demands success within a time from the request, and returns its position.
func (r *Reply) Succeeds(limit time.Duration) model.Position {
	r.s.t.Helper()
	if r.Wait(); r.Err != nil || r.Took > limit {
		r.s.t.Fatalf("the request took %v and got %v; want success within %v", r.Took, r.Err, limit)
	}
	return r.At
}

// IsRefused demands a refusal for the given reason.
func (r *Reply) IsRefused(reason model.Reason) {
	r.s.t.Helper()
	if refusal, ok := errors.AsType[*model.Refusal](r.Wait().Err); !ok || refusal.Reason != reason {
		r.s.t.Fatalf("the request got %v; want a refusal for %q", r.Err, reason)
	}
}

// IsInDoubt demands an error that is no refusal.
func (r *Reply) IsInDoubt() {
	r.s.t.Helper()
	if _, refused := errors.AsType[*model.Refusal](r.Wait().Err); r.Err == nil || refused {
		r.s.t.Fatalf("the request got %v; want an unknown outcome", r.Err)
	}
}
