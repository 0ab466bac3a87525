package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// Trim deletes the segments that a replay from the state at an index does not need. It needs no fence, since such a
// segment is never needed again.
//
// It keeps the chain's last segment, by which a writer or a restore finds the end, and a fence goes on fencing. It keeps
// the young ones (see minAge). And it first copies the orders out, which a restore from an older backup must repeat.
func (c Chain) Trim(ctx context.Context, index uint64) error {
	numbers, err := c.Numbers(ctx)
	if err != nil || len(numbers) == 0 {
		return err
	}
	for batch := range slices.Chunk(numbers[:len(numbers)-1], bucket.MaxBatch) {
		spent, orders, err := c.spent(ctx, batch, index)
		if err == nil {
			err = SaveOrders(ctx, c.Runtime, c.Store, c.Cluster, orders...)
		}
		if err == nil && len(spent) > 0 {
			err = c.Store.Delete(ctx, spent)
		}
		if err != nil || len(spent) < len(batch) {
			return err
		}
	}
	return nil
}

// spent returns the keys of the leading segments that may go, and their orders. One that is damaged goes only with a later one.
func (c Chain) spent(ctx context.Context, numbers []uint64, index uint64) (keys []string, orders []*logpb.Order, _ error) {
	for s, err := range c.ReadEach(ctx, slices.Values(numbers)) {
		switch {
		case isLost(err):
			continue
		case err != nil:
			return nil, nil, err
		case s.Cursor.Last.Index > index, s.Cursor.Created != 0 && c.Store.Time().Sub(time.Unix(0, s.Cursor.Created)) < minAge:
			return keys, orders, nil
		}
		for len(keys) < len(numbers) && numbers[len(keys)] <= s.Cursor.Number {
			keys = append(keys, c.Key(numbers[len(keys)]))
		}
		orders = append(orders, s.Orders...)
	}
	return keys, orders, nil
}

// SaveOrders puts a copy of each order, as a state has recorded it, at its layout.OrderKey. The copies stay, since a
// backup of any age may be restored. It is safe to repeat.
func SaveOrders(ctx context.Context, on machine.Runtime, store bucket.Store, cluster string, orders ...*logpb.Order) error {
	for batch := range slices.Chunk(orders, readAhead) {
		err := machine.Each(on, batch, func(_ int, order *logpb.Order) error {
			key := layout.OrderKey(cluster, order.Index, order.At)
			body, err := proto.Marshal(order)
			if err == nil {
				_, err = store.Create(ctx, key, body)
			}
			if err != nil && !errors.Is(err, bucket.ErrPrecondition) {
				return fmt.Errorf("write %s: %w", key, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
