package voter

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/model"
)

// cause is why a term began, for the record.
type cause struct {
	reason    string
	forHealth bool
}

const (
	reasonStart = "start"
	// The leader was gone.
	reasonCrash    = "crash"
	reasonSilence  = "silence"
	reasonStepDown = "step-down"
	// It had no results; the name of a lead.Failing follows.
	reasonSick = "sick: "
	// It was asked to go.
	reasonTransfer = "transfer"
	reasonShutdown = "shutdown"
	reasonRemoval  = "removal"
)

// leader returns the peer that leads, or nil. Raft follows any message of the term, even one that
// arrives after its sender has said that it no longer leads. To pass changes to that peer would leave
// them in doubt, where they could have been refused.
func (c *Core) leader() *peer {
	if p := c.peers.byID[c.lead]; p != nil && p.abandoned < c.term() {
		return p
	}
	return nil
}

func (c *Core) heardLeader(m *raftpb.Message) {
	if m.GetTerm() < c.raft.BasicStatus().GetTerm() {
		return
	}
	// One lost heartbeat is no silence worth learning from.
	if silence := c.election.Heard(c.awake); c.lead == m.GetFrom() && silence > 2*timers.Heartbeat+timers.Tick {
		c.election.Survived(c.awake, silence)
		c.Logger.Info("the leader was silent", "for", silence, "patience", c.election.Patience(c.awake))
	}
	c.cause = cause{reason: reasonSilence}
}

func (c *Core) reviewLeader() {
	allStarved := func() bool {
		candidates, _ := c.candidates()
		return len(candidates) > 0 && !slices.ContainsFunc(candidates, func(x lead.Candidate) bool { return x.Health.CPU < 1 })
	}
	if c.lead != raft.None && c.election.Gone(c.awake, allStarved) {
		if p := c.peers.byID[c.lead]; p != nil {
			p.givenUp = true
		}
		c.forgetLeader(reasonSilence)
	}
}

func (c *Core) forgetLeader(reason string) {
	_ = c.raft.ForgetLeader() // It cannot fail.
	c.cause = cause{reason: reason}
}

// eligible reports whether this node could lead the next term.
func (c *Core) eligible() bool { return c.restart.Trusted() && !c.leaving && c.quorums.Has(c.Self.ID) }

// candidates ranks the voters that could lead the next term, and counts the peers with no leader.
// Only the logs of those are compared, since the others' are still growing.
func (c *Core) candidates() (ranked []lead.Candidate, leaderless int) {
	longest, logs := c.last, map[uint64]model.Position{}
	if c.eligible() {
		ranked, logs[c.Self.ID] = append(ranked, lead.Candidate{ID: c.Self.ID, Led: c.abandoned, Health: c.meter.Peak()}), c.last
	}
	for _, p := range c.peers.all {
		if p.present() && p.pulse.GetLeader() == raft.None {
			leaderless++
			logs[p.ID] = p.pulse.GetLast().Model()
		}
		if p.ID != c.lead && c.standsBy(p) {
			ranked, longest = append(ranked, candidate(p)), trust.Newest(longest, logs[p.ID])
		}
	}
	for i, x := range ranked {
		log, final := logs[x.ID]
		ranked[i].Lagging = final && trust.Newer(longest, log)
	}
	lead.Rank(ranked)
	return ranked, leaderless
}

// standsBy reports whether a peer could take the lead at once.
func (c *Core) standsBy(p *peer) bool {
	return p.live() && p.pulse.GetEligible() && !p.pulse.GetOutnumbered() && slices.Contains(c.quorums.New, p.ID)
}

func candidate(p *peer) lead.Candidate {
	return lead.Candidate{
		ID: p.ID, Led: p.abandoned, Health: p.pulse.GetHealth().Model(), Crossing: time.Duration(p.pulse.GetCrossing()), Maintains: p.pulse.GetMaintains(),
		Doubts: lead.Doubts{Disk: p.pulse.GetDiskInDoubt(), Bucket: p.pulse.GetBucketInDoubt()},
	}
}

func (c *Core) standing() bool { return c.raft.BasicStatus().RaftState == raft.StateCandidate }

// winning reports whether this node has a majority's votes, and waits only for the ledger. That may
// take longer than any ballot. Were it to stand again or to help a rival meanwhile, a bare majority
// with a slow bucket would never elect.
func (c *Core) winning() bool { return c.evidence.Pending(c.last) && c.hasBucket() && c.standing() }

// stand campaigns when it is this node's turn. A vote that waits for the disk may yet win.
func (c *Core) stand() {
	if c.lead != raft.None || !c.eligible() || c.disk.writing() || c.winning() || trust.Newer(c.floor(), c.last) {
		return
	}
	ranked, allies := c.candidates()
	if c.election.Stand(c.awake, slices.IndexFunc(ranked, func(x lead.Candidate) bool { return x.ID == c.Self.ID }), allies) {
		c.evidence.Reset()
		_ = c.raft.Campaign() // It cannot fail.
	}
}

func (c *Core) voted(term uint64) { c.election.Voted(c.awake, rand.NewPCG(c.Boot, term).Uint64()) }

// receiveCandidacy takes a request for a vote or a pre-vote.
func (c *Core) receiveCandidacy(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgVote {
		// A majority has given up on the leader and the candidate's term has risen, so that leader is
		// lost even if it has just spoken again. To ignore the vote would only cost another election.
		c.enterTerm(m.GetTerm())
	} else if c.disk.term < c.term() {
		return // Its last vote is not on its disk yet. A pre-vote would unseat a winner, with no vote to follow.
	}
	if !c.winning() && !trust.Newer(c.floor(), model.Position{Index: m.GetIndex(), Term: m.GetLogTerm()}) {
		c.step(m)
		c.drain() // The answer is addressed now, to the process that asked.
	}
}
