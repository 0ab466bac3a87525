package voter

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

func (c *Core) situation() trust.Situation {
	return trust.Situation{Now: c.awake, Quorums: c.quorums, Last: c.last}
}

// hasBucket reports whether this node can count on the ledger.
func (c *Core) hasBucket() bool { return !c.meter.BucketFails() && !c.evidence.Failing() }

// enough reports whether the voters for which in holds could save a change with this node as leader.
func (c *Core) enough(in func(id uint64) bool) bool {
	return c.quorums.Strong(in) || c.hasBucket() && c.quorums.Quorum(in)
}

// seekEvidence turns to the ledger for a majority that is not a strong quorum.
func (c *Core) seekEvidence() {
	switch write, overtaken := c.evidence.Next(c.situation(), c.live); {
	case write != nil:
		c.World.WriteLedger(*write)
	case overtaken != 0:
		c.Logger.Info("the ledger is in a later term", "term", overtaken)
		c.enterTerm(overtaken)
		c.evidence.Reset()
		c.drain()
	}
}

// LedgerWritten answers World.WriteLedger with the ledger that stands, whether the write won or lost.
func (c *Core) LedgerWritten(stands trust.Stored, err error) {
	if err != nil && !c.evidence.Failing() {
		c.Logger.Warn("cannot write the ledger, without which a bare majority saves nothing", "error", err)
	}
	c.evidence.Wrote(c.awake, stands, err)
}

// RecordsRead takes each attempt to read the ledger and the witnesses, up to the first that succeeds.
func (c *Core) RecordsRead(records trust.Records, err error) {
	if c.restart.Read(records, err); err == nil {
		c.history.witnessed = []model.Position{records.Witnessed, records.Ledger.Saved}
		c.history.term = records.HighestTerm()
	}
}

// hear passes on a peer's answer, unless the voters that it names may be out of date.
func (c *Core) hear(p *peer) {
	if pulse := p.answer(c.Boot); pulse != nil && !pulse.GetVotersPending() && !c.restart.Trusted() {
		c.restart.Hear(p.ID, trust.Answer{
			Term: pulse.GetTerm(), Last: pulse.GetLast().Model(), Applied: appliedBy(p), Writing: pulse.GetWriting(), Trusted: pulse.GetTrusted(),
			Voters: trust.Configuration{Voters: roster.Voters{New: pulse.GetVoters(), Old: pulse.GetOldVoters()}, Index: pulse.GetReconfigured()},
		})
	}
}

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
		c.enterTerm(term)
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
	floor := c.restart.Floor()
	for _, saved := range c.history.witnessed {
		floor = trust.Newest(floor, saved)
	}
	return trust.Newest(floor, c.history.shown)
}

// takesPartWith reports whether Raft may hear from a peer. It must have answered first, so that its
// history, and what it saw this node acknowledge, have been checked.
func (c *Core) takesPartWith(p *peer) bool { return c.restart.Cleared() && p.answer(c.Boot) != nil }

// checkAcknowledged finds a disk that is behind what its leader saw it acknowledge.
func (c *Core) checkAcknowledged(from *peer) {
	pulse := from.answer(c.Boot)
	match := pulse.GetYourMatch().Model()
	if c.restart.Cleared() && pulse.GetLeader() == from.ID && c.log.lacks(match) {
		c.lostEntry(from, pulse.GetTerm(), match.Index)
	}
}

// lostEntry deals with a disk that has proved old. Raft never sends an entry again to a voter that has
// acknowledged it in this term, so either the id or the term must change. A new id costs no election,
// but only a leader that can save without this writer could admit it. Otherwise this disk is needed.
func (c *Core) lostEntry(leader *peer, term, index uint64) {
	switch spared := leader.pulse.GetReplaceable(); {
	case term < c.raft.BasicStatus().GetTerm():
	case spared && (!leader.pulse.GetLeavesBare() || !c.meter.Doubts().Bucket):
		c.stop(fmt.Errorf("%w: %s saw it acknowledge entry %d, which it lacks", ErrStartOver, leader.Name, index))
	case spared && c.awake < timers.LastAnswer: // The leader may not know yet that the bucket is down. The first call tells.
	default:
		c.Logger.Warn("this disk is old, and catches up in a new term", "leader", leader.Name, "lacks", index)
		c.enterTerm(term + 1)
	}
}

