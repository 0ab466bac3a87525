package restore

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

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
	// stored is the state that is restored, as the old cluster had it. source is the same until undoAgain has taken orders back.
	stored, source *state.View
	// latest is the newest state that could be rebuilt.
	latest *state.View
	// fork is a survivor's state that is of disks which were rolled back, or nil.
	fork *state.View
	// orders are all that are known from after the source, oldest first.
	orders []*logpb.Order
	// undone holds the indexes of the commands that the undos among them have left out, and stillUndone those whose
	// undo no restore has given up.
	undone, stillUndone []uint64
	// takenBack are the later changes of a retention that have been undone. What they kept for a while still counts.
	takenBack []*logpb.Order
	// reports are those of the restores since the source, newest first.
	reports []*past.Report
	// firstIndexes leads from each index at which any restore has repeated a delete to that at which it was first saved.
	firstIndexes map[uint64]uint64
}

// beyondLatest returns the orders that the latest state lacks.
func (p *aftermath) beyondLatest() []*logpb.Order {
	return slices.DeleteFunc(slices.Clone(p.orders), func(order *logpb.Order) bool { return order.Index <= p.latest.Position().Index })
}

// carryOver finds what the source must take over from the history after it. A restore and a promotion share these steps.
func (r *Restore) carryOver(ctx context.Context, undo []uint64) (err error) {
	r.past.stored = r.past.source
	r.planStart()
	if r.past.firstIndexes, err = r.history.FirstIndexes(ctx); err != nil {
		return err
	}
	if err := r.readEarlierRestores(ctx); err != nil {
		return err
	}
	if !r.Lossless {
		if err := r.readLaterOrders(ctx); err != nil {
			return err
		}
	}
	if err := r.settleRevived(ctx); err != nil {
		return err
	}
	if !r.Lossless {
		r.past.dropUndone()
		r.Deletes = slices.Concat(r.Deletes, r.owedDeletes(), r.withOverruled(r.past.deletes()))
		r.fitToLevel()
	}
	undone, err := r.leaveOutUndone(undo)
	if err != nil {
		return err
	}
	if !r.Lossless {
		if err := r.undoAgain(undone); err != nil {
			return err
		}
		r.Eased, r.Unswept = r.past.easedRetentions(), r.past.stoppedPrefixes()
		r.keepUndoWindows(undone)
		r.revive(undone)
	}
	slices.Sort(r.Undone)
	r.Undone = slices.Compact(r.Undone)
	r.nameUndone(undone)
	r.findDoubts(ctx)
	r.Reloaded = r.reloadedRanges()
	r.boundKnownDeletes()
	return nil
}

// readEarlierRestores passes on what they undid, and the deletes that they could not apply to the source.
func (r *Restore) readEarlierRestores(ctx context.Context) error {
	hasOverruled := false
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
			r.Revived = slices.Clone(report.Revived)
		}
		if !hasOverruled { // Only the newest counts, since --undo takes a delete out of that list.
			r.Overruled, hasOverruled = slices.Clone(report.Overruled), true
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
	r.DoubtsNew = r.Copy || slices.ContainsFunc(r.past.reports, func(report *past.Report) bool { return report.DoubtsNew || report.DoubtsAll })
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
	r.Doubted, r.Lapsed = slices.Concat(gone.within(known), added.within(known), r.addedAfter(known.Max), r.missedBySlowClock(), r.openToOriginal(known.Max)), expired.within(known)
	slices.SortStableFunc(r.Doubted, func(a, b past.Range) int { return cmp.Compare(a.Table, b.Table) })
}

// openToOriginal returns, for each raw table of a copy that is rolled up, the times for which the original may have
// taken points. It may have gone on after the copy's end, and a late point leaves no trace here. DoubtsNew covers the other tables.
func (r *Restore) openToOriginal(present int64) (ranges []past.Range) {
	if !r.Copy {
		return nil
	}
	source, mayGetRollupBack := r.past.source, map[string]bool{}
	for _, order := range source.Jobs().Revocables() {
		if order.Kind == logpb.Revocable_KIND_DROP && order.Table != order.Tables[0] {
			mayGetRollupBack[order.Tables[0]] = true
		}
	}
	for _, table := range source.Jobs().SortedTables() {
		if table.Rollup == nil && (len(table.Targets) > 0 || mayGetRollupBack[table.Name]) {
			cutoff := source.Jobs().Policy(table.Name, source, jobs.Clock(source.Clock())).Cutoff
			ranges = append(ranges, past.RangeOf(table.Name, model.Span{Min: min(cutoff, present), Max: spans.Plus(present, r.forecastReach(table.Name))}))
		}
	}
	return ranges
}

// forecastReach returns how far beyond the present a table may have lost points, going by those that it has ahead of the source's clock.
// The last forecast may have been about to be replaced, so a lost one reaches further, by no more than its own length.
func (r *Restore) forecastReach(table string) (reach int64) {
	const leastLead, mostLead = int64(time.Minute), int64(366 * 24 * time.Hour) // Less is a sender's clock, and more a stray point.
	ended := r.Source.Time.UnixNano()
	for file := range r.past.source.Files(model.Selection{Table: table, Span: model.Span{Min: spans.Plus(ended, leastLead), Max: model.AllTime().Max}}) {
		written := min(ended, file.ID.Timestamp().UnixNano())
		reach = max(reach, 2*min(spans.Plus(file.Span.Max, -written), mostLead))
	}
	return reach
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
