package sim

import (
	"bytes"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// history is the one true log. An entry joins it when any writer first applies it, and is then
// applied to a state of its own, against which every node is held.
type history struct {
	state *state.State
	// entries starts at index 1.
	entries []*saved
	// voters is the configuration, and former is the roster that the last command was saved under.
	voters roster.Voters
	former roster.Roster
	// records is what each witness, and the ledger, names as saved.
	records map[string]model.Position
	// fork is the first saved entry that several old disks have lost, or zero.
	fork model.Position
	// holders are the ids that have ever made an entry durable.
	holders map[model.Position][]uint64
	// ends holds each position at which a log has ended, synced or not.
	ends map[model.Position]bool
	// changes are those of clients, by their commands.
	changes map[string]*Change
	// archived is the end of the chain in the bucket.
	archived archive.Cursor
	// archivedAt is when it last grew, and waited is the last entry that was confirmed after a wait for it.
	archivedAt time.Duration
	waited     uint64
	// marked is the last entry that was saved when a segment with nothing in it was last added.
	marked uint64
	// stopped is the last entry after which the cluster is known to have stopped.
	stopped uint64
	// patience is that of the latest restore, and fenced is set once one has ended the chain.
	patience time.Duration
	fenced   bool
	// savedAtFence is the last entry that was saved by then.
	savedAtFence uint64
	// closedAt is where its state ends, if it has needed no watch.
	closedAt uint64
	// confirmed is the last entry that a client has been told is saved.
	confirmed uint64
}

type saved struct {
	data    []byte
	at      time.Duration
	view    *state.View
	verdict state.Verdict
	// hash is the view's, once it has been needed.
	hash uint64
}

// Change is a client's command, and what has become of it.
type Change struct {
	ID         model.ID
	Command    []byte
	Durability model.Durability
	// Applied is where it took effect, or zero.
	Applied model.Position

	// effect does to the model of the data what the change should.
	effect func()
	// refused, if set, judges a refusal by the log.
	refused func(error)
	// attempts counts those that have not been refused.
	attempts int
}

func newHistory() history {
	return history{records: map[string]model.Position{}, holders: map[model.Position][]uint64{}, ends: map[model.Position]bool{}, changes: map[string]*Change{}}
}

// found starts the history from the first state that any writer has, which is the founder's.
func (c *Cluster) found(genesis *state.View) {
	if h := &c.history; h.state == nil {
		var stream bytes.Buffer
		h.state = must(snapshot.Read(must(&stream, snapshot.Write(&stream, genesis))))
		h.voters, h.former = genesis.Roster().Voters(), genesis.Roster()
		h.entries = []*saved{{view: h.state.View()}}
	}
}

// View returns the state after everything that has been saved, or nil before the founding.
func (c *Cluster) View() *state.View {
	if n := len(c.history.entries); n > 0 {
		return c.history.entries[n-1].view
	}
	return nil
}

func (h *history) last() uint64 { return uint64(len(h.entries)) }

func (c *Cluster) noteDurable(id uint64, entries []*raftpb.Entry) {
	for _, e := range entries {
		at := model.Position{Index: e.GetIndex(), Term: e.GetTerm()}
		c.history.holders[at] = append(c.history.holders[at], id)
	}
}

// checkApplied holds what a writer has just applied against the history, and extends that.
func (c *Cluster) checkApplied(w *writer, applied model.Position) {
	h, log := &c.history, w.core.Log()
	from := max(w.checked+1, log.First())
	if w.checked = applied.Index; from > applied.Index {
		return
	}
	entries, err := log.Entries(from, applied.Index+1, ^uint64(0))
	if err != nil || from > h.last()+1 {
		c.violate(Saved, "%s has applied up to %d without a log that leads there", w.node.Name, applied.Index)
		return
	}
	for _, e := range entries {
		c.checkGrounds(w, e)
		entry := voter.StateEntry(e)
		if entry.Index > h.last() {
			c.save(entry)
		} else if known := h.entries[entry.Index-1]; known.view.Position().Term != entry.Term || !bytes.Equal(known.data, entry.Data) {
			c.lose(known.view.Position(), w, entry.Term)
			return
		}
	}
}

func (c *Cluster) save(e state.Entry) {
	h, at := &c.history, model.Position{Index: e.Index, Term: e.Term}
	c.checkEvidence(e)
	c.stoppedAt()

	before, outcome := c.View(), h.state.Apply(e)
	after := h.state.View()
	h.entries = append(h.entries, &saved{data: e.Data, at: c.now, view: after, verdict: outcome.Verdict(e)})
	c.absorb(xxhash.Sum64(e.Data))
	var command logpb.Command
	_ = proto.Unmarshal(e.Data, &command) // A change of files has a format of its own, and is empty here.
	if c.Trace != nil && command.GetTick() == nil {
		c.tracef("saved", "%v %.300v: %v", at, command.GetKind(), outcome.Err())
	}

	c.checkRoster(after.Roster())
	if after.Roster().Reconfigured == e.Index {
		h.voters = after.Roster().Voters()
	}
	if change := h.changes[string(e.Data)]; change != nil && outcome.Position == at {
		c.noteOutcome(change, outcome)
	}
	c.checkMaintenance(before, after, command.GetJobs())
	c.checkTables(before, after)
}

func (c *Cluster) noteOutcome(change *Change, outcome state.Outcome) {
	switch at := outcome.Position; {
	case outcome.Refusal != nil && change.refused != nil:
		change.refused(outcome.Refusal)
	case outcome.Err() != nil:
	case change.Applied.Index != 0:
		c.violate(Saved, "change %s was applied at %d and again at %d", change.ID, change.Applied.Index, at.Index)
	case change.attempts == 0:
		c.violate(Saved, "change %s was applied at %d, after every attempt had been refused", change.ID, at.Index)
	default:
		change.Applied = at
		change.effect()
	}
}

// checkAnswer holds the answer to one attempt against the history. It runs once the answering
// writer has flushed, so the history has all that the writer had applied.
func (c *Cluster) checkAnswer(change *Change, at model.Position, err error) {
	_, refused := errors.AsType[*model.Refusal](err)
	switch {
	case err == nil && at != change.Applied:
		c.violate(Saved, "change %s was answered as saved at %v, but the history has it at %v", change.ID, at, change.Applied)
	case refused:
		if change.attempts--; change.attempts == 0 && change.Applied.Index != 0 {
			c.violate(Saved, "change %s was applied at %d, but refused: %v", change.ID, change.Applied.Index, err)
		}
	}
}
