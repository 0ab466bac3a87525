package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
)

// An operator's last word on a delete counts, in whichever epoch it was said, and a window that passes is no such word. An undo keeps
// every later restore from repeating the delete, and is applied again to a source that lacks it. Where that is refused, or an earlier
// release has not tried it, the delete is revived. Only an order that makes it final then overrules the undo.
//
// Each report lists the deletes that are revived in its epoch, and the next restore sees what became of them. They all know
// a delete by the index at which it was first saved.

// settleRevived moves to Overruled the revived deletes that an order of the ended epoch has made final. It keeps those that are still open.
func (r *Restore) settleRevived(ctx context.Context) error {
	open := r.past.revocableDeletes()
	isOpen := func(d past.Delete) bool { return open[d.ParsedID()] }
	ended := slices.DeleteFunc(slices.Clone(r.Revived), isOpen)
	if len(ended) == 0 {
		return nil
	}
	r.Revived = slices.DeleteFunc(r.Revived, func(d past.Delete) bool { return !isOpen(d) })
	orders, err := r.ordersOfEndedEpoch(ctx)
	if err != nil {
		return err
	}
	for _, d := range ended {
		if makesFinal(orders, d.RepeatedAt) {
			d.RepeatedAt = 0
			r.Overruled = append(r.Overruled, d)
		}
	}
	return nil
}

// ordersOfEndedEpoch returns them in no order, and some twice.
func (r *Restore) ordersOfEndedEpoch(ctx context.Context) ([]*logpb.Order, error) {
	latest, began := r.past.latest, r.history.Reports[r.Ended.Epoch].Start.Index
	orders := slices.Concat(ordersAfter(latest, began), r.past.beyondLatest())
	if archive.RemembersAfter(latest, began) {
		return orders, nil
	}
	archived, _, err := readArchivedOrders(ctx, r.watcher.traces.Chain(r.cfg.bucket(), r.Ended.Epoch))
	if err != nil {
		return nil, err
	}
	orders = append(orders, archived...)
	receipts, err := past.ReadReceipts(ctx, r.cfg.bucket(), latest, began, orders)
	return append(orders, receipts...), err
}

// dropUndone forgets the later orders that the running cluster has undone, so that none is repeated. It keeps the
// deletes that stand again in the latest state, since their rows must not return unnamed.
func (p *aftermath) dropUndone() {
	p.undone = leftOutBy(p.orders)
	p.stillUndone = leftOutBy(slices.Concat(ordersAfter(p.latest, 0), p.beyondLatest()))
	p.orders = slices.DeleteFunc(p.orders, func(order *logpb.Order) bool {
		if !slices.Contains(p.undone, order.Index) {
			return false
		}
		if cmp.Or(order.GetSet().GetKind(), order.GetClear(), order.GetPause()) == jobs.Retention {
			p.takenBack = append(p.takenBack, order)
		}
		_, deletes := past.DeleteIn(order)
		return !deletes || slices.Contains(p.stillUndone, order.Index) || !mayHaveObeyed(p.latest, order.Index)
	})
}

func leftOutBy(orders []*logpb.Order) (indexes []uint64) {
	for _, order := range orders {
		indexes = append(indexes, order.GetUndo().GetLeftOut()...)
	}
	return indexes
}

func mayHaveObeyed(view *state.View, index uint64) bool {
	return len(archive.OrdersBetween(view, index-1, index)) > 0 || !archive.RemembersAfter(view, index-1)
}

// withOverruled adds to the later deletes each overruled one that the source lacks. It may be older than the
// source, which then has undone it or left it out.
func (r *Restore) withOverruled(later []past.Delete) []past.Delete {
	if len(r.Overruled) == 0 {
		return later
	}
	known := map[string]bool{}
	for _, d := range slices.Concat(r.Deletes, later) {
		known[d.ID] = true
	}
	for _, erasure := range r.past.source.Deletes() {
		known[past.DeleteOf(erasure).ID] = true
	}
	for _, d := range r.Overruled {
		switch {
		case known[d.ID]:
		case d.Index > r.Source.Index || !r.past.source.MayHaveForgottenDeletes(d.Index):
			later = append(later, d)
		case !r.isInSourcesEpoch(d): // A second repeat would take the points that came after the first.
			r.AddCaveat("The restored state no longer remembers whether it has obeyed the delete at index %d from %s. IF ITS ROWS ARE BACK, repeat it.", d.Index, d.Table)
		}
	}
	slices.SortStableFunc(later, func(a, b past.Delete) int { return cmp.Compare(a.Index, b.Index) })
	return later
}

