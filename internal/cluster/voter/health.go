package voter

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
)

// shedCPU is the strain at which ingest is shed, well before the writer is sick. Ingest does not use
// the disk, so a slow one sheds nothing until the changes pile up.
const shedCPU = 0.6

// Overloaded reports whether ingest should be shed to keep consensus running.
func (c *Core) Overloaded() bool {
	return c.meter.Present.CPU >= shedCPU || c.requests.Len() > maxRequests/2
}

// CallingBucket reports the start of one of the calls by which a writer knows how the bucket treats it.
func (c *Core) CallingBucket() { c.meter.Calling() }

// CalledBucket reports its end, with the ledger if that is what it read.
func (c *Core) CalledBucket(ledger trust.Stored, err error) {
	c.meter.Called(err)
	c.evidence.Saw(ledger)
}

// Behind says why maintenance that is due in a term of this node fails, or with no reason that none does.
func (c *Core) Behind(term uint64, reason string) {
	if t := c.leading; t != nil && t.term == term && t.behind != (reason != "") {
		if t.behind = !t.behind; t.behind {
			c.Logger.Warn("maintenance is behind", "because", reason)
		}
		c.peers.pulseSoon()
	}
}

// Doubts is what this node's leader fails at, and this node should try for itself.
type Doubts struct {
	Bucket bool
	// Maintenance is the leader's term if that is behind, and otherwise zero.
	Maintenance uint64
	// Challenge, if this node leads and is behind, is a follower's pass that it has yet to match.
	Challenge lead.Pass
}

// Doubts returns what the leader last said.
func (c *Core) Doubts() (d Doubts) {
	if p := c.leader(); p != nil {
		if d.Bucket = p.pulse.GetBucketInDoubt(); p.pulse.GetBehind() {
			d.Maintenance = c.term()
		}
	}
	for _, p := range c.peers.all {
		if pass := p.pass(); pass == (lead.Pass{}) {
			p.answered = pass
		} else if c.leading != nil && c.leading.behind && c.standsBy(p) && pass != p.answered && d.Challenge == (lead.Pass{}) {
			d.Challenge = pass
		}
	}
	return d
}

func (p *peer) pass() lead.Pass {
	if !p.pulse.GetMaintains() {
		return lead.Pass{}
	}
	return lead.Pass{Work: p.pulse.GetPassedWork(), Took: max(1, time.Duration(p.pulse.GetPassedIn()))}
}

// Passed takes a pass of a trial of the maintenance of a term.
func (c *Core) Passed(term uint64, pass lead.Pass) {
	if term == c.term() {
		c.pass = pass
		c.peers.pulseSoon()
	}
}

// Matched takes this leader's answer to a challenge.
func (c *Core) Matched(pass lead.Pass, matched bool) {
	for _, p := range c.peers.all {
		if p.pass() == pass {
			if p.answered = pass; !matched {
				p.outdidUntil = c.awake + timers.Presence
			}
		}
	}
}

// timeLinks sends the other followers padding, once, when the leader's entries are slow to arrive,
// and notes when a majority that lacks the leader has it.
func (c *Core) timeLinks() {
	reached := func(id uint64) bool {
		return id == c.Self.ID || c.peers.byID[id].pulse.GetYourPadding() == int64(c.padded)
	}
	switch leader := c.leader(); {
	case leader == nil || !leader.pulse.GetLinksInDoubt():
		c.padded, c.crossing = 0, 0
	case c.padded == 0:
		c.padded = c.awake
		for _, p := range c.peers.all {
			if p != leader {
				c.World.Send(p.Member, &peerpb.Answers{Padding: make([]byte, lead.PaddingBytes), PaddedAt: int64(c.padded)})
			}
		}
	case c.crossing == 0 && c.quorums.Quorum(reached):
		c.crossing = c.awake - c.padded
	}
}
