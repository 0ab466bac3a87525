package admin

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
)

// A receipt is a copy of an order that is put into the bucket beside the archive. An order leaves no data object, so
// nothing else would show a restore that the bucket has lost the newest segment.

// receiptPatience lets an order get its answer while the bucket hangs.
const receiptPatience = 2 * time.Second

// leaveSpareReceipt is for an order that the archive has, and which is therefore done even if this fails.
func (s *operator) leaveSpareReceipt(ctx context.Context, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, receiptPatience)
	defer cancel()
	replica := s.node.Replica()
	if replica.WaitApplied(ctx, index) != nil {
		return
	}
	view := replica.View()
	if orders := archive.OrdersBetween(view, index-1, index); len(orders) > 0 {
		_ = archive.SaveOrders(ctx, machine.System(), s.store, view.Roster().Cluster, orders...) // The witnesses name its segment within a second.
	}
}
