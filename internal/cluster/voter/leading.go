package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// farAppend bounds a term's first append where the links are long, since they may be full too.
const farAppend = 8 << 10

// leading is the state of a leader. It lasts one term.
type leading struct {
	term   uint64
	began  time.Duration
	record roster.Term
	// opened is set once the term's first clock reading is in the log. Changes wait behind it,
	// because their ids are judged against that clock.
	opened     bool
	clockedAt  time.Duration
	clockIndex uint64
	// unappliedAt is the last time at which that reading had yet to be applied.
	unappliedAt time.Duration
	// reads holds the answers to reads until they have their evidence.
	reads trust.Reads
	// doubted holds the answers to changes until the epoch is no longer in doubt.
	doubted []doubted
	// admission shares the links among the writers' long changes.
	admission requests.Admission
	// moveAnnounced is nil until NoteMove has been called in this term.
	moveAnnounced *bool

	// rosterIndex is the last entry that may change the writers; no other is proposed until it applies.
	rosterIndex   uint64
	nextReconcile time.Duration
	// enrolIndex is the same for readers and compactors.
	enrolIndex uint64
	nextEnrol  time.Duration
}

func (c *Core) beginTerm() {
	c.leading = &leading{term: c.term(), began: c.awake, clockedAt: c.awake, rosterIndex: c.last.Index}
	c.leading.record = roster.Term{Leader: c.Self.Name, Reason: c.reason, ForHealth: lead.ForHealth(c.reason), Since: c.Clock.Wall}
	c.leading.record.First, c.leading.record.After = c.last.Index, c.Replica.View().Clock().Wall
	c.changes.last = min(c.changes.last, c.last.Index)
	c.evidence.Lead(c.term(), c.last.Index)
	c.Logger.Info("leading", "term", c.term(), "reason", c.reason)
	c.Lead.Begin(c.awake, c.term())
	c.reason = lead.ReasonStepDown
}

// openTerm carries out the Ready in which this node has won. Raft would send the term's empty entry alone,
// and nothing more until that is acknowledged: a round of syncs, and in a bare majority a trip to the bucket.
// So the clock and the waiting changes go with it. That is the append which Raft itself would send next, if
// the first were lost.
func (c *Core) openTerm(won raft.Ready) {
	empty, most := c.last.Index, c.Batches.MessageBytes
	if !c.near() {
		most = min(most, farAppend)
	}
	if c.quorums.Quorum(c.live) {
		c.keepTime()
	}
	if c.refusal() == nil {
		c.place()
	}
	next := c.raft.Ready()
	c.observe(next)
	for _, m := range won.Messages {
		if m.GetType() == raftpb.MsgApp && m.GetTerm() == c.term() && m.GetIndex()+uint64(len(m.GetEntries())) == empty {
			if c.reachBack(m, most); payload(next.Entries) <= most {
				m.Entries = slices.Concat(m.GetEntries(), next.Entries)
			}
		}
	}
	joinWrites(&won, &next)
	c.carryOut(won)
	c.carryOut(next)
}

// reachBack makes an append begin where its peer says that its log ends, if that adds few bytes. Raft would learn
// of that from a refusal, which costs a round trip and may wait for the peer's disk.
func (c *Core) reachBack(m *raftpb.Message, most uint64) {
	p := c.peers.byID[m.GetTo()]
	if !p.present() {
		return
	}
	holds := func(index, term uint64) bool { held, err := c.log.Term(index); return err == nil && held == term }
	end := p.pulse.GetLast().Model()
	if end.Index >= m.GetIndex() || !holds(end.Index, end.Term) || !holds(m.GetIndex(), m.GetLogTerm()) {
		return
	}
	lacked, err := c.log.Entries(end.Index+1, m.GetIndex()+1, most)
	if err == nil && end.Index+uint64(len(lacked)) == m.GetIndex() && payload(lacked) <= most {
		m.Index, m.LogTerm, m.Entries = &end.Index, &end.Term, slices.Concat(lacked, m.GetEntries())
	}
}

// joinWrites moves the write of one Ready into that of the next. The leader would otherwise acknowledge the first
// entries a sync before the rest, and a bare majority would take those alone to the ledger.
func joinWrites(first, next *raft.Ready) {
	isWrite := func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgStorageAppend }
	if i, j := slices.IndexFunc(first.Messages, isWrite), slices.IndexFunc(next.Messages, isWrite); i >= 0 && j >= 0 {
		early, late := first.Messages[i], next.Messages[j]
		late.Entries, late.Responses = slices.Concat(early.GetEntries(), late.GetEntries()), slices.Concat(early.GetResponses(), late.GetResponses())
		first.Messages, next.MustSync = slices.Delete(first.Messages, i, i+1), true
	}
}

