package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// turningPoint is a moment that random times would seldom hit.
type turningPoint int

const (
	atVote turningPoint = iota
	atChangeOfVoters
	atSnapshotHint
	atSnapshotFetch
	atSnapshotWrite
	atSnapshotInstall
	atLedgerWrite
	atApplyingVoters
	atGate
	turningPoints
)

var (
	turningNames = [turningPoints]string{
		"a vote", "a change of voters", "a snapshot's hint", "a snapshot's fetch", "a snapshot's write", "a fetched snapshot's write",
		"a write of the ledger", "a change of voters during a fetch", "the gate",
	}
	// commonness is about how often a point comes up each time that it does, so that none drowns the others.
	commonness = [turningPoints]float64{4, 4, 10, 1, 10, 0.2, 20, 1, 10}
)

// reach tells the scenario, if there is one, that these nodes are at a turning point.
func (c *Cluster) reach(point turningPoint, nodes ...*Node) {
	if c.turning != nil {
		c.turning(point, nodes)
	}
}

// watchMessages finds the turning points among the messages, and drops those that a duel does.
func (s *scenario) watchMessages(from, to *Node, message proto.Message) (drop bool) {
	m, _ := message.(*raftpb.Message)
	switch kind := m.GetType(); {
	case kind == raftpb.MsgVote, kind == raftpb.MsgVoteResp, kind == raftpb.MsgTimeoutNow:
		s.reach(atVote, from, to)
	case kind == raftpb.MsgSnap:
		s.reach(atSnapshotHint, from, to)
	case slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal }):
		s.reach(atChangeOfVoters, from, to)
	}
	return s.duel != nil && s.duel.drops(from, to, m)
}

// strikeAt may strike one of the nodes within the next few messages or syncs.
func (s *scenario) strikeAt(point turningPoint, nodes []*Node) {
	if point != atApplyingVoters && !s.chance(s.aim[point]) { // That one is too rare to pass up.
		return
	}
	n := pick(s.Cluster, nodes...)
	s.backUp(n)
	if s.strikeAtOnce(point, n) {
		s.note(n.Name, "a fault at "+turningNames[point])
		return
	}
	s.later(s.between(s.Latency/4, 8*max(s.Latency, s.sync)), func() {
		s.note(n.Name, "a fault at "+turningNames[point])
		if s.chance(0.6) {
			pick(s.Cluster, s.faults...)(s, n)
		} else {
			pick(s.Cluster, powerOff, blink, stallDisk, crawl, isolate, regroup)(s, n)
		}
	})
}

// strikeAtOnce serves the points that are over within a step or two, which a delay would miss.
func (s *scenario) strikeAtOnce(point turningPoint, n *Node) bool {
	switch {
	case point == atApplyingVoters:
		n.hold = longestSnapshot
	case point == atGate:
		maroon(s, n)
	case point == atSnapshotInstall && s.chance(0.8):
		blinkAtSync(s, n)
	default:
		return false
	}
	return true
}

// duel draws, at each election, who gets the new leader's entries and whose disk stalls, and soon
// after it who hears whom. So terms are short, and leave logs that differ in every way.
type duel struct {
	*scenario
	// stall and outage are the chances, in each round, of a stall for each disk and of one power cut.
	stall, outage float64
	// mostChanges is how many a new leader is given at once, and joins the chance of a new writer then.
	mostChanges int
	joins       float64

	term   uint64
	leader *Node
	// round counts the elections and regroupings.
	round   int
	deaf    [maxNodes][maxNodes]bool
	starved [maxNodes]bool
}

func (s *scenario) beginDuel() {
	s.note("scenario", "a duel")
	s.faultGap *= 3
	s.duel = &duel{
		scenario: s, stall: pick(s.Cluster, 0, 0.1, 0.25), outage: pick(s.Cluster, 0, 0, 0.1),
		mostChanges: pick(s.Cluster, 1, 1, 5, 20), joins: pick(s.Cluster, 0, 0, 0.3),
	}
}

func (d *duel) drops(from, to *Node, m *raftpb.Message) bool {
	entries := m.GetType() == raftpb.MsgApp
	if entries && m.GetTerm() > d.term {
		d.term, d.leader = m.GetTerm(), from
		d.elected()
	}
	return d.deaf[from.index][to.index] || entries && from == d.leader && d.starved[to.index]
}

func (d *duel) elected() {
	leader, starving := d.leader, pick(d.Cluster, 0, 0.5, 0.75)
	for i := range d.starved {
		d.starved[i] = d.chance(starving)
	}
	d.later(0, func() {
		for _, n := range d.writers() {
			if d.chance(d.stall) {
				n.StallDisk(!n.disk.stalled)
			}
		}
		d.burst(leader, 1+d.dice.IntN(d.mostChanges))
		if d.chance(d.joins) {
			addWriter(d.scenario, leader)
		}
	})
	d.nextRound()
}

func (d *duel) nextRound() {
	d.round++
	round := d.round
	d.later(d.between(60*time.Millisecond, 800*time.Millisecond), func() {
		if round == d.round {
			d.regroup()
		}
	})
}

// regroup connects one majority, mostly without the leader, and gives the rest random links.
func (d *duel) regroup() {
	writers := d.writers()
	d.dice.Shuffle(len(writers), func(i, j int) { writers[i], writers[j] = writers[j], writers[i] })
	group := slices.Clone(writers)
	if d.chance(0.75) {
		group = slices.DeleteFunc(group, func(n *Node) bool { return n == d.leader })
	}
	group = group[:roster.Majority(len(writers))]
	stray := pick(d.Cluster, 0, 0.15, 0.4, 1)
	for i, a := range writers {
		for _, b := range writers[:i] {
			apart := (!slices.Contains(group, a) || !slices.Contains(group, b)) && !d.chance(stray)
			d.deaf[a.index][b.index], d.deaf[b.index][a.index] = apart, apart != d.chance(0.05)
		}
	}
	for _, n := range group {
		d.tracef(n.Name, "is in the majority")
		if n.disk.stalled && d.chance(0.5) {
			n.StallDisk(false)
		}
	}
	if n := pick(d.Cluster, writers...); d.chance(d.outage) || n.disk.stalled && d.chance(3*d.outage) {
		n.PowerOff()
		n.StallDisk(false)
		n.Start()
	}
	d.nextRound()
}

// regroup changes who hears whom.
func regroup(s *scenario, n *Node) {
	if s.duel != nil {
		s.duel.regroup()
	} else {
		split(s, n)
	}
}
