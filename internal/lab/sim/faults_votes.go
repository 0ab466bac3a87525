package sim

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// These faults put a rollback and a restart inside one election. That takes a third of a second, and an
// election a few round trips, so each holds the election open. They run while no other fault is struck.

var amnesias = []func(*amnesia){(*amnesia).voteTwice, (*amnesia).standTwice, (*amnesia).overtakeLedger}

// amnesia is a cluster in two halves, each a bare majority together with the writer that will forget.
type amnesia struct {
	*scenario
	leader, forgetful *Node
	// The leader is the first of near.
	near, far []*Node
	backup    Directory
	term      uint64
	// ballots are the requests and grants of votes in the next term that have been withheld.
	ballots []withheld
}

type withheld struct {
	from   voter.Sender
	to     *Node
	ballot *raftpb.Message
}

const amnesiaStep = 2 * time.Second

// forgetInElection needs an odd number of voters, since any majority of an even number is a strong quorum.
func (s *scenario) forgetInElection() {
	leader, writers := s.Leader(), s.writers()
	if leader == nil || len(writers)%2 == 0 || slices.ContainsFunc(writers, func(n *Node) bool { return n.writer == nil || n.disk.lacking }) {
		return
	}
	s.note("fault", "a rollback inside an election")
	others := slices.DeleteFunc(writers, func(n *Node) bool { return n == leader })
	s.dice.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	half := roster.Majority(len(others)+1) - 1
	a := &amnesia{
		scenario: s, leader: leader, forgetful: others[0], near: append([]*Node{leader}, others[1:half]...), far: others[half:],
		backup: others[0].Backup(), term: leader.Status().Term,
	}
	pick(s.Cluster, amnesias...)(a)
	s.Intercept, s.turning = nil, nil
	s.restoreAll()
	s.reviveAll()
}

// voteTwice has two candidates ask for one term. The forgetful writer votes for one, which takes the ledger
// and dies, and then for the other, whose own vote has waited for its disk.
func (a *amnesia) voteTwice() {
	first, second := a.forgetful, a.far[0]
	// The leader cannot be called to stand, so it is the one that forgets.
	a.near[0], a.forgetful, a.backup = first, a.leader, a.leader.Backup()
	a.withhold(func(from, to *Node, m *raftpb.Message) bool {
		return m.GetType() == raftpb.MsgApp || from == second && to == a.forgetful || a.across(from, to)
	})
	second.StallDisk(true)
	a.callToStand(first)
	a.callToStand(second)
	if !a.until(func() bool { return a.elections.owners[a.term+1] != 0 }) {
		return
	}
	onEach(a.near, (*Node).Crash)
	if a.forget() {
		a.release(func(w withheld) bool { return w.to == a.forgetful })
		a.Run(a.around(100 * time.Millisecond))
		second.StallDisk(false)
		a.Run(amnesiaStep / 4)
	}
}

// standTwice has a candidate forget that it stood, and stand for that term again. It then gets the votes
// that were cast for its first log.
func (a *amnesia) standTwice() {
	hidden := true
	a.withhold(func(from, to *Node, m *raftpb.Message) bool {
		if hidden && from == a.forgetful && m.GetType() == raftpb.MsgVote {
			return slices.Contains(a.near, to)
		}
		return slices.Contains(a.far, from) || slices.Contains(a.far, to)
	})
	a.callToStand(a.forgetful)
	if !a.until(func() bool {
		return len(a.votes.candidacies[ballot{a.forgetful.ID(), a.term + 1}].granted(a.term+1)) == len(a.far)
	}) {
		return
	}
	hidden = false
	onEach(a.far, func(n *Node) { a.Cut(n, a.forgetful); a.Cut(n, a.leader) })
	if !a.forget() {
		return
	}
	a.Heal()
	a.Run(a.around(200 * time.Millisecond))
	a.callToStand(a.forgetful)
	a.Run(a.Latency / 4)
	a.release(func(w withheld) bool { return w.to == a.forgetful })
	a.Run(amnesiaStep / 4)
}

// overtakeLedger keeps the leader's write of the ledger on its way while a writer forgets the entries that
// it names, and helps to elect a log without them. The write lands just ahead of that candidate's.
func (a *amnesia) overtakeLedger() {
	a.withhold(func(from, to *Node, _ *raftpb.Message) bool { return a.across(from, to) })
	a.burst(a.leader, 1)
	var landing []func()
	a.leader.detain = func(arrive func()) {
		if a.forgetful.writer != nil && a.history.last() < must(a.forgetful.writer.core.Log().LastIndex()) {
			landing = append(landing, arrive)
		} else {
			arrive()
		}
	}
	a.turning = func(point turningPoint, nodes []*Node) {
		if point == atLedgerWrite && nodes[0] != a.leader {
			for _, arrive := range landing {
				arrive()
			}
			landing = nil
		}
	}
	if a.until(func() bool { return len(landing) > 0 }) {
		onEach(a.near, (*Node).Crash)
		a.forget()
		a.Run(amnesiaStep)
	}
}

func (c candidacy) granted(term uint64) []uint64 {
	if c.by == nil {
		return nil
	}
	return c.by.granted[term]
}

func (a *amnesia) across(from, to *Node) bool {
	return from != a.forgetful && to != a.forgetful && slices.Contains(a.far, from) != slices.Contains(a.far, to)
}

// withhold drops the Raft messages that match, and keeps the ballots among them.
func (a *amnesia) withhold(match func(from, to *Node, m *raftpb.Message) bool) {
	a.Intercept = func(from, to *Node, message proto.Message) bool {
		m, isRaft := message.(*raftpb.Message)
		if !isRaft || !match(from, to, m) {
			return false
		}
		if kind := m.GetType(); (kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp) && !m.GetReject() && from.writer != nil {
			a.ballots = append(a.ballots, withheld{from.Sender(), to, m})
		}
		return true
	}
}

func (a *amnesia) release(match func(withheld) bool) {
	for _, w := range a.ballots {
		if match(w) {
			w.to.Deliver(w.from, w.ballot)
		}
	}
}

// callToStand is the leader's call in a handover, which skips the pre-vote.
func (a *amnesia) callToStand(n *Node) {
	if a.leader.writer != nil {
		from := a.leader.Sender()
		n.Deliver(from, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &from.ID, To: new(n.ID()), Term: &a.term, Index: new(uint64(math.MaxUint64))})
	}
}

// forget rolls the forgetful writer back, and reports whether it comes to take part again.
func (a *amnesia) forget() bool {
	n := a.forgetful
	n.RollBack(a.backup)
	n.Start()
	return a.until(func() bool { return n.writer != nil && n.writer.cleared })
}

func (a *amnesia) until(holds func() bool) bool { return a.Until(amnesiaStep, time.Millisecond, holds) }
