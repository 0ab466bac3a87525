package admin

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// kindsOfOrder says what an order did, where only its record for the undo is left.
var kindsOfOrder = map[logpb.Revocable_Kind]string{
	logpb.Revocable_KIND_DELETE:    "delete",
	logpb.Revocable_KIND_DROP:      "drop the table",
	logpb.Revocable_KIND_REOPEN:    "reopen",
	logpb.Revocable_KIND_RETENTION: "change the retention",
	logpb.Revocable_KIND_PATTERNS:  "change patterns",
	logpb.Revocable_KIND_ROLLUP:    "change a rollup",
}

// ordersAt describes the orders at some sorted indexes. The history may have forgotten one that can still be undone.
func ordersAt(ctx context.Context, view *state.View, indexes []uint64) (orders []*api.Order) {
	found := map[uint64]*api.Order{}
	for order := range view.Jobs().Orders() {
		if _, wanted := slices.BinarySearch(indexes, order.Index); wanted {
			found[order.Index] = orderOf(ctx, order)
		}
	}
	hidden := map[uint64]*logpb.Erasure{}
	for _, erasure := range view.Jobs().OpenErasures() {
		hidden[erasure.Delete.Index] = erasure
	}
	for _, index := range indexes {
		if order := found[index]; order != nil {
			orders = append(orders, order)
		} else if record := view.Jobs().Revocable(index); record != nil {
			orders = append(orders, recalledOrder(ctx, record, hidden[index]))
		}
	}
	return orders
}

// recalledOrder takes the order's erasure, if it has one.
func recalledOrder(ctx context.Context, record *logpb.Revocable, erasure *logpb.Erasure) *api.Order {
	if record.Kind != logpb.Revocable_KIND_DELETE || erasure == nil {
		return &api.Order{Index: record.Index, Time: api.TimeOf(record.At), By: erasure.GetBy(), Table: record.Table, Action: kindsOfOrder[record.Kind]}
	}
	return orderOf(ctx, &logpb.Order{Index: record.Index, At: record.At, By: erasure.By, Table: erasure.Table, Action: &logpb.Order_Delete{Delete: erasure.Delete}})
}
