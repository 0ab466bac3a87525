package recovery

import (
	"context"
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

// A receipt is a copy of an order that stays in the bucket, since a backup of any age may be restored. An order gets one
// before its segment of the archive is trimmed, or at level 4 before it is answered.

func receiptPrefix(view *state.View) string {
	return layout.OrderPrefix(view.Roster().Cluster)
}

func receiptKey(view *state.View, order *logpb.Order) string {
	return layout.OrderKey(view.Roster().Cluster, order.Index, order.At)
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
