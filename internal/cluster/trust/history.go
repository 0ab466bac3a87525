package trust

import (
	"cmp"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// maxTerms bounds the terms that a History remembers.
const maxTerms = 256

// History is the outline of an applied log: where each term began, and where the log ends. It outlasts
// the entries, which may have been trimmed by the time that a witness or a peer names one of them.
//
// Two saved entries that cannot be of one history prove that saved changes have been lost, as when several
// disks were rolled back while the bucket was down. Positions are enough to tell, since no term has two
// leaders even then (see Restart).
type History struct {
	// firsts holds the earliest entry that is known of each term, in order.
	firsts []model.Position
	last   model.Position
}

// HistoryOf returns what a state at some position shows of the log that led to it.
func HistoryOf(at model.Position, members roster.Roster) (h History) {
	h.Restored(at, members)
	return h
}

// Restored takes a snapshot, whose record of terms stands in for the entries that it replaces.
func (h *History) Restored(at model.Position, members roster.Roster) {
	for _, term := range members.Terms {
		if term.First != 0 {
			h.Applied(model.Position{Index: term.First, Term: term.Term})
		}
	}
	h.Applied(at)
}

// Applied takes an entry.
func (h *History) Applied(at model.Position) {
	h.last = Newest(h.last, at)
	i, known := slices.BinarySearchFunc(h.firsts, at.Term, func(first model.Position, term uint64) int { return cmp.Compare(first.Term, term) })
	if known {
		h.firsts[i].Index = min(h.firsts[i].Index, at.Index)
	} else if h.firsts = slices.Insert(h.firsts, i, at); len(h.firsts) > maxTerms {
		h.firsts = h.firsts[1:]
	}
}

// Contradicts reports whether a saved entry cannot be of this history: along one log, terms never fall.
func (h *History) Contradicts(saved model.Position) bool {
	crosses := func(own model.Position) bool {
		return own.Term > saved.Term && own.Index <= saved.Index || own.Term < saved.Term && own.Index >= saved.Index
	}
	return saved.Index > 0 && (crosses(h.last) || slices.ContainsFunc(h.firsts, crosses))
}
