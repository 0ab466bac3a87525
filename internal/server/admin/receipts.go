package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
)

// Level 4 has no archive. There, a receipt tells a restore of an order: it is a copy that is put into the bucket once the
// order is saved, and before it is answered. With an archive it is a spare. An order leaves no data object, so
// nothing else would show a restore that the bucket has lost the newest segment.

// receiptPatience lets an order get its error while the bucket hangs.
const receiptPatience = 2 * time.Second

// needsReceipt reports whether an order erases rows. It is not done until it has its receipt.
func needsReceipt(order *logpb.Order) bool { return order.GetDelete() != nil || order.GetDrop() != nil }

// wantsReceipt reports whether a restore heeds an order, which may also be one that changes a policy or a swept prefix,
// reopens windows, or ends a backup's hold. A hold needs a receipt too, and its backup says if it has none.
func wantsReceipt(order *logpb.Order) bool {
	switch order.Action.(type) {
	case *logpb.Order_Set, *logpb.Order_Clear, *logpb.Order_Pause, *logpb.Order_Resume, *logpb.Order_Reopen, *logpb.Order_ReleaseHold, *logpb.Order_SweptPrefix:
		return true
	}
	return needsReceipt(order)
}

// leaveReceipt does so for the order that was saved at an index, unless that came at level 5, and so has waited for the archive.
func (s *operator) leaveReceipt(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), receiptPatience)
	defer cancel()
	replica := s.node.Replica()
	archived := func() bool {
		members := replica.Roster()
		return members.Level >= level.Five && members.ArchivedAfter() < index
	}
	if archived() {
		return nil
	}
	// A node that lags may yet find that the level had risen.
	if err := replica.WaitApplied(ctx, index); err != nil || archived() {
		return err
	}
	return s.saveReceipt(ctx, index)
}

// leaveSpareReceipt is leaveReceipt for an order that the archive has, and which is therefore done even if this fails.
func (s *operator) leaveSpareReceipt(ctx context.Context, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, receiptPatience)
	defer cancel()
	replica := s.node.Replica()
	if replica.Roster().Level >= level.Five && replica.WaitApplied(ctx, index) == nil {
		_ = s.saveReceipt(ctx, index) // The witnesses name its segment within a second.
	}
}

func (s *operator) saveReceipt(ctx context.Context, index uint64) error {
	replica := s.node.Replica()
	view := replica.View()
	err := fmt.Errorf("no order is remembered at index %d", index)
	if orders := archive.OrdersBetween(view, index-1, index); len(orders) > 0 {
		err = archive.SaveOrders(ctx, machine.System(), s.store, view.Roster().Cluster, orders...)
	}
	if replica.View().Jobs().Checkpoint().GetIndex() >= index { // That tells a restore too.
		return nil
	}
	return err
}
