package sim

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// These checks do their own arithmetic and read the bucket's objects for themselves, so that a fault
// in package trust cannot excuse itself.

const (
	ledgerPrefix  = "_keelson/ledger/"
	witnessPrefix = "_keelson/writers/"
)

// noteRecord sees each write of the ledger or a witness that the bucket takes.
func (c *Cluster) noteRecord(from *Node, key string, body []byte) {
	var object struct {
		Value struct {
			Saved, Commit model.Position
			Term          uint64
			Owner         uint64 `json:",string"`
		}
	}
	must(0, json.Unmarshal(body, &object))
	record := object.Value
	if strings.HasPrefix(key, witnessPrefix) {
		c.history.records[key] = record.Commit
		return
	}
	c.tracef(from.Name, "writes the ledger: %s", body)
	if behind(record.Saved, c.history.records[ledgerPrefix]) {
		c.violate(Saved, "%s took the ledger back from %v to %v", from.Name, c.history.records[ledgerPrefix], record.Saved)
	}
	c.history.records[ledgerPrefix] = record.Saved
	c.checkLedgerTerm(record.Term, record.Owner, record.Saved)
}

// recorded returns the newest entry that the ledger or a witness names.
func (h *history) recorded() (at model.Position) {
	for _, record := range h.records {
		at = newest(at, record)
	}
	return at
}

// behind reports whether a log that ends at a is less up to date than one that ends at b.
func behind(a, b model.Position) bool {
	return a.Term < b.Term || a.Term == b.Term && a.Index < b.Index
}

func newest(a, b model.Position) model.Position {
	if behind(a, b) {
		return b
	}
	return a
}

// isEvidence reports whether the word of some writers, with or without the ledger's, would outlast one old disk.
func isEvidence(r roster.Roster, writers []uint64, ledger bool) bool {
	return r.Voters().Each(func(voters []uint64) bool {
		lacking := len(slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return slices.Contains(writers, id) }))
		majority := len(voters)/2 + 1
		// Even a majority that includes all the others has two of these.
		return majority-lacking >= 2 || len(voters)-lacking >= majority && (ledger || len(r.Writers()) == 1)
	})
}

// checkEvidence demands, of an entry that has just been saved, what one old disk cannot take away.
func (c *Cluster) checkEvidence(e state.Entry) {
	h, at := &c.history, model.Position{Index: e.Index, Term: e.Term}
	recorded := !behind(h.records[ledgerPrefix], at)
	// A change of voters counts from when the leader applies it. Until then only a new term's empty
	// entry may follow it.
	if len(e.Data) > 0 {
		h.former = c.View().Roster()
	}
	if !isEvidence(c.View().Roster(), h.holders[at], recorded) && !isEvidence(h.former, h.holders[at], recorded) {
		c.violate(Saved, "entry %v was saved while only %x of the voters %x had it on disk, and the ledger named %v",
			at, h.holders[at], h.voters, h.records[ledgerPrefix])
	}
}

// oldHolders counts the voters that had an entry on disk, and have not recovered from a rollback since.
func (c *Cluster) oldHolders(at model.Position) (count int) {
	for id := range c.votes.forgotten {
		if slices.Contains(c.history.holders[at], id) && (c.history.voters.Has(id) || c.history.former.Voters().Has(id)) {
			count++
		}
	}
	return count
}

// lose reports that a writer has applied another entry in the place of a saved one. That is excused
// only if several disks had forgotten it at once. The history then ends, and so do the checks.
func (c *Cluster) lose(saved model.Position, w *writer, term uint64) {
	first := c.violation == nil && !c.unchecked
	c.violate(Saved, "%s applied an entry of term %d at index %d, where one of term %d was saved", w.node.Name, term, saved.Index, saved.Term)
	if first && c.oldHolders(saved) > 1 {
		c.history.fork = saved
	}
}

func (h *history) forked() bool { return h.fork.Index != 0 }

// lost reports whether a position is one of the saved entries that were lost.
func (h *history) lost(at model.Position) bool {
	return at.Index >= h.fork.Index && at.Index <= h.last() && h.entries[at.Index-1].view.Position() == at
}

// checkFeed holds what a writer sends to a learner against the history. An entry that had no effect may be blank.
func (c *Cluster) checkFeed(from *Node, batch *peerpb.Entries) {
	for i, data := range batch.GetData() {
		at := model.Position{Index: batch.GetFirst() + uint64(i), Term: batch.GetTerm()}
		if at.Index > c.history.last() {
			c.violate(Reads, "%s feeds entry %v, which has not been saved", from.Name, at)
		} else if known := c.history.entries[at.Index-1]; known.view.Position() != at || len(data) > 0 && !bytes.Equal(data, known.data) {
			c.violate(Reads, "%s feeds an entry %v, where %v was saved", from.Name, at, known.view.Position())
		}
	}
}

// checkEffects is checkFeed for a reader's batch. What the reader makes of it is checked with its label.
func (c *Cluster) checkEffects(from *Node, batch *logpb.Effects) {
	at := model.Position{Index: batch.GetIndex(), Term: batch.GetTerm()}
	if at.Index > c.history.last() {
		c.violate(Reads, "%s feeds the effects of entry %v, which has not been saved", from.Name, at)
	} else if known := c.history.entries[at.Index-1].view; known.Position() != at || batch.GetPatch() != nil && batch.GetPatch().GetCatalogHash() != known.Catalog().Hash() {
		c.violate(Reads, "%s feeds the effects of an entry %v, where %v was saved", from.Name, at, known.Position())
	}
}
