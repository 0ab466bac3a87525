package restore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/model"
)

// A restore that goes back gives up the later writes and policies. It must not bring erased rows back, or destroy what
// the old cluster had come to keep. So it carries over the later orders that concern those two things.

// aftermath is what the bucket shows of the history that a restore ends.
type aftermath struct {
	// source is the state that is restored, before it is changed. latest is the newest that could be rebuilt.
	source, latest *state.View
	// fork is a survivor's state that is of disks which were rolled back, or nil.
	fork *state.View
	// orders are all that are known from after the source, oldest first.
	orders []*logpb.Order
	// undone holds the indexes of the commands that the undos among them have left out, and stillUndone those whose
	// undo no restore has given up.
	undone, stillUndone []uint64
	// reports are those of the restores since the source, newest first.
	reports []*past.Report
}

// beyondLatest returns the orders that the latest state lacks.
func (p *aftermath) beyondLatest() []*logpb.Order {
	return slices.DeleteFunc(slices.Clone(p.orders), func(order *logpb.Order) bool { return order.Index <= p.latest.Position().Index })
}

// dropUndone forgets the later orders that the running cluster has undone, so that none is repeated.
//
// A restore may since have gone back to before such an undo, so that the delete stands again in the latest state. It
// keeps those deletes and returns their indexes, since their rows must not return unnamed. If the operator has then
// erased one, its undo no longer counts.
func (p *aftermath) dropUndone() (standing []uint64) {
	p.undone = leftOutBy(p.orders)
	p.stillUndone = leftOutBy(slices.Concat(ordersAfter(p.latest, 0), p.beyondLatest()))
	for _, order := range p.orders {
		switch _, deletes := past.DeleteIn(order); {
		case !deletes || !slices.Contains(p.undone, order.Index) || slices.Contains(p.stillUndone, order.Index):
		case p.isMadeFinal(order.Index):
			p.undone = slices.DeleteFunc(p.undone, func(index uint64) bool { return index == order.Index })
		case mayHaveObeyed(p.latest, order.Index):
			standing = append(standing, order.Index)
		}
	}
	p.orders = slices.DeleteFunc(p.orders, func(order *logpb.Order) bool {
		return slices.Contains(p.undone, order.Index) && !slices.Contains(standing, order.Index)
	})
	return standing
}

