package restore

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// An undo outlives a restore. A source from between an order and its undo would hide the rows again, and then destroy them
// with no word from anybody. So the undo is applied to it first, and the rest of the restore is worked out from the result.

// undoAgain takes back the source's deletes, drops and reopens whose undo counts. It takes the first indexes of the undone orders.
//
// A change of policy stays as it was unless it stands in their way, since it destroys nothing once the retentions are eased.
func (r *Restore) undoAgain(undone map[uint64]bool) error {
	p := &r.past
	counts := func(order *logpb.Revocable) bool { return p.undoCounts(order, undone) }
	orders := slices.DeleteFunc(slices.Clone(p.source.Jobs().Revocables()), func(order *logpb.Revocable) bool { return past.IsPolicy(order) || !counts(order) })
	if len(orders) == 0 {
		return nil
	}
	s, err := copyOf(p.source) // The plan may be made again from the same backup.
	if err != nil {
		return err
	}
	// The undos lie between the epochs, above every old index.
	s.Apply(state.Entry{Index: r.Start.Index - indexLeap, Term: r.Source.Term})
	for _, order := range slices.Backward(orders) {
		indexes, _ := past.Undo(s, order.Index, counts) // nameUndone names one that is refused.
		r.UndoneAgain = append(r.UndoneAgain, indexes...)
	}
	slices.Sort(r.UndoneAgain)
	for _, index := range r.UndoneAgain {
		r.Undone = append(r.Undone, p.firstIndex(index))
	}
	r.source, p.source = s, s.View()
	return nil
}

// copyOf returns a state that can be changed, and that shares the view's memory.
func copyOf(view *state.View) (s *state.State, err error) {
	var stored bytes.Buffer
	if err = snapshot.Write(&stored, view); err == nil {
		s, err = snapshot.ReadBeside(&stored, view, math.MaxUint64)
	}
	if err != nil {
		return nil, fmt.Errorf("copy the restored state: %w", err)
	}
	return s, nil
}
