package recovery

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// reserve waits for the memory of a redo. It is refused as Overloaded if this writer could never hold that.
func (u Undo) reserve(ctx context.Context, view *state.View) (release func(), _ error) {
	if u.Memory == nil {
		return func() {}, nil
	}
	held, err := u.Memory.Reserve(ctx, "", redoBytes(view, u.Indexes))
	switch {
	case model.ReasonOf(err) == model.Overloaded:
		return nil, model.Refuse(model.Overloaded, "this writer lacks the memory for the undo: %v; "+
			"restart one writer with a larger --memory, and run it again before the time that `keelson history` shows", err)
	case err != nil:
		return nil, unchanged(err)
	}
	return held.Release, nil
}

// redoBytes is about the memory that the undo of some orders takes. Its state shares with the node's every block that has not
// changed since its checkpoint. So it holds only the files that have left since, each as a record or else as a tombstone.
func redoBytes(view *state.View, orders []uint64) int64 {
	const perFile, perID = 2, 64
	// These are measured, as multiples of a stored tombstone: see journal/bugs/no-undo-after-a-large-expiry.md.
	const perUnshared, morePerReturning = 2, 2
	work := view.Jobs()
	unshared := min(work.NextTombstone()-sharedTombstones(view, slices.Min(orders)), work.TombstoneCount())
	copies := perUnshared*unshared + morePerReturning*mayReturn(view, orders)
	return int64(perFile*view.Catalog().Len()+perID*view.RememberedIDs()) + int64(copies*work.MeanTombstoneBytes(unshared))
}

// mayReturn counts the files that have left the chains of some orders' tables since the first of them.
func mayReturn(view *state.View, orders []uint64) (files uint64) {
	work, first, roots := view.Jobs(), slices.Min(orders), map[string]bool{}
	for order := range work.Orders() {
		if slices.Contains(orders, order.Index) {
			roots[work.Root(order.Table)] = true
		}
	}
	for t := range work.Tombstones() {
		if t.Burial.GetIndex() >= first && roots[work.Root(t.Burial.GetTable())] {
			files++
		}
	}
	return files
}

// sharedTombstones returns the number below which the tombstones are known to be older than the redo of an order.
func sharedTombstones(view *state.View, order uint64) uint64 {
	for later := range view.Jobs().Orders() {
		if later.Index <= order {
			break
		}
		if later.GetUndo() != nil { // The redo may have to begin where that one's did.
			return 0
		}
	}
	return view.Jobs().BuriedAtCheckpointBefore(order)
}