// undoneRepeats returns the first indexes of the deletes whose repeat by an earlier restore the cluster has undone.
func (p *aftermath) undoneRepeats() (indexes []uint64) {
	for _, report := range p.reports {
		for _, d := range report.Deletes {
			if slices.Contains(p.undone, d.RepeatedAt) && !p.isMadeFinal(d.RepeatedAt) {
				indexes = append(indexes, d.Index)
			}
		}
	}
	return indexes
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

// carryOver finds what the source must take over from the history after it.
func (r *Restore) carryOver(ctx context.Context, undo []uint64) error {
	if err := r.readEarlierRestores(ctx); err != nil {
		return err
	}
	if !r.Lossless {
		if err := r.readLaterOrders(ctx); err != nil {
			return err
		}
		r.Undone = append(r.Undone, r.past.dropUndone()...)
		r.Undone = append(r.Undone, r.past.undoneRepeats()...)
		r.Deletes = slices.Concat(r.Deletes, r.owedDeletes(), r.past.deletes())
		r.fitToLevel()
		r.keepUndoWindows()
		r.Eased, r.Unswept = r.past.easedRetentions(), r.past.stoppedPrefixes()
	}
	for _, index := range undo {
		if err := r.leaveOut(index); err != nil {
			return err
		}
	}
	slices.Sort(r.Undone)
	r.Undone = slices.Compact(r.Undone)
	for i, d := range r.Deletes {
		if slices.Contains(r.Undone, d.Index) && !d.Earlier {
			r.Deletes[i].NotApplied = past.UndoneByOperator
		}
	}
	for _, order := range ordersAfter(r.past.source, 0) {
		if slices.Contains(r.Undone, order.Index) {
			r.AddCaveat("An earlier restore undid the order at index %d. This state has obeyed it.", order.Index)
		} else if r.past.undoCounts(order.Index) {
			r.AddCaveat("The cluster later undid the order at index %d. This state has obeyed it.%s", order.Index, r.past.adviseOnUndone(order.Index))
		}
	}
	r.findDoubts(ctx)
	r.Reloaded = r.reloadedRanges()
	return nil
}

// leaveOut checks an index to undo. An order after the source is undone by not repeating it.
func (r *Restore) leaveOut(index uint64) error {
	switch {
	case index <= r.Source.Index && r.past.source.Jobs().Revocable(index) != nil:
		return fmt.Errorf("the restored state has obeyed the order at index %d; restore without --undo, and then run `keelson undo %[1]d`", index)
	case index <= r.Source.Index:
		return fmt.Errorf("the restored state is of index %d, and has obeyed the command at index %d for good; go back to before that with --to or --from", r.Source.Index, index)
	case slices.Contains(r.past.undone, index):
	case !slices.ContainsFunc(r.past.orders, func(order *logpb.Order) bool { return order.Index == index }) &&
		!slices.ContainsFunc(r.Deletes, func(d past.Delete) bool { return d.Index == index && !d.Earlier }):
		return fmt.Errorf("no order that can be undone is known at index %d", index)
	}
	r.Undone = append(r.Undone, index)
	return nil
}

// readEarlierRestores passes on what they undid, and the deletes that they could not apply to the source.
func (r *Restore) readEarlierRestores(ctx context.Context) error {
	for epoch := r.Ended.Epoch; epoch >= max(2, r.Source.Epoch); {
		report, err := r.history.Report(ctx, epoch)
		if err != nil {
			return err
		}
		if damage := r.history.Damaged[epoch]; damage != nil && epoch > r.Source.Epoch {
			return damage // Without it, a delete that was undone would be applied again.
		}
		if report == nil {
			r.AddCaveat("The report of the restore that began epoch %d is lost, and with it what that restore undid or could not delete.", epoch)
			epoch--
			continue
		}
		if epoch == r.Ended.Epoch { // It has those of the restores before it.
			r.DeleteGaps = slices.Clone(report.DeleteGaps)
		}
		if r.Undone = append(r.Undone, report.Undone...); epoch > r.Source.Epoch {
			r.past.reports = append(r.past.reports, report)
		}
		for _, d := range report.Deletes {
			if epoch == r.Source.Epoch && d.NotApplied != "" && d.NotApplied != past.UndoneByOperator {
				d.Earlier = true
				r.Deletes = append(r.Deletes, d)
			}
		}
		epoch = min(report.Ended.Epoch, epoch-1)
	}
	return nil
}

// stoppedPrefixes returns those that the source sweeps, and that the old cluster had stopped sweeping. Another program
// may have its objects there by now.
func (p *aftermath) stoppedPrefixes() (stopped []string) {
	newer := p.beyondLatest()
	for _, prefix := range p.source.Jobs().Sweep().Prefixes {
		swept := slices.Contains(p.latest.Jobs().Sweep().Prefixes, prefix)
		for _, order := range newer {
			if change := order.GetSweptPrefix(); change != nil && change.Prefix == prefix {
				swept = change.Swept
			}
		}
		if !swept {
			stopped = append(stopped, prefix)
		}
	}
	return stopped
}

// findDoubts says where points may be given up. A late point can be for any time. The latest state shows where, by
// a file that is new or by rows that have gone since. Nothing shows that of a point which it lacks itself.
func (r *Restore) findDoubts(ctx context.Context) {
	source, latest := r.past.source, r.past.latest
	if r.Lossless {
		return
	}
	recordsNoLoss := latest.Level() < level.Four && r.Source.Index != r.Ended.Index
	end := r.watcher.traces.End
	r.DoubtsAll = recordsNoLoss || !r.Archived && (r.Ended.Index < end.Last.Index || end.Unread != nil || r.hasObjectsBeyondLatest())
	known := spans.Through(max(r.Ended.Time.UnixNano(), r.now().UnixNano()))
	if r.DoubtsAll {
		r.Doubted = slices.Concat(r.addedAfter(r.now().UnixNano()), r.missedBySlowClock())
		return
	}
	// Each table gets up to two ranges, since new files and expired rows lie at opposite ends of it.
	added, gone, expired := hulls{}, hulls{}, hulls{}
	for table := range latest.Tables() {
		for file := range latest.FilesAddedAfter(table, r.Source.Index) {
			added.add(latest.Jobs().Root(table), file.Span)
		}
	}
	for loss := range latest.Jobs().LossesSince(source.Jobs()) {
		if loss.Counted {
			expired.add(loss.Table, loss.Span)
		} else {
			gone.add(loss.Table, loss.Span)
		}
	}
	r.past.addReloadable(gone)
	r.narrowToWritten(ctx, &gone, &expired)
	for _, order := range r.past.orders {
		if reopened := order.GetReopen(); reopened != nil {
			gone.add(order.Table, spans.Of(reopened))
		}
	}
	for _, d := range r.Deletes {
		if d.NotApplied == past.UndoneByOperator || d.Drop && len(source.Jobs().Table(d.Table).Targets) > 0 {
			gone.add(source.Jobs().Root(d.Table), d.Span())
		}
	}
	r.Doubted, r.Lapsed = slices.Concat(gone.within(known), added.within(known), r.addedAfter(known.Max), r.missedBySlowClock()), expired.within(known)
	slices.SortStableFunc(r.Doubted, func(a, b past.Range) int { return cmp.Compare(a.Table, b.Table) })
}

// missedBySlowClock returns, for each raw table, the time between the restore's and the bucket's. The epoch doubts only
// what precedes its start, which goes by the earlier clock, and unarchived points may be from up to the later one.
func (r *Restore) missedBySlowClock() (ranges []past.Range) {
	now, reached := r.now(), r.cfg.Store.Time()
	if r.Archived || reached.Sub(now) < past.LeastJump {
		return nil
	}
	for _, table := range r.past.source.Jobs().SortedTables() {
		if table.Rollup == nil {
			ranges = append(ranges, past.Range{Table: table.Name, From: now.UTC(), To: reached.UTC()})
		}
	}
	return ranges
}

// addedAfter returns where the files that are given up have rows later than a time, as a forecast has. It takes no hull
// of them, or one stray point would put centuries in doubt.
func (r *Restore) addedAfter(present int64) (ranges []past.Range) {
	latest, future := r.past.latest, model.Span{Min: present + 1, Max: model.AllTime().Max}
	added := map[string]spans.Timeline{}
	for table := range latest.Tables() {
		root := latest.Jobs().Root(table)
		for file := range latest.FilesAddedAfter(table, r.Source.Index) {
			if file.Span.Overlaps(future) {
				times := added[root]
				times.Add(spans.Clip(file.Span, future))
				added[root] = times
			}
		}
	}
	for _, table := range slices.Sorted(maps.Keys(added)) {
		times := added[table]
		for span := range times.Spans(future) {
			ranges = append(ranges, past.RangeOf(table, span))
		}
	}
	return ranges
}

// hasObjectsBeyondLatest reports whether an unlisted object may have been committed after the latest state.
func (r *Restore) hasObjectsBeyondLatest() bool { return len(r.beyondLatest(r.Unlisted)) > 0 }

// beyondLatest returns, of some objects that the source does not list, those that may have been committed after the latest state.
func (r *Restore) beyondLatest(unlisted []past.Object) []past.Object {
	latest := r.past.latest
	known := deadKeysOf(latest)
	for table := range latest.Tables() {
		for file := range latest.FilesAddedAfter(table, r.Source.Index) {
			known[file.Key] = kept
		}
	}
	return slices.DeleteFunc(slices.Clone(unlisted), func(o past.Object) bool {
		return known[o.Key] != 0 || latest.Jobs().Barred(o.Key, jobs.Clock(latest.Clock()))
	})
}

// hulls holds a span for each of some tables.
type hulls map[string]model.Span

func (h hulls) add(table string, span model.Span) {
	if known, found := h[table]; found {
		span = spans.Hull(known, span)
	}
	h[table] = span
}

func (h hulls) within(bounds model.Span) (ranges []past.Range) {
	for _, table := range slices.Sorted(maps.Keys(h)) {
		if span := spans.Clip(h[table], bounds); h[table].Overlaps(bounds) {
			ranges = append(ranges, past.RangeOf(table, span))
		}
	}
	return ranges
}

// ordersAfter returns, oldest first, the orders that a state remembers from after an index.
func ordersAfter(view *state.View, index uint64) []*logpb.Order {
	return archive.OrdersBetween(view, index, past.EndOfLog)
}
