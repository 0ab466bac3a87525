package restore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// readLaterOrders joins the latest state's memory, the archives and the receipts. It reads the archives before the
// receipts, since an order gets its receipt before its segment is trimmed.
func (r *Restore) readLaterOrders(ctx context.Context) error {
	p, after := &r.past, r.Source.Index
	p.orders = ordersAfter(p.latest, after)
	if r.Promoted { // A standby may have any few of the later receipts, such as a delete's without that of its undo.
		return nil
	}
	if r.Archived && r.Source.Epoch == r.Ended.Epoch && archive.RemembersAfter(p.latest, after) && !slices.ContainsFunc(p.orders, isHashed) {
		return nil
	}
	r.cfg.say("Reading the orders that came after index %d.", after)
	hashed := cow.Without(p.orders, func(order *logpb.Order) bool { return !isHashed(order) })
	p.orders = cow.Without(p.orders, isHashed)
	holes := map[uint64][]past.Gap{}
	for epoch := r.Source.Epoch; epoch <= r.Ended.Epoch; epoch++ {
		orders, gaps, err := readArchivedOrders(ctx, r.watcher.traces.Chain(r.cfg.bucket(), epoch))
		if err != nil {
			return err
		}
		p.orders, holes[epoch] = append(p.orders, orders...), gaps
	}
	receipts, err := past.ReadReceipts(ctx, r.cfg.bucket(), p.latest, after, p.orders)
	if err != nil {
		return err
	}
	p.orders = slices.Concat(p.orders, receipts, hashed)
	p.orders = slices.DeleteFunc(slices.Concat(p.orders, p.unrecordedDeletes()), func(order *logpb.Order) bool { return order.Index <= after })
	slices.SortStableFunc(p.orders, func(a, b *logpb.Order) int { return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.At, b.At)) })
	p.orders = slices.CompactFunc(p.orders, func(a, b *logpb.Order) bool { return a.Index == b.Index && a.At == b.At })
	r.findDeleteGaps(holes)
	return nil
}

// isHashed reports whether a state has only the hashes of a delete's tags. Those will do, but the archive or the receipt has
// the values, which every level and every reader of a listing understands.
func isHashed(order *logpb.Order) bool { return erasures.TagKey(order.GetDelete()) != "" }

// readArchivedOrders goes on past a hole, since the deletes behind one were confirmed too. It returns the holes as well.
func readArchivedOrders(ctx context.Context, chain archive.Chain) (orders []*logpb.Order, holes []past.Gap, _ error) {
	numbers, err := chain.Numbers(ctx)
	if err != nil {
		return nil, nil, err
	}
	var last archive.Cursor
	damaged := false
	for segment, err := range chain.ReadEach(ctx, slices.Values(numbers)) {
		switch {
		case errors.Is(err, archive.ErrDamaged):
			damaged = true
		case errors.Is(err, bucket.ErrNotFound): // It has been trimmed meanwhile.
		case err != nil:
			return nil, nil, err
		default:
			if segment.After != last && (last.Number > 0 || damaged) {
				holes = append(holes, past.Gap{After: last.Last.Index, Before: segment.After.Last.Index + 1})
			}
			orders = append(orders, segment.Orders...)
			last = segment.Cursor
		}
	}
	return orders, holes, nil
}

// unrecordedDeletes returns the deletes of the ended epoch whose orders are not known. A state remembers its erasures
// for longer than its orders. One of a whole table may be a drop, which spares the rollups, so that stays unknown.
func (p *aftermath) unrecordedDeletes() (orders []*logpb.Order) {
	known := map[string]bool{}
	for _, order := range p.orders {
		known[string(order.GetDelete().GetId())], known[string(order.GetDrop())] = true, true
	}
	for erasure := range p.latest.Jobs().Erasures() {
		rows := erasure.Delete
		mayBeDrop := len(rows.Tags) == 0 && rows.Shard == nil && spans.Of(rows) == model.AllTime()
		if !erasure.Void && !mayBeDrop && !known[string(rows.Id)] && rows.Index > p.latest.Roster().ArchivedAfter() {
			order := &logpb.Order{Index: rows.Index, At: rows.At, By: "unknown", Table: erasure.Table, Action: &logpb.Order_Delete{Delete: rows}}
			if record := erasure.Record; len(record.GetOnlyThrough()) == 0 && !record.GetMaybeRollup() { // The raise has made those.
				order.Record = record
			}
			orders = append(orders, order)
		}
	}
	return orders
}

// findDeleteGaps notes where an order after the source is unknown. A state counts its orders, so the counts at the two
// ends of an epoch show whether all have been found, however one was lost. Where those are unknown, a hole in the archive is a gap.
func (r *Restore) findDeleteGaps(holes map[uint64][]past.Gap) {
	end := r.Ended
	for _, report := range r.past.reports {
		start := report.Start
		start.Index = report.SeedIndex
		r.checkOrders(start, end, report.Level >= level.Five, holes[start.Epoch])
		end = report.Ended
	}
	r.checkOrders(r.Source, end, r.past.source.Level() >= level.Five, holes[r.Source.Epoch])
}

// checkOrders is findDeleteGaps between two points of an epoch. countable is set if every order that they count had a record.
func (r *Restore) checkOrders(start, end past.Point, countable bool, holes []past.Gap) {
	if countable && start.Orders != nil && end.Orders != nil && start.Epoch == end.Epoch {
		found := *start.Orders
		for _, order := range r.past.orders {
			if start.Index < order.Index && order.Index <= end.Index {
				found++
			}
		}
		if found >= *end.Orders {
			return
		}
		holes = []past.Gap{{After: start.Index, Before: end.Index + 1}}
	}
	for _, hole := range holes {
		gap := past.Gap{After: max(hole.After, start.Index), Before: hole.Before}
		if gap.After+1 < gap.Before && !slices.Contains(r.DeleteGaps, gap) {
			r.DeleteGaps = append(r.DeleteGaps, gap)
		}
	}
}