// history notices when saved changes have been lost after all, as when several disks were rolled back
// while the bucket was down. The cluster then halts.
type history struct {
	// witnessed holds the entries that the witnesses and the ledger called saved when this process first
	// read them. Either may already be of the new history, so the newer does not speak for both.
	witnessed []model.Position
	// term is the highest that they named.
	term uint64
	// firsts holds the first entry that this process has applied in each term. The log may have been
	// trimmed past an entry by the time that something names it.
	firsts []model.Position
	// shown is the newest entry that a peer has applied.
	shown model.Position
	// lost says how the loss showed, and nextHalt is when the cluster is told again.
	lost     string
	nextHalt time.Duration
}

// maxFirsts bounds the terms that are remembered.
const maxFirsts = 256

func (h *history) applied(at model.Position) {
	if n := len(h.firsts); n == 0 || h.firsts[n-1].Term < at.Term {
		h.firsts = append(h.firsts[max(0, n+1-maxFirsts):], at)
	}
}

// contradicts reports whether the applied log cannot be of one history with a saved entry.
func (c *Core) contradicts(saved model.Position) bool {
	// An entry of a later term stands at or before its index.
	if i := slices.IndexFunc(c.history.firsts, func(first model.Position) bool { return first.Term > saved.Term }); i >= 0 && c.history.firsts[i].Index <= saved.Index {
		return true
	}
	if saved.Index > c.applied.Index {
		return false
	}
	term, err := c.log.Term(saved.Index)
	return saved.Index > 0 && (saved.Term > c.applied.Term || err == nil && term != saved.Term)
}

// compareHistory stops the writer that holds the older of two histories, and leaves its disk as it is.
func (c *Core) compareHistory(p *peer) {
	c.history.shown = trust.Newest(c.history.shown, appliedBy(p))
	switch theirs := appliedBy(p); {
	case !c.contradicts(theirs):
	case theirs.Term > c.applied.Term:
		c.stop(errGoneOn(p))
	default:
		c.history.lost = fmt.Sprintf("%s holds saved entry %d of term %d, which this log lacks", p.Name, theirs.Index, theirs.Term)
	}
}

// keepsSaved reports whether an append must not reach Raft, since it may replace the only copy of a saved
// entry. The commit index on disk lags, so a writer can hold such an entry and not know, while old disks
// have gone on without it. Only the bucket can tell, so it gets a moment to answer.
func (c *Core) keepsSaved(from *peer, m *raftpb.Message) bool {
	i := slices.IndexFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return e.GetIndex() <= c.log.last().Index && c.log.lacks(positionOf(e)) })
	if i < 0 || m.GetTerm() < max(c.term(), c.history.term) {
		return false
	}
	for _, saved := range c.history.witnessed {
		if saved.Index >= m.GetEntries()[i].GetIndex() && !c.log.lacks(saved) {
			c.stop(errGoneOn(from))
			return true
		}
	}
	return c.history.witnessed == nil && c.awake < timers.SlowBucket && !c.meter.BucketFails()
}

func errGoneOn(p *peer) error {
	return fmt.Errorf("%s has gone on without changes that were saved here, so several disks must have been rolled back; keep this directory, which holds them", p.Name)
}

func (c *Core) reviewHistory() {
	h := &c.history
	if i := slices.IndexFunc(h.witnessed, c.contradicts); i >= 0 {
		h.lost = fmt.Sprintf("the bucket names saved entry %d of term %d, which this log lacks", h.witnessed[i].Index, h.witnessed[i].Term)
	}
	if h.lost == "" || c.awake < h.nextHalt || c.Replica.View().Jobs().Halt() != "" {
		return
	}
	h.nextHalt = c.awake + timers.Presence
	c.Logger.Error("halting the cluster", "because", h.lost)
	halt := &logpb.JobsCommand_Halt{Term: c.term(), Reason: "it has been rolled back: " + h.lost}
	command, err := state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Halt_{Halt: halt}})
	must(err)
	c.Submit(&peerpb.Op{Command: command}, func(model.Position, error) {})
}
