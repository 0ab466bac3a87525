package maintenance

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
)

// Level 4 has no archive. Until the upgrade is finished, a disaster is met by the restore of the release before,
// which knows only what the checkpoints tell it. These rules keep them close enough for that.

// checkpointSoon is the interval between checkpoints while restoreLacksCheckpoint holds.
const checkpointSoon = 3 * time.Second

// restoreLacksCheckpoint reports whether no checkpoint has the latest order, or collection waits for one.
func restoreLacksCheckpoint(view *state.View) bool {
	if view.Level() >= level.Five {
		return false
	}
	if ordersOf(view) > view.Jobs().Checkpoint().GetOrders() {
		return true
	}
	for first := range view.Jobs().Tombstones() {
		return first.Due(clockOf(view)) && awaitsCheckpoint(view, first)
	}
	return false
}

// awaitsCheckpoint reports whether an object is of a table with a rollup, and no checkpoint knows that it is dead. That restore
// can put back a window only as a checkpoint lists it, so neither its files nor its raw rows may go before one does.
func awaitsCheckpoint(view *state.View, tombstone garbage.Tombstone) bool {
	if view.Level() >= level.Five {
		return false
	}
	table := view.Jobs().Table(tombstone.Burial.GetTable())
	return tombstone.Number >= view.Jobs().Checkpoint().GetTombstones() && (len(table.Targets) > 0 || table.Rollup != nil)
}
