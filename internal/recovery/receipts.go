package recovery

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// A receipt is a copy of an order that a restore must not lose. It is put into the bucket once the order is saved and
// before it is answered. So a restore knows of it before any checkpoint does, and after the last has forgotten it.
// Receipts stay, since a backup of any age may be restored.

// NeedsReceipt reports whether an order erases rows. It is not done until it has its receipt.
func NeedsReceipt(order *logpb.Order) bool { return order.GetDelete() != nil || order.GetDrop() != nil }

// WantsReceipt reports whether a restore heeds an order, which may also be one that changes a policy or a swept prefix, reopens windows, or ends a backup's hold.
// A hold needs a receipt too, and its backup says if it has none.
func WantsReceipt(order *logpb.Order) bool {
	switch order.Action.(type) {
	case *logpb.Order_Set, *logpb.Order_Clear, *logpb.Order_Pause, *logpb.Order_Resume, *logpb.Order_Reopen, *logpb.Order_ReleaseHold, *logpb.Order_SweptPrefix:
		return true
	}
	return NeedsReceipt(order)
}

func receiptPrefix(view *state.View) string {
	return layout.OrderPrefix(view.Roster().Cluster)
}

func receiptKey(view *state.View, order *logpb.Order) string {
	return layout.OrderKey(view.Roster().Cluster, order.Index, order.At)
}

// LeaveReceipt is for the order that a view has applied at an index. It is safe to repeat.
func LeaveReceipt(ctx context.Context, store bucket.Store, view *state.View, index uint64) error {
	orders := ordersAfter(view, index-1)
	if len(orders) == 0 || orders[0].Index != index {
		return fmt.Errorf("no order is remembered at index %d", index)
	}
	body, err := proto.Marshal(orders[0])
	if err == nil {
		_, err = store.Create(ctx, receiptKey(view, orders[0]), body)
	}
	if errors.Is(err, bucket.ErrPrecondition) {
		return nil
	}
	return err
}

// readReceipts returns, in no order, those of the orders after an index that a state does not remember.
func readReceipts(ctx context.Context, cfg Config, view *state.View, after uint64) (orders []*logpb.Order, _ error) {
	remembered := map[string]bool{}
	for _, order := range ordersAfter(view, after) {
		remembered[receiptKey(view, order)] = true
	}
	var keys []string
	for o, err := range bucket.Objects(ctx, cfg.Store, receiptPrefix(view)) {
		if err != nil {
			return nil, err
		}
		digits, _, _ := strings.Cut(strings.TrimPrefix(o.Key, receiptPrefix(view)), "-")
		if index, _ := strconv.ParseUint(digits, 10, 64); index > after && !remembered[o.Key] {
			keys = append(keys, o.Key)
		}
	}
	bodies := make([][]byte, len(keys))
	err := each(cfg.Runtime, keys, askWidth, func(i int, key string) (err error) {
		bodies[i], _, err = cfg.Store.Get(ctx, key)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the receipts of later orders: %w", err)
	}
	for i, body := range bodies {
		// Anything else is not Keelson's.
		if order := new(logpb.Order); proto.Unmarshal(body, order) == nil && keys[i] == receiptKey(view, order) && tables.ValidateOrder(order) == nil {
			orders = append(orders, order)
		}
	}
	return orders, nil
}