// near reports whether a majority answers at once. Otherwise the links may be full, and whatever is sent
// early or often would delay the commit that everything else waits for.
func (c *Core) near() bool { return c.Lead.RoundTrip() < timers.MinSilence }

func (c *Core) endTerm() {
	c.Logger.Info("no longer leading", "term", c.term())
	c.leading, c.abandoned = nil, c.leading.term
	c.Lead.End()
}

// govern does what only a leader does.
func (c *Core) govern() {
	if c.quorums.Quorum(c.live) {
		c.keepTime()
		c.reconcile()
		c.enrol()
	}
}

// propose appends entries to the log in one message, which the library would not do by itself. It
// reports whether they were taken: not during a handover, nor behind a change of voters (see changes).
func (c *Core) propose(entries ...*raftpb.Entry) bool {
	if c.applied.Index < c.changes.last || c.Lead.Closed() || c.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &c.Self.ID, Entries: entries}) != nil {
		return false
	}
	c.Lead.Appended(payload(entries))
	if c.last.Index += uint64(len(entries)); entries[0].GetType() != raftpb.EntryNormal {
		c.changes.last = c.last.Index
	}
	return true
}

// keepTime puts the majority's clock into the log, and at first the reason for the new term. It does
// so at once after a change of voters, which lasts only when a command follows it.
func (c *Core) keepTime() {
	t := c.leading
	if c.applied.Index < t.clockIndex {
		t.unappliedAt = c.awake
	}
	due := c.awake >= t.clockedAt+timers.Clock || t.clockIndex < c.roster.Reconfigured
	if t.opened && (!due || c.applied.Index < t.clockIndex) {
		return
	}
	entries := []*raftpb.Entry{{Data: c.tickCommand(c.awake - t.clockedAt)}}
	if !t.opened {
		entries = append(entries, rosterCommand(&logpb.RosterCommand{Change: &logpb.RosterCommand_Term{Term: t.record.Proto()}}))
		if c.Convert && c.roster.Level.NeedsConversion() {
			entries = slices.Insert(entries, 0, &raftpb.Entry{Data: state.EncodeRaise(level.Served)})
		}
	}
	if c.propose(entries...) {
		t.opened, t.clockedAt, t.clockIndex = true, c.awake, c.last.Index
		// A grace counts from when the previous reading was applied, which may be later than the last Tick.
		if t.unappliedAt == c.awake {
			t.clockedAt += maxStride
		}
	}
}

// enrol commits the learners that have come and gone. Raft's configuration does not change, so this
// never delays a change of voters or spoils a handover.
func (c *Core) enrol() {
	t := c.leading
	if c.awake < t.nextEnrol || c.applied.Index < t.enrolIndex || !c.appliedOwnEntry() {
		return
	}
	t.nextEnrol = c.awake + timers.Pulse
	if enrol := c.fleet.Enrolment(c.roster, c.awake-t.began); enrol != nil &&
		c.propose(rosterCommand(&logpb.RosterCommand{Change: &logpb.RosterCommand_Enrol{Enrol: enrol}})) {
		t.enrolIndex = c.last.Index
	}
}

// LeadingTerm returns the term that this node leads, once it has applied an entry of that term; else zero.
func (c *Core) LeadingTerm() uint64 {
	if c.appliedOwnEntry() && c.formed() && !c.roster.Level.NeedsConversion() {
		return c.term()
	}
	return 0
}

func (c *Core) appliedOwnEntry() bool { return c.leading != nil && c.applied.Term == c.term() }

// tickRaft never ticks a follower's Raft, since the Policy takes the place of its timer. A leader's is
// ticked more slowly on long links, so that its check for a majority outlasts a round trip.
//
// A silence passes for such links at first. So that check is brought forward once the majority has long said nothing.
// Otherwise this writer would lead on after it has refused its clients, and refuse the reads that it could serve.
func (c *Core) tickRaft() {
	if c.leading == nil {
		return
	}
	if c.awake >= c.raftTick {
		c.raftTick = max(c.raftTick, c.awake-timers.Tick) + timers.Tick*c.Lead.QuorumCheck()/timers.QuorumCheck
		c.raft.Tick()
	}
	if !c.quorums.Quorum(c.heardLately) {
		// Raft takes its own kinds of message only from a local sender.
		must(c.raft.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)}))
	}
}

// heardLately stops holding a pulse before the first request that followed a voter's last word is refused.
func (c *Core) heardLately(id uint64) bool {
	p := c.peers.byID[id]
	return id == c.Self.ID || p != nil && c.awake-p.heard < timers.NoLeader-timers.Pulse
}
