package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// Recall returns, oldest first, the orders that a state remembers from after one index and up to another, and whether
// those are all that there were.
type Recall func(after, through uint64) (orders []*logpb.Order, all bool)

// Trim deletes the segments that a replay from the state at an index does not need. It needs no fence, since such a
// segment is never needed again.
//
// It keeps the chain's last segment, by which a writer or a restore finds the end, and a stopper goes on fencing. It keeps
// the young ones (see minAge). And it first copies the orders out, which a restore from an older backup must repeat.
// Those of a segment that cannot be read are recalled, and unless all can be, that object stays.
func (c Chain) Trim(ctx context.Context, index uint64, recall Recall) error {
	numbers, last, err := c.reached(ctx)
	if err != nil || len(numbers) == 0 {
		return err
	}
	t := trimmer{Chain: c, recall: recall}
	unvisited := numbers[:len(numbers)-1]
	if last != nil && last.wasPutAhead() { // Only the segment before it shows that it has been reached.
		unvisited = numbers[:max(len(numbers)-2, 0)]
	}
	for s, err := range c.ReadEach(ctx, slices.Values(unvisited)) {
		key := c.Key(unvisited[0])
		unvisited = unvisited[1:]
		switch {
		case isLost(err):
			t.unread = append(t.unread, key)
			continue
		case err != nil:
			return err
		case s.Cursor.Last.Index > index:
			return t.flush(ctx)
		}
		if err := t.take(ctx, s); err != nil {
			return err
		}
	}
	return t.flush(ctx)
}

// trimmer takes, in order, the segments that no replay needs.
type trimmer struct {
	Chain
	recall Recall
	// last is the segment that it took last, and unread holds the keys of those since that could not be read.
	last   Cursor
	unread []string
	// A segment is spent once it or any later one is old, so a wrong date in one holds none back. Until then it is young.
	young, spent stretch
}

// stretch is some segments, and their orders.
type stretch struct {
	keys   []string
	orders []*logpb.Order
}

func (s *stretch) add(orders []*logpb.Order, keys ...string) {
	s.orders = append(s.orders, orders...)
	s.keys = append(s.keys, keys...)
}

func (t *trimmer) take(ctx context.Context, s *Segment) error {
	if s.After != t.last {
		if err := t.bridge(ctx, s.After.Last.Index); err != nil {
			return err
		}
	}
	t.last = s.Cursor
	t.young.add(s.Orders, t.Key(s.Cursor.Number))
	if s.Cursor.Created != 0 && t.Store.Time().Sub(time.Unix(0, s.Cursor.Created)) < minAge {
		return nil
	}
	t.spent.add(t.young.orders, t.young.keys...)
	t.young = stretch{}
	if len(t.spent.keys) < bucket.MaxBatch {
		return nil
	}
	return t.flush(ctx)
}

// bridge copies the orders from after the last segment and up to an index. Their segments are damaged or absent, and
// one that is absent may have been trimmed or lost. Trims copy in order, so only what follows the newest copy is lacking.
func (t *trimmer) bridge(ctx context.Context, through uint64) error {
	orders, all := t.recall(t.last.Last.Index, through)
	if all {
		t.young.add(nil, t.unread...)
	}
	t.unread = nil
	copied := len(orders)
	for ; copied > 0; copied-- {
		order := orders[copied-1]
		_, _, err := t.Store.Get(ctx, layout.OrderKey(t.Cluster, order.Index, order.At))
		if err == nil {
			break
		}
		if !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
	}
	for _, order := range orders[copied:] { // One at a time, so that a failure leaves no gap.
		if err := SaveOrders(ctx, t.Runtime, t.Store, t.Cluster, order); err != nil {
			return err
		}
	}
	return nil
}

// flush deletes what is spent.
func (t *trimmer) flush(ctx context.Context) error {
	spent := t.spent
	t.spent = stretch{}
	if err := SaveOrders(ctx, t.Runtime, t.Store, t.Cluster, spent.orders...); err != nil {
		return err
	}
	for batch := range slices.Chunk(spent.keys, bucket.MaxBatch) {
		if err := t.Store.Delete(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}
