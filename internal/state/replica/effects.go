package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// ErrForgotten says that the history does not reach back to a reader's state.
var ErrForgotten = errors.New("the effects of those entries are no longer held")

// Reader is how far a reader has come.
type Reader struct {
	// Edited is the index of its catalog, and Patched that of the rest of its state.
	Edited, Patched uint64
	// View is this replica's at Patched. If it is nil, the patch is larger.
	View *state.View
	// Watermark is that view's, and may be nil too. It spares the patch what the reader has already.
	Watermark *state.Watermark
}

// Effects returns those of the entries that a reader lacks, on its way to one of this replica's views. It stops after the
// index through, or after about maxBytes of edits, and has a patch only if it gets all the way. The caller must fill
// in the term. It reads only what Apply keeps anyway, and does not hold that up.
func (r *Replica) Effects(from Reader, to *state.View, through uint64, maxBytes int) (*logpb.Effects, error) {
	r.mu.Lock()
	floor, chunks := r.history.floor, r.history.after(from.Edited)
	restored, since := r.watermarks[0].Index, r.watermarks.at(from.Patched)
	r.mu.Unlock()
	if from.Edited < floor || from.Patched < restored || from.Patched > from.Edited {
		return nil, ErrForgotten
	}

	effects, encoder := &logpb.Effects{After: from.Edited, Index: min(through, to.Position().Index)}, catalog.NewEncoder(from.Edited)
	for e := range entriesOf(chunks) {
		if e.index > effects.Index {
			break
		}
		if e.index <= from.Edited {
			continue
		}
		encoder.Add(e.index, e.edits)
		for _, note := range e.notes {
			effects.Hidden, maxBytes = append(effects.Hidden, note.Proto(e.index)), maxBytes-note.Bytes()
		}
		if maxBytes -= len(e.edits); maxBytes <= 0 {
			effects.Index = e.index
		}
	}
	switch effects.Edits = encoder.Columns(); {
	case effects.Index < to.Position().Index:
	case from.View != nil && from.Patched > restored: // A view of that very index may be of the state that was replaced.
		effects.Patch = to.PatchFrom(from.View)
	case from.Watermark != nil && from.Patched > restored:
		effects.Patch = to.PatchSince(*from.Watermark)
	default:
		effects.Patch = to.PatchSince(since)
	}
	return effects, nil
}

// Received returns the place of the last entry that the state has had anything of. It is past Position while
// effects await their patch.
func (r *Replica) Received() model.Position {
	r.applying.Lock()
	defer r.applying.Unlock()
	return r.received
}

// ApplyEffects applies those that follow Received. They become visible with the next patch. After an error nothing
// more becomes visible, and the node must stop.
func (r *Replica) ApplyEffects(effects *logpb.Effects) error {
	r.applying.Lock()
	defer r.applying.Unlock()
	if effects.GetAfter() != r.received.Index || effects.GetIndex() <= effects.GetAfter() {
		return fmt.Errorf("the effects after index %d, through %d, do not follow index %d", effects.GetAfter(), effects.GetIndex(), r.received.Index)
	}
	r.received = model.Position{Index: effects.GetIndex(), Term: effects.GetTerm()}
	hidden := effects.GetHidden()
	err := catalog.DecodeEdits(effects.GetAfter(), effects.GetEdits(), func(index uint64, edits catalog.Edits) error {
		hidden = r.record(hidden, index, edits)
		err := r.state.Edit(index, edits)
		r.fit(r.state, len(edits))
		return err
	})
	if r.record(hidden, math.MaxUint64, nil); err != nil || effects.GetPatch() == nil {
		return err
	}
	if err := r.state.Patch(r.received, effects.GetPatch()); err != nil {
		return err
	}
	if slices.ContainsFunc(effects.GetPatch().GetJobs().GetQueues(), func(q *logpb.QueuePatch) bool { return len(q.Chunks) > 0 }) {
		r.fit(r.state, math.MaxInt) // Chunks come without edits, and may be stubs.
	}
	r.Show(r.state.View())
	return nil
}

// record adds an entry's edits to the history, with all that was hidden up to its index. It returns what was hidden later.
func (r *Replica) record(hidden []*logpb.Hidden, index uint64, edits catalog.Edits) []*logpb.Hidden {
	r.mu.Lock()
	defer r.mu.Unlock()
	var notes []tables.Hidden
	for len(hidden) > 0 && hidden[0].GetIndex() <= index {
		at := hidden[0].GetIndex()
		notes, hidden = append(notes, tables.HiddenFromProto(hidden[0])), hidden[1:]
		if at < index && (len(hidden) == 0 || hidden[0].GetIndex() != at) {
			r.history.add(at, 0, nil, notes)
			notes = nil
		}
	}
	if len(edits) > 0 {
		r.history.add(index, 0, edits, notes)
	}
	return hidden
}
