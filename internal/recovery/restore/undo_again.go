package restore

import (
	"bytes"
	"fmt"
	"math"
	"slices"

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
	counts := func(order *logpb.Revocable) bool { return order != nil && p.undoCounts(order, undone) }
	orders := slices.DeleteFunc(slices.Clone(p.source.Jobs().Revocables()), func(order *logpb.Revocable) bool { return isPolicy(order) || !counts(order) })
	if len(orders) == 0 {
		return nil
	}
	s, err := copyOf(p.source) // The plan may be made again from the same backup.
	if err != nil {
		return err
	}
	// The undos lie between the epochs, above every old index.
	s.Apply(state.Entry{Index: r.Start.Index - indexLeap, Term: r.Source.Term})
	s.Repeat(func() {
		for _, order := range slices.Backward(orders) {
			for _, indexes := range [][]uint64{{order.Index}, withObstacles(s.View(), order, counts)} {
				if (repeater{s}).obey(ownOrder(&logpb.Order{Action: &logpb.Order_Revoke{Revoke: &logpb.Undone{Indexes: indexes}}})) == nil {
					r.UndoneAgain = append(r.UndoneAgain, indexes...)
					break
				}
			}
		}
	})
	slices.Sort(r.UndoneAgain)
	for _, index := range r.UndoneAgain {
		r.Undone = append(r.Undone, p.firstIndex(index))
	}
	r.source, p.source = s, s.View()
	return nil
}

func isPolicy(order *logpb.Revocable) bool {
	return order.Kind == logpb.Revocable_KIND_RETENTION || order.Kind == logpb.Revocable_KIND_ROLLUP
}

// withObstacles returns the indexes of an order and of those that stand in its way, at any remove, as far as they pass a test.
func withObstacles(view *state.View, order *logpb.Revocable, passes func(*logpb.Revocable) bool) []uint64 {
	indexes := []uint64{order.Index}
	for i := 0; i < len(indexes); i++ {
		for _, obstacle := range view.Jobs().Revocable(indexes[i]).GetObstacles() {
			if !slices.Contains(indexes, obstacle.Index) && passes(view.Jobs().Revocable(obstacle.Index)) {
				indexes = append(indexes, obstacle.Index)
			}
		}
	}
	slices.Sort(indexes)
	return indexes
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
