package past

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// A receipt is a copy of an order that stays in the bucket, since a backup of any age may be restored. An order gets one
// before its segment of the archive is trimmed, or before it is answered if it erases rows or came at level 4.

const receiptsAtOnce = 64

// listReceipts passes on the key of each, and its order's index.
func listReceipts(ctx context.Context, store bucket.Store, cluster string, found func(key string, index uint64)) error {
	prefix := layout.OrderPrefix(cluster)
	for o, err := range bucket.Objects(ctx, store, prefix) {
		if err != nil {
			return err
		}
		var named logpb.Order
		_, _ = fmt.Sscanf(strings.TrimPrefix(o.Key, prefix), "%d-%d", &named.Index, &named.At)
		if o.Key == layout.OrderKey(cluster, named.Index, named.At) { // A key of another form is not Keelson's.
			found(o.Key, named.Index)
		}
	}
	return nil
}

func receiptKey(view *state.View, order *logpb.Order) string {
	return layout.OrderKey(view.Roster().Cluster, order.Index, order.At)
}

// ReadReceipts returns, in no order, those of the orders after an index, but for some that are known.
func ReadReceipts(ctx context.Context, cfg Bucket, view *state.View, after uint64, known []*logpb.Order) ([]*logpb.Order, error) {
	isKnown := map[string]bool{}
	for _, order := range known {
		isKnown[receiptKey(view, order)] = true
	}
	var keys []string
	err := listReceipts(ctx, cfg.Store, view.Roster().Cluster, func(key string, index uint64) {
		if index > after && !isKnown[key] {
			keys = append(keys, key)
		}
	})
	if err != nil {
		return nil, err
	}
	orders := make([]*logpb.Order, len(keys))
	err = machine.EachAtMost(cfg.Runtime, keys, receiptsAtOnce, func(i int, key string) (err error) {
		orders[i], err = archive.ReadOrder(ctx, cfg.Store, view.Roster().Cluster, key)
		return err
	})
	if errors.Is(err, archive.ErrOrderDamaged) {
		return nil, fmt.Errorf("%w, and it may be a delete; put it back from the bucket's versions, or delete that object to do without it", err)
	}
	if err != nil {
		return nil, fmt.Errorf("read the receipts of later orders: %w", err)
	}
	return slices.DeleteFunc(orders, func(order *logpb.Order) bool { return order.GetUndo() == nil && tables.ValidateOrder(order) != nil }), nil
}
