package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

const stalledAfter = 2 * time.Second

// Write is one atomic record. It always carries the whole hard state, because the commit index is
// safety state: a log that holds two configuration changes must also show that the first committed.
type Write struct {
	HardState *raftpb.HardState
	// Snapshot, if set, replaces the log, and must be durable before the record is.
	Snapshot *state.View
	// Entries replace any at the same or a later index.
	Entries []*raftpb.Entry
}

// disk tracks the writes in flight. They are asynchronous so that a slow disk never delays a
// heartbeat, and so that a leader whose disk has stalled can still hand over.
type disk struct {
	pending []pendingWrite
	// term and commit are the durable ones.
	term, commit uint64
}

type pendingWrite struct {
	Write
	since    time.Duration
	restored *state.State
	// responses are promises, such as votes and acknowledgements, that wait for this write.
	responses []*raftpb.Message
}

// drain handles everything that Raft has produced.
func (c *Core) drain() {
	for c.stopped == nil && c.raft.HasReady() {
		rd := c.raft.Ready()
		c.observe(rd)
		for _, m := range rd.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				c.store(m, rd.MustSync)
			case raftpb.MsgStorageApply:
				c.unapplied = append(c.unapplied, m)
			default:
				c.sendRaft(m)
			}
		}
		for _, confirmed := range rd.ReadStates {
			c.finishRead(confirmed)
		}
	}
}

// observe follows Raft's term, leader and last entry.
func (c *Core) observe(rd raft.Ready) {
	term, lead := c.term(), c.lead
	if rd.HardState != nil {
		if rd.GetVote() != raft.None && (rd.GetVote() != c.hard.GetVote() || rd.GetTerm() != term) {
			c.voted()
		}
		c.hard = rd.HardState
	}
	if rd.SoftState != nil {
		c.lead = rd.Lead
	}
	if n := len(rd.Entries); n > 0 {
		c.last = positionOf(rd.Entries[n-1])
	} else if meta := rd.Snapshot.GetMetadata(); meta.GetIndex() != 0 {
		c.last = model.Position{Index: meta.GetIndex(), Term: meta.GetTerm()}
	}
	if term == c.term() && lead == c.lead {
		return
	}
	if c.tenure != nil {
		c.endTenure()
	}
	if term != c.term() {
		c.recallForwarded()
	}
	if c.lead == c.Self.ID {
		c.beginTenure()
	}
	c.reads.restart()
	c.contacts.pulseSoon()
}

// store starts a write. A change of the commit index alone rides on the next one.
func (c *Core) store(m *raftpb.Message, mustSync bool) {
	w := pendingWrite{Write: Write{HardState: c.hard, Entries: m.GetEntries()}, since: c.awake, responses: m.GetResponses()}
	if !raft.IsEmptySnap(m.GetSnapshot()) {
		w.restored = c.catchUp.fetched
		w.Snapshot = w.restored.View()
	}
	switch n := len(c.disk.pending); {
	case mustSync || w.restored != nil:
		c.disk.pending = append(c.disk.pending, w)
		c.World.Write(w.Write)
	case n > 0:
		c.disk.pending[n-1].responses = append(c.disk.pending[n-1].responses, w.responses...)
	default:
		c.deliver(w.responses)
	}
}

// Written reports that the oldest n writes in flight are durable.
func (c *Core) Written(n int) {
	done := c.disk.pending[:n]
	c.disk.pending = c.disk.pending[n:]
	for _, w := range done {
		if w.restored != nil {
			c.applyNext()
			c.restore(w.restored)
			c.log.reset(c.applied)
			c.catchUp.busy = false
		}
		c.log.append(w.Entries)
		c.disk.term, c.disk.commit = w.HardState.GetTerm(), w.HardState.GetCommit()
		c.deliver(w.responses)
	}
	clear(done)
}

// diskStall returns the age of the oldest write in flight.
func (c *Core) diskStall() time.Duration {
	if len(c.disk.pending) == 0 {
		return 0
	}
	return c.awake - c.disk.pending[0].since
}

// stalled reports a disk that is not merely slow. Its writer no longer counts toward a majority.
func (c *Core) stalled() bool { return c.diskStall() > stalledAfter }

func (c *Core) deliver(responses []*raftpb.Message) {
	for _, m := range responses {
		if m.GetTo() == c.Self.ID {
			c.step(m)
		} else {
			c.sendRaft(m)
		}
	}
}

// applyNext applies the committed entries that Raft has handed over. Raft hands over no more than a
// few milliseconds of them until they are applied, so a long backlog starves no heartbeat.
func (c *Core) applyNext() {
	for _, m := range c.unapplied {
		if c.apply(m.GetEntries()); c.stopped != nil {
			return
		}
		c.deliver(m.GetResponses())
	}
	c.unapplied = nil
}

// Busy reports whether Flush has more to do at once.
func (c *Core) Busy() bool { return len(c.unapplied) > 0 }

// apply runs committed entries, which are durable here, through the state machine.
func (c *Core) apply(entries []*raftpb.Entry) {
	batch := make([]state.Entry, 0, len(entries))
	for i, e := range entries {
		batch = append(batch, StateEntry(e))
		reconfigures := batch[len(batch)-1].Reconfigures
		if !reconfigures && i < len(entries)-1 {
			continue
		}
		before := c.roster
		outcomes := c.Replica.Apply(batch)
		if i := slices.IndexFunc(outcomes, func(o state.Outcome) bool { return o.Halt != nil }); i >= 0 {
			c.stop(outcomes[i].Halt)
			return
		}
		c.answerApplied(batch, outcomes)
		c.applied, batch = positionOf(e), batch[:0]
		if reconfigures {
			c.adoptRoster()
			c.reconfigure(before)
		}
	}
	c.roster = c.Replica.Roster()
}
