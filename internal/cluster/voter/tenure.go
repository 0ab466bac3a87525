package voter

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	clockInterval = 250 * time.Millisecond
	// stuckAfter is how long a leader with an able majority may commit nothing.
	stuckAfter = 1500 * time.Millisecond
	// benchFor is how long it then stays out of elections: long enough for restarted peers to turn to
	// the witnesses, for another leader to fail in the same way, and for them to turn there again.
	benchFor = 2 * (witnessAfter + stuckAfter)
)

// tenure is the state of a leader. It lasts one term.
type tenure struct {
	term  uint64
	began time.Duration
	reign roster.Reign
	// opened is set once the term's first clock reading is in the log. Changes wait behind it,
	// because their ids are judged against that clock.
	opened     bool
	clockedAt  time.Duration
	clockIndex uint64

	// placed holds the requests in the log, by index.
	placed []*request
	// rosterIndex is the last entry that may change the writers; no other is proposed until it applies.
	rosterIndex   uint64
	nextReconcile time.Duration
	// enrolIndex is the same for readers and compactors.
	enrolIndex uint64
	nextEnrol  time.Duration

	// commit is the commit index, and stuckSince is when it last moved or had a reason not to.
	commit     uint64
	stuckSince time.Duration

	handover     *handover
	nextHandover time.Duration
}

func (c *Core) beginTenure() {
	c.tenure = &tenure{term: c.term(), began: c.awake, clockedAt: c.awake, rosterIndex: c.last.Index}
	c.tenure.reign = roster.Reign{Leader: c.Self.Name, Reason: c.election.reason, ForHealth: c.election.forHealth, Since: c.wall}
	c.Logger.Info("leading", "term", c.term(), "reason", c.election.reason)
	c.election = election{heardLeader: c.awake, reason: reasonStepDown}
}

func (c *Core) endTenure() {
	c.Logger.Info("no longer leading", "term", c.term())
	placed := c.tenure.placed
	c.tenure, c.abandoned = nil, c.tenure.term
	c.health.gate = outage{}
	c.requeue(placed)
}

// govern does what only a leader does.
func (c *Core) govern() {
	if !c.voters.Quorum(c.live) {
		return
	}
	c.keepTime()
	c.steerHandover()
	c.reconcile()
	c.enrol()
}

// abdicateIfStuck ends a term whose heartbeats get through while its entries do not, as on a link
// that loses large packets. No peer can catch up for a handover, and the library cannot step down.
func (c *Core) abdicateIfStuck() {
	t, commit := c.tenure, c.hard.GetCommit()
	// able voters could acknowledge an entry, and reached ones have been given one. A pulse tells of
	// the entries that have arrived, synced or not, so a slow disk is not taken for a bad link.
	able := func(id uint64) bool {
		if id == c.Self.ID {
			return !c.stalled()
		}
		p := c.contacts.byID[id]
		return c.present(p) && p.pulse.GetLeader() == c.Self.ID && !p.pulse.GetStalled() && c.awake >= p.loadingUntil
	}
	reached := func(id uint64) bool {
		return able(id) && (id == c.Self.ID || newer(c.contacts.byID[id].pulse.GetLast().Model(), model.Position{Index: commit, Term: c.term()}))
	}
	// A reached voter soon syncs or stalls. After that its answer was lost, and cannot be asked for again.
	switch stuck := c.awake - t.stuckSince; {
	case commit != t.commit || commit == c.last.Index || !c.voters.Quorum(able):
		t.commit, t.stuckSince = commit, c.awake
	case stuck >= stuckAfter+stalledAfter, stuck >= stuckAfter && !c.voters.Quorum(reached):
		c.Logger.Warn("giving up the lead, since no entry gets through")
		c.adoptTerm(c.term() + 1)
		c.benchedUntil = c.awake + benchFor
	}
}

// accepting reports whether an entry appended now is likely to commit. Holding a change back, where
// it can still be refused, is better than leaving it in doubt.
func (c *Core) accepting() bool { return c.tenure.opened && c.formed() && c.voters.Quorum(c.live) }

// propose appends entries to the log in one message, and reports whether Raft took them.
func (c *Core) propose(entries ...*raftpb.Entry) bool {
	if c.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &c.Self.ID, Entries: entries}) != nil {
		return false
	}
	c.last.Index += uint64(len(entries))
	return true
}

// keepTime puts the majority's clock into the log, and at first the reason for the new term.
func (c *Core) keepTime() {
	t := c.tenure
	if t.opened && (c.awake < t.clockedAt+clockInterval || c.applied.Index < t.clockIndex) {
		return
	}
	entries := []*raftpb.Entry{{Data: state.EncodeClock(c.majorityClock(), c.awake-t.clockedAt, c.Settings)}}
	if !t.opened {
		cmd := &logpb.RosterCommand{Change: &logpb.RosterCommand_Reign{Reign: t.reign.Proto()}}
		entries = append(entries, &raftpb.Entry{Data: state.EncodeRoster(cmd)})
	}
	if c.propose(entries...) {
		t.opened, t.clockedAt, t.clockIndex = true, c.awake, c.last.Index
	}
}

// majorityClock returns the latest time that a majority of the voters' clocks has reached. A
// majority must be live.
func (c *Core) majorityClock() time.Time {
	var readings []int64
	for _, id := range c.voters.New {
		if id == c.Self.ID {
			readings = append(readings, c.wall.UnixNano())
		} else if c.live(id) {
			readings = append(readings, c.contacts.byID[id].pulse.GetWall())
		}
	}
	slices.SortFunc(readings, func(a, b int64) int { return cmp.Compare(b, a) })
	return time.Unix(0, readings[roster.Majority(len(c.voters.New))-1])
}

// LeadingTerm returns the term that this node leads, once it has applied an entry of that term; else zero.
func (c *Core) LeadingTerm() uint64 {
	if c.appliedOwnEntry() && c.formed() {
		return c.term()
	}
	return 0
}

func (c *Core) appliedOwnEntry() bool { return c.tenure != nil && c.applied.Term == c.term() }
