package past

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Restorer is the name under which a restore gives its own orders.
const Restorer = "restore"

// Obey applies orders to a state that no log leads on from, each at the next index.
func Obey(s *state.State, orders ...*logpb.Order) error {
	for _, order := range orders {
		command, err := state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
		if err != nil {
			return err
		}
		at := s.Position()
		if err := s.Apply(state.Entry{Index: at.Index + 1, Term: at.Term, Data: command}).Err(); err != nil {
			return err
		}
	}
	return nil
}

// Undo takes back one order of such a state. If that is refused, it tries again with those in its way that pass a test.
// It returns the indexes that it has undone.
func Undo(s *state.State, index uint64, mayGo func(*logpb.Revocable) bool) (undone []uint64, err error) {
	s.Repeat(func() {
		for _, indexes := range [][]uint64{{index}, withObstacles(s.View(), index, mayGo)} {
			if err = Obey(s, &logpb.Order{By: Restorer, Action: &logpb.Order_Revoke{Revoke: &logpb.Undone{Indexes: indexes}}}); err == nil {
				undone = indexes
				return
			}
		}
	})
	return undone, err
}

// IsPolicy reports whether an order only changes a retention or a rollup.
func IsPolicy(order *logpb.Revocable) bool {
	return order.Kind == logpb.Revocable_KIND_RETENTION || order.Kind == logpb.Revocable_KIND_ROLLUP
}

// withObstacles returns the indexes of an order and of those that stand in its way, at any remove, as far as they pass a test.
func withObstacles(view *state.View, index uint64, passes func(*logpb.Revocable) bool) []uint64 {
	indexes := []uint64{index}
	for i := 0; i < len(indexes); i++ {
		for _, obstacle := range view.Jobs().Revocable(indexes[i]).GetObstacles() {
			if later := view.Jobs().Revocable(obstacle.Index); later != nil && !slices.Contains(indexes, later.Index) && passes(later) {
				indexes = append(indexes, later.Index)
			}
		}
	}
	slices.Sort(indexes)
	return indexes
}
