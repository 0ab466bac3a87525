package recovery

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// useBackup is what is left to do when an undo is not possible.
const useBackup = "copy the table out of a backup with `keelson backups copy`, or restore one"

var errForked = model.Refuse(model.Precondition, "a restore has since gone back or undone a command; stop the writers and use `keelson restore --undo`")

// errBeforeConversion refuses what could come back only in part: the older levels kept no record of the writes that a delete
// overtook, and let the grace run through an outage.
func errBeforeConversion(index uint64) error {
	return model.Refuse(model.Precondition, "index %d is from below level %d, and no undo reaches back across a conversion; %s", index, level.Served, useBackup)
}

// checkUndoable refuses what the history of orders alone rules out. That lacks an order which changed nothing, such as a
// repeat of the mistake, so only the first must be in it.
func checkUndoable(view *state.View, indexes []uint64) error {
	if len(indexes) == 0 {
		return model.Refuse(model.Invalid, "name the index of an order to undo; `keelson history` shows them")
	}
	first := slices.Min(indexes)
	for order, standing := range view.Standings() {
		switch {
		case !slices.Contains(indexes, order.Index):
		case standing.UndoneAt != 0:
			return model.Refuse(model.Precondition, "the order at index %d has been undone already, at index %d", order.Index, standing.UndoneAt)
		case order.GetUndo() != nil:
			return model.Refuse(model.Precondition, "index %d is an undo, which cannot be undone; give the order again instead", order.Index)
		case !state.IsUndoable(order):
			return errNoOrder(order.Index)
		case order.Index <= view.Jobs().Forked():
			return errForked
		case state.PrecedesConversion(order):
			return errBeforeConversion(order.Index)
		case order.Index == first:
			return nil
		}
	}
	return errNoOrder(first)
}

// FirstRedoable returns an index below which the bucket lacks the log for an undo, which needs a checkpoint from before
// its order and every entry since. Along with an error it returns as much as it has found.
func FirstRedoable(ctx context.Context, runtime machine.Runtime, store bucket.Store, view *state.View, survey *archive.Survey) (uint64, error) {
	checkpoints, err := checkpoint.Indexes(ctx, store, view.Roster().Epoch)
	if err != nil {
		return 0, err
	}
	var since uint64
	if i, _ := slices.BinarySearch(checkpoints, view.OldestUndoable()); i > 0 {
		since = checkpoints[i-1]
	}
	chain := archive.Chain{Runtime: runtime, Store: store, Cluster: view.Roster().Cluster, Epoch: view.Roster().Epoch}
	gap, err := survey.WholeAfter(ctx, chain, since)
	if gap == 0 {
		return 0, err
	}
	if i, _ := slices.BinarySearch(checkpoints, gap); i < len(checkpoints) {
		return checkpoints[i] + 1, err
	}
	return endOfLog, err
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
