package voter

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/model"
)

// Why a term began, for the record.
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

func forHealth(reason string) bool { return strings.HasPrefix(reason, reasonSick) }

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
	c.reason = reasonSilence
}

func (c *Core) reviewLeader() {
	allStarved := func() bool {
		candidates := c.candidates()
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
	c.reason = reason
}

// eligible reports whether this node could lead the next term.
func (c *Core) eligible() bool { return c.restart.Trusted() && !c.leaving && c.quorums.Has(c.Self.ID) }

// candidates ranks the voters that could take over from the leader, or from none.
func (c *Core) candidates() (ranked []lead.Candidate) {
	if c.leading == nil && c.eligible() {
		ranked = append(ranked, lead.Candidate{ID: c.Self.ID, Led: c.abandoned, Health: c.meter.Peak(), Lagging: c.outrun(c.last)})
	}
	for _, p := range c.peers.all {
		if c.standsBy(p) {
			ranked = append(ranked, lead.Candidate{
				ID: p.ID, Led: p.abandoned, Health: p.pulse.GetHealth().Model(), Lagging: c.lags(p),
				Crossing: time.Duration(p.pulse.GetCrossing()), Maintains: c.awake < p.outdidUntil,
				Doubts: lead.Doubts{
					Disk: p.pulse.GetDiskInDoubt(), Bucket: p.pulse.GetBucketInDoubt(), Maintenance: c.awake < p.passOverUntil,
				},
			})
		}
	}
	lead.Rank(ranked)
	return ranked
}

// standsBy reports whether a peer could take the lead at once. A leader can hand over only to its own follower.
func (c *Core) standsBy(p *peer) bool {
	able := p.live() && p.pulse.GetEligible() && !p.pulse.GetOutnumbered() && slices.Contains(c.quorums.New, p.ID)
	return able && p.ID != c.lead && (c.leading == nil || p.pulse.GetLeader() == c.Self.ID)
}

// lags reports whether a peer would keep changes waiting after a handover, or be refused votes in an election.
func (c *Core) lags(p *peer) bool {
	if c.leading != nil {
		return !c.caughtUp(p)
	}
	return p.leaderless() && c.outrun(p.pulse.GetLast().Model())
}

// outrun reports whether a candidate has a newer log. Only the logs of writers with no leader are
// compared, since the others' are still growing.
func (c *Core) outrun(log model.Position) bool {
	newer := func(p *peer) bool {
		return c.standsBy(p) && p.leaderless() && trust.Newer(p.pulse.GetLast().Model(), log)
	}
	return trust.Newer(c.last, log) || slices.ContainsFunc(c.peers.all, newer)
}

func (p *peer) leaderless() bool { return p.present() && p.pulse.GetLeader() == raft.None }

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
	rank := slices.IndexFunc(c.candidates(), func(x lead.Candidate) bool { return x.ID == c.Self.ID })
	allies := c.quorums.Spare(func(id uint64) bool { return c.peers.byID[id].leaderless() })
	if c.election.Stand(c.awake, rank, allies) {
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
