package voter

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// This file keeps forgotten votes from giving a term two winners. See trust.Doubt.

// canvass passes on what a peer's pulse says of ballots, and reviews the restart by it.
func (c *Core) canvass(p *peer) {
	pulse, before := p.answer(c.Boot), c.restart.Doubt()
	if _, retired := c.roster.Retirement(p.ID); pulse != nil && !retired {
		c.restart.Canvass(p.ID, trust.Word{Term: max(pulse.GetTerm(), pulse.GetKnownTerm()), Doubt: trust.Doubt(pulse.GetDoubt()), Leapt: pulse.GetLeapt()})
	}
	if c.reviewRestart(); c.restart.Cleared() && before != trust.NoDoubt {
		c.enterTerm(c.restart.Entered())
	}
	if c.restart.ReviewDoubt(c.quorums.Configuration, c.Self.ID); c.restart.Doubt() != before {
		c.peers.pulseSoon()
	}
}

// sureOf reports whether a peer can have forgotten no vote in any term that this node may yet stand for.
func (c *Core) sureOf(p *peer) bool {
	return p.pulse != nil && (trust.Doubt(p.pulse.GetDoubt()) == trust.NoDoubt || c.restart.LeaptSince(p.met) != 0)
}

// beginBallot notes whose votes are beyond doubt. A doubt that ends later may have ended after the vote.
func (c *Core) beginBallot() {
	c.sure = c.restart.Doubt() == trust.NoDoubt
	for _, p := range c.peers.all {
		p.sure = c.sureOf(p)
	}
}

// counts reports whether this candidate may count a vote.
func (c *Core) counts(from uint64) bool {
	doubted := func(p *peer) bool { return p.ID != from && !p.sure && c.evidence.Voted(p.ID) }
	return from == c.Self.ID || c.peers.byID[from].sure || c.sure && !slices.ContainsFunc(c.peers.all, doubted)
}

// mustLeap reports whether more than one vote for this node would be in doubt.
func (c *Core) mustLeap() bool {
	doubts := 0
	if c.restart.Doubt() != trust.NoDoubt {
		doubts++
	}
	for _, p := range c.peers.all {
		if c.quorums.Has(p.ID) && p.present() && trust.Doubt(p.pulse.GetDoubt()) != trust.Uncleared && !c.sureOf(p) {
			doubts++
		}
	}
	return doubts > 1
}

// leap enters a term far ahead, and returns it.
func (c *Core) leap() uint64 {
	c.Logger.Info("leaping, since writers have restarted while another was away")
	term := c.restart.Leap(c.awake, c.term())
	c.enterTerm(term)
	return term
}

// stand asks for votes. A leap ends any leader's term and any ballot, so it waits until a majority has no leader.
// A writer that has just been cleared knows too little to say so, or to rank the others.
func (c *Core) stand() {
	if c.mustLeap() {
		leaderless := func(id uint64) bool {
			return id == c.Self.ID || c.peers.byID[id].present() && c.peers.byID[id].pulse.GetLeader() == raft.None
		}
		if c.awake < c.clearedAt+timers.MinBallot || !c.quorums.Quorum(leaderless) {
			return
		}
		c.leap()
	}
	c.evidence.Reset()
	_ = c.raft.Campaign() // It cannot fail.
}
