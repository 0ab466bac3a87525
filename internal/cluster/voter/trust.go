package voter

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

func (c *Core) situation() trust.Situation {
	return trust.Situation{Now: c.awake, Quorums: c.quorums, Term: c.term(), Last: c.last}
}

// hasBucket reports whether this node can count on the ledger, which a peer may write for it.
func (c *Core) hasBucket() bool {
	return !c.evidence.Failing() && (!c.Lead.BucketFails() || c.canBorrowBucket())
}

func (c *Core) canBorrowBucket() bool {
	return slices.ContainsFunc(c.peers.all, func(p *peer) bool { return p.live() && !p.pulse.GetBucketInDoubt() })
}

// enough reports whether the voters for which in holds could save a change with this node as leader.
func (c *Core) enough(in func(id uint64) bool) bool {
	return c.quorums.Strong(in) || c.hasBucket() && c.quorums.Quorum(in)
}

// seekEvidence turns to the ledger for a majority that is not a strong quorum.
func (c *Core) seekEvidence() {
	if t := c.leading; t != nil {
		if t.reads.Release(c.situation(), c.Self.ID); t.reads.Look(c.situation(), c.live) {
			c.World.LookAtLedger(t.term)
		}
	}
	switch write, overtaken := c.evidence.Next(c.situation(), c.survived); {
	case write != nil:
		c.World.WriteLedger(*write)
	case overtaken != 0:
		c.Logger.Info("the ledger is in a later term", "term", overtaken)
		c.enterTerm(overtaken)
		c.evidence.Reset()
		c.drain()
	}
}

// survived reports whether a voter is live, and has been heard since the last leader was lost. One that was lost with
// that leader still passes for live, and is not worth waiting for.
func (c *Core) survived(id uint64) bool {
	return c.live(id) && (id == c.Self.ID || c.peers.byID[id].heard > c.ledUntil)
}

// LedgerWritten answers World.WriteLedger with the ledger that stands, whether the write won or lost.
func (c *Core) LedgerWritten(stands trust.Stored, err error) {
	if err != nil && !c.evidence.Failing() {
		c.Logger.Warn("cannot write the ledger, without which a bare majority saves nothing", "error", err)
	}
	c.evidence.Wrote(c.awake, stands, err)
	c.heedLedger(stands.Saved)
}

// LedgerRead takes the ledger as it was read at any time.
func (c *Core) LedgerRead(stands trust.Stored) {
	c.evidence.Saw(stands)
	c.heedLedger(stands.Saved)
}

// RecordsRead takes each attempt to read the ledger and the witnesses, up to the first that succeeds.
func (c *Core) RecordsRead(records trust.Records, err error) {
	if c.restart.Read(records, err); err == nil && records.LedgerETag != "" {
		c.evidence.Saw(trust.Stored{Ledger: records.Ledger, ETag: records.LedgerETag})
	}
}

// hear passes on a peer's answer, unless the voters that it names may be out of date.
func (c *Core) hear(p *peer) {
	if pulse := p.answer(c.Boot); pulse != nil && !pulse.GetVotersPending() && !c.restart.Trusted() {
		c.restart.Hear(p.ID, trust.Answer{
			Term: pulse.GetTerm(), Last: pulse.GetLast().Model(), Applied: appliedBy(p), Writing: pulse.GetWriting(), Trusted: pulse.GetTrusted(),
			Doubt: trust.Doubt(pulse.GetDoubt()), Spoiled: pulse.GetSpoiled(),
			Voters: trust.Configuration{Voters: roster.Voters{New: pulse.GetVoters(), Old: pulse.GetOldVoters()}, Index: pulse.GetReconfigured()},
		})
	}
}

// Last returns the end of the log.
func (c *Core) Last() model.Position { return c.last }

// Replaying reports whether a restarted writer is still applying what its own disk calls committed.
func (c *Core) Replaying() bool { return !c.restart.Cleared() && c.applied.Index < c.hard.GetCommit() }

// reviewRestart waits until the log has been applied again, since that shows the voters.
func (c *Core) reviewRestart() {
	if c.restart.Trusted() || c.Replaying() {
		return
	}
	by, term := c.restart.Review(c.situation(), c.Self.ID)
	if by != "" {
		c.Logger.Info("cleared to take part", "by", by, "term", term)
		c.clearedAt = c.awake
		c.enterTerm(term)
		c.drain() // Its next pulse must be of that term.
		for _, p := range c.peers.all {
			c.checkAcknowledged(p)
		}
	}
	if by != "" || c.restart.Trusted() {
		c.peers.pulseSoon()
	}
}

// floor returns the oldest log that may win. Even a trusted writer heeds what is known to be saved: it
// may have been trusted on the word of other old disks, before a peer or the bucket showed more.
func (c *Core) floor() model.Position {
	return trust.Newest(trust.Newest(c.restart.Floor(), c.restart.Records().Saved()), c.history.shown)
}

// LacksSaved reports whether the log is known to lack an entry that was saved.
func (c *Core) LacksSaved() bool { return trust.Newer(c.floor(), c.last) }

// takesPartWith reports whether Raft may hear from a peer. It must have answered first, so that its
// history, and what it saw this node acknowledge, have been checked.
func (c *Core) takesPartWith(p *peer) bool { return c.restart.Cleared() && p.answer(c.Boot) != nil }

// checkAcknowledged finds a disk that is behind what its leader saw it acknowledge.
func (c *Core) checkAcknowledged(from *peer) {
	if leader := c.peers.byID[from.pulse.GetLeader()]; c.provedOld != 0 && leader != nil {
		from = leader // This may be the last word that lostEntry waits for.
	}
	pulse := from.answer(c.Boot)
	match := pulse.GetYourMatch().Model()
	if c.restart.Cleared() && pulse.GetLeader() == from.ID && c.log.lacks(match) {
		c.lostEntry(from, pulse.GetTerm(), match.Index)
	}
}

// lostEntry deals with a disk that has proved old. Raft never sends an entry again to a voter that has
// acknowledged it in this term, so either the id or the term must change. A new id costs no election,
// but only a leader that can save without this writer could admit it. Otherwise this disk is needed.
// The leader's word rests on news that may be half a second old, so if the others are a bare majority, they must
// all speak after the find.
func (c *Core) lostEntry(leader *peer, term, index uint64) {
	c.provedOld = cmp.Or(c.provedOld, c.awake)
	voters := roster.Voters{New: leader.pulse.GetVoters(), Old: leader.pulse.GetOldVoters()}
	othersRun := !leader.pulse.GetLeavesBare() ||
		voters.Quorum(func(id uint64) bool { return c.peers.byID[id].live() && c.peers.byID[id].heard > c.provedOld })
	switch spared := leader.pulse.GetReplaceable(); {
	case term < c.raft.BasicStatus().GetTerm():
	case spared && !othersRun && c.awake < c.provedOld+timers.LastAnswer:
	case spared && othersRun && (!leader.pulse.GetLeavesBare() || !c.Lead.BucketInDoubt()):
		c.stop(fmt.Errorf("%w: %s saw it acknowledge entry %d, which it lacks", ErrStartOver, leader.Name, index))
	case spared && c.awake < timers.LastAnswer: // The leader may not know yet that the bucket is down. The first call tells.
	default:
		c.Logger.Warn("this disk is old, and catches up in a new term", "leader", leader.Name, "lacks", index)
		c.provedOld = 0
		c.enterTerm(term + 1)
	}
}
