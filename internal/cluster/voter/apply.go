package voter

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// A short batch of committed entries is applied at once, which is quickest. A long one is applied beside the Core, which
// meanwhile goes on appending and answering heartbeats. Either way only the Core shows the result, so no reader is ever
// ahead of it.

// committed is a batch that Raft has handed over.
type committed struct {
	entries   []state.Entry
	bytes     uint64
	responses []*raftpb.Message
	// outcomes is nil until the World has applied it. view stays so if it halts the node.
	outcomes []state.Outcome
	view     *state.View
}

func committedIn(m *raftpb.Message) committed {
	entries := make([]state.Entry, len(m.GetEntries()))
	for i, e := range m.GetEntries() {
		entries[i] = StateEntry(e)
	}
	return committed{entries: entries, bytes: payload(m.GetEntries()), responses: m.GetResponses()}
}

func reconfigures(e state.Entry) bool { return e.Reconfigures }

// applyNext applies the committed entries that Raft has handed over, or passes them to the World.
func (c *Core) applyNext() {
	for c.stopped == nil && c.Busy() {
		batch := c.unapplied[0]
		c.unapplied[0], c.unapplied = committed{}, c.unapplied[1:]
		if c.goesAside(batch) {
			c.applying = append(c.applying, batch)
			c.World.Apply(batch.entries)
			continue
		}
		c.apply(batch.entries)
		if c.stopped == nil {
			c.deliver(batch.responses)
		}
	}
}

// Busy reports whether Flush has more to do at once.
func (c *Core) Busy() bool {
	return len(c.unapplied) > 0 && (len(c.applying) == 0 || c.goesAside(c.unapplied[0]))
}

// goesAside reports whether a batch is for the World. A change of voters is not, since Raft must be told of it before any later
// entry is applied. Nor is what stands between the Core and a snapshot.
func (c *Core) goesAside(batch committed) bool {
	worthIt := batch.bytes >= c.Batches.AsideBytes || len(c.applying) > 0
	return worthIt && c.catchUp.waiting == nil && !slices.ContainsFunc(batch.entries, reconfigures)
}

// Applied answers the oldest call of World.Apply, with the state that it has led to. Only Flush acts on that, so no entry is
// applied and trimmed in one step.
func (c *Core) Applied(outcomes []state.Outcome, view *state.View) {
	i := slices.IndexFunc(c.applying, func(batch committed) bool { return batch.outcomes == nil })
	c.applying[i].outcomes, c.applying[i].view = outcomes, view
}

// showApplied takes the batches that the World has answered.
func (c *Core) showApplied() {
	for len(c.applying) > 0 && c.applying[0].outcomes != nil && c.stopped == nil {
		batch := c.applying[0]
		c.applying[0], c.applying = committed{}, c.applying[1:]
		if batch.view != nil {
			c.Replica.Show(batch.view)
		}
		c.noteApplied(batch.entries, batch.outcomes)
		if c.stopped == nil {
			c.deliver(batch.responses)
		}
	}
	if fetched := c.catchUp.waiting; fetched != nil && len(c.applying) == 0 && c.stopped == nil {
		c.Fetched(fetched, nil)
	}
}

// apply runs committed entries, which are durable here, through the state machine.
func (c *Core) apply(entries []state.Entry) {
	for len(entries) > 0 && c.stopped == nil {
		batch := entries
		if i := slices.IndexFunc(entries, reconfigures); i >= 0 {
			batch = entries[:i+1]
		}
		c.noteApplied(batch, c.Replica.Apply(batch))
		entries = entries[len(batch):]
	}
}

// noteApplied takes entries of which only the last may change the voters.
func (c *Core) noteApplied(batch []state.Entry, outcomes []state.Outcome) {
	if halt := outcomes[len(outcomes)-1].Halt; halt != nil {
		c.stop(halt)
	}
	if c.stopped != nil {
		return
	}
	var at model.Position
	for _, entry := range batch {
		at = model.Position{Index: entry.Index, Term: entry.Term}
		c.changes.applied(entry)
		c.history.Applied(at)
		if state.IsChange(entry.Data) {
			c.archive.NoteChange(entry.Index)
		}
	}
	if c.leading != nil {
		c.noteSaved(batch)
		for i, outcome := range outcomes {
			c.conclude(batch[i], outcome)
		}
	}
	before := c.roster
	c.applied, c.roster = at, c.Replica.Roster()
	c.quorums.Alone = c.quorums.Alone && !c.roster.Formed
	if before.Reconfigured != c.roster.Reconfigured {
		c.adoptVoters()
		c.raft.ApplyConfChange(confChange(before, c.roster))
	}
}
