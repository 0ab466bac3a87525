package check

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// traceUndos notes, by the index of a delete, its one undo.
func (h *history) traceUndos() {
	h.undos, h.undoOf = byID(h.ops[record.Undo]), map[uint64]*change{}
	for _, undo := range h.undos {
		h.undoOf[undo.Target] = undo
	}
}

// undone reports whether the undo of a saved delete is certainly within sight, and whether it may be.
func (s sight) undone(mistake *record.Op) (must, may bool) {
	switch undo := s.undoOf[mistake.Index]; {
	case undo == nil || undo.refused():
		return false, false
	case undo.saved != nil:
		return undo.index <= s.index, undo.index <= s.index
	default:
		return false, undo.Sent < s.to
	}
}

// eachUndo calls visit for each undo, with the delete that it names.
func (h *history) eachUndo(visit func(undo, mistake *change)) {
	for _, mistake := range h.deletes {
		if undo := h.undoOf[mistake.index]; undo != nil {
			visit(undo, mistake)
		}
	}
}

// undosAreInTime counts the window from when the delete was first sent, so it asks for no more than is promised.
func undosAreInTime(h *history, v *Verdict) {
	h.eachUndo(func(undo, mistake *change) {
		if last := undo.attempts[len(undo.attempts)-1]; !mistake.Erase && last.Got < mistake.Sent+h.UndoWindow {
			denied := slices.ContainsFunc([]string{"precondition", "not_found", "conflict", "invalid"}, last.RefusedAs)
			v.observe(!denied, last, "the delete at index %d, of %v before, cannot be undone: %+v", mistake.index, last.Got-mistake.Sent, last.Fail)
		}
	})
}

func finalDeletesStay(h *history, v *Verdict) {
	h.eachUndo(func(undo, mistake *change) {
		if mistake.Erase {
			v.observe(undo.saved == nil, undo.Op, "the delete at index %d was final at once, and was undone at %d", mistake.index, undo.index)
		}
	})
}

func undosBringPointsBack(h *history, v *Verdict) {
	h.eachSlot(func(query *record.Op, at slot, row record.Row, s sight) {
		for _, op := range h.deletesOf(at, query.Block) {
			if undone, _ := s.undone(op); undone {
				values := h.values(at, query.Block.First, s)
				v.observe(slices.Contains(values, row.Sum), query, "the delete at index %d is undone, and series %d at %v is %d, not one of %v",
					op.Index, query.Block.First, at.at, row.Sum, values)
			}
		}
	})
}
