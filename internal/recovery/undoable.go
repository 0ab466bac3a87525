package recovery

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// useBackup is what is left to do when an undo is not possible.
const useBackup = "copy the table out of a backup with `keelson backups copy`, or restore one"

var errForked = model.Refuse(model.Precondition, "a restore has since gone back or undone a command; stop the writers and use `keelson restore --undo`")

// Standing says whether a running cluster can take an order back.
type Standing struct {
	// UndoneAt is the index of the undo that has, or zero.
	UndoneAt uint64
	// Until is the time up to which every object and checkpoint that an undo needs will last. It is zero if that time
	// has passed, or if the order is not of a kind that can be undone.
	Until int64
}

// Standings yields the orders that a view remembers, newest first.
func Standings(view *state.View) iter.Seq2[*logpb.Order, Standing] {
	return func(yield func(*logpb.Order, Standing) bool) {
		// An undo that passes another of the same table begins where that one did.
		undoneAt, since := map[uint64]uint64{}, map[string]int64{}
		for order := range view.Jobs().Orders() {
			for _, index := range order.GetUndo().GetLeftOut() {
				undoneAt[index] = order.Index
			}
			for _, table := range order.GetUndo().GetTables() {
				since[table.Name] = min(order.GetUndo().Since, cmp.Or(since[table.Name], order.At))
			}
			standing := Standing{UndoneAt: undoneAt[order.Index]}
			// A longer grace brings back nothing that the earlier one let go.
			grace := min(order.Grace, int64(view.Settings().Grace))
			until := spans.Plus(min(order.At, cmp.Or(since[order.Table], order.At)), grace)
			if standing.UndoneAt == 0 && order.Index > max(view.Roster().ArchivedAfter(), view.Jobs().Forked()) && isUndoable(order) && view.Clock().Wall < until {
				standing.Until = until
			}
			if !yield(order, standing) {
				return
			}
		}
	}
}

func isUndoable(order *logpb.Order) bool {
	switch order.GetAction().(type) {
	case *logpb.Order_Delete, *logpb.Order_Drop, *logpb.Order_Reopen, *logpb.Order_Set, *logpb.Order_Clear, *logpb.Order_Pause, *logpb.Order_Resume:
		return true
	}
	return false
}

// checkUndoable refuses what the history of orders alone rules out. That lacks an order which changed nothing, such as a
// repeat of the mistake, so only the first must be in it.
func checkUndoable(view *state.View, indexes []uint64) error {
	switch {
	case len(indexes) == 0:
		return model.Refuse(model.Invalid, "name the index of an order to undo; `keelson history` shows them")
	case view.Level() < level.Five:
		return model.Refuse(model.Precondition, "an undo needs the archive of level %d, and the cluster is at level %d; %s", level.Five, view.Level(), useBackup)
	}
	first := slices.Min(indexes)
	for order, standing := range Standings(view) {
		switch {
		case !slices.Contains(indexes, order.Index):
		case standing.UndoneAt != 0:
			return model.Refuse(model.Precondition, "the order at index %d has been undone already, at index %d", order.Index, standing.UndoneAt)
		case order.GetUndo() != nil:
			return model.Refuse(model.Precondition, "index %d is an undo, which cannot be undone; give the order again instead", order.Index)
		case !isUndoable(order):
			return errNoOrder(order.Index)
		case order.Index < view.Jobs().Forked():
			return errForked
		case order.Index < view.Roster().ArchivedAfter():
			return model.Refuse(model.Precondition, "the order at index %d was given before the cluster had an archive; %s", order.Index, useBackup)
		case order.Index == first:
			return nil
		}
	}
	return errNoOrder(first)
}

func errNoOrder(index uint64) error {
	return model.Refuse(model.NotFound, "no delete, drop, reopen or change of a policy took effect at index %d; `keelson history` shows the index of each", index)
}

// recordOf returns the order that records the undo with an id, or nil.
func recordOf(view *state.View, id model.ID) *logpb.Order {
	for order := range view.Jobs().Orders() {
		if bytes.Equal(order.GetUndo().GetId(), id[:]) {
			return order
		}
	}
	return nil
}