// isInSourcesEpoch reports whether an overruled delete is known to have been in force all through the source's epoch.
func (r *Restore) isInSourcesEpoch(d past.Delete) bool {
	report := r.history.Reports[r.Source.Epoch]
	return r.Source.Epoch == r.Ended.Epoch || report != nil && slices.ContainsFunc(report.Overruled, hasIndex(d.Index))
}

func hasIndex(index uint64) func(past.Delete) bool {
	return func(d past.Delete) bool { return d.Index == index }
}

// leaveOutUndone keeps the deletes from being repeated whose undo counts, and those at the indexes that the request names.
// It returns the first indexes of all orders that have been undone, but for the overruled deletes.
func (r *Restore) leaveOutUndone(asked []uint64) (map[uint64]bool, error) {
	undone := map[uint64]bool{}
	for _, index := range slices.Concat(r.Undone, r.past.undone) {
		undone[r.past.firstIndex(index)] = true
	}
	for _, d := range r.Overruled {
		delete(undone, d.Index)
	}
	r.Undone = slices.DeleteFunc(r.Undone, func(index uint64) bool { return !undone[index] })
	for _, index := range asked {
		index = r.past.firstIndex(index)
		if err := r.checkLeftOut(index); err != nil {
			return nil, err
		}
		undone[index], r.Undone = true, append(r.Undone, index)
		r.Overruled = slices.DeleteFunc(r.Overruled, hasIndex(index))
	}
	for i, d := range r.Deletes {
		if undone[d.Index] && !d.Earlier {
			r.Deletes[i].NotApplied = past.UndoneByOperator
			r.Undone = append(r.Undone, d.Index)
		}
	}
	return undone, nil
}

// checkLeftOut checks an index to undo. An order that the source lacks is undone by not repeating it.
func (r *Restore) checkLeftOut(index uint64) error {
	if slices.ContainsFunc(r.Deletes, func(d past.Delete) bool { return d.Index == index && !d.Earlier && !r.isOwed(d) }) {
		return nil
	}
	for obeyed := range revocableIDs(r.past.source) {
		if r.past.firstIndex(obeyed) == index {
			index = obeyed
		}
	}
	switch {
	case index <= r.Source.Index && r.past.source.Jobs().Revocable(index) != nil:
		return fmt.Errorf("the restored state has obeyed the order at index %d; restore without --undo, and then run `keelson undo %[1]d`", index)
	case index <= r.Source.Index:
		return fmt.Errorf("the restored state is of index %d, and has obeyed the command at index %d for good; go back to before that with --to or --from", r.Source.Index, index)
	case !slices.Contains(r.past.undone, index) && !slices.ContainsFunc(r.past.orders, func(order *logpb.Order) bool { return order.Index == index }):
		return fmt.Errorf("no order that can be undone is known at index %d", index)
	}
	return nil
}

// isOwed is for a delete that is to be repeated. It reports whether the source has obeyed that, but for its rollups.
func (r *Restore) isOwed(d past.Delete) bool {
	return d.Index <= r.Source.Index && !slices.ContainsFunc(r.Overruled, hasIndex(d.Index))
}

// revive records the deletes that the source obeys though they were undone, and that can be undone again.
func (r *Restore) revive(undone map[uint64]bool) {
	r.Revived = nil
	for _, erasure := range r.past.source.Jobs().OpenErasures() {
		index := erasure.Delete.Index
		first := r.past.firstIndex(index)
		if !undone[first] || r.past.source.Jobs().Revocable(index) == nil {
			continue
		}
		d := past.DeleteOf(erasure)
		d.Index, d.RepeatedAt = first, index
		r.Revived = append(r.Revived, d)
		r.Undone = append(r.Undone, first)
	}
}

// nameUndone warns of the orders that the source obeys, though their undo counts.
func (r *Restore) nameUndone(undone map[uint64]bool) {
	undoneInSource := leftOutBy(ordersAfter(r.past.source, 0))
	for _, order := range ordersAfter(r.past.source, 0) {
		if undone[r.past.firstIndex(order.Index)] && !slices.Contains(undoneInSource, order.Index) && !slices.Contains(r.Final, order.Index) {
			r.AddCaveat("The order at index %d was later undone. This state has obeyed it.%s", order.Index, r.noteStanding(order.Index))
		}
	}
}

// firstIndex returns the one at which an order was first saved. Only a delete that a restore has repeated has another.
func (p *aftermath) firstIndex(index uint64) uint64 { return cmp.Or(p.firstIndexes[index], index) }
