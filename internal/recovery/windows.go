package recovery

import (
	"context"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// How take-back puts the sets of a report in the place of a rollup's windows.

// superseded returns the windows that are taken back from an earlier restore's set. A later state has no other points of
// those, and may have made them of only some of their raw rows.
func (t *taker) superseded(now present, o Object) (periods []model.Span) {
	for _, earlier := range t.sets[o.Windows.table()] {
		if earlier.Seen < o.Seen && earlier.Holds.span().Overlaps(o.Holds.span()) {
			_, taken, short := now.prepareWindows(earlier, t.report)
			periods = append(periods, withoutAll(taken, short...)...)
		}
	}
	return periods
}

// putOver names the rollups whose windows may be put back over a write that no state has. The lost history took one in a
// frozen window if the rollup was cleared, or the window reopened.
func (t *taker) putOver(o Object, described description) (rollups []string) {
	if o.Fate != Late && o.Fate != Unsure || described.merge {
		return nil
	}
	for table, sets := range t.sets {
		if slices.ContainsFunc(sets, func(set Object) bool {
			return set.Windows.root() == described.Table && len(withoutAll(within(set.Windows.Settled, described.Span), set.Windows.Imperfect...)) > 0
		}) {
			rollups = append(rollups, table)
		}
	}
	slices.Sort(rollups)
	return rollups
}

// takeWindows returns an error only if it is worth trying again. The last seconds of the lost history may have
// changed any window, so none is called whole until an operator vouches for it.
func (t *taker) takeWindows(ctx context.Context, now present, o Object) (result outcome, err error) {
	if !now.hasRollupOf(o.Windows) {
		return outcome{left: "it is a rollup's, which must first be set again as it was", lacking: []Range{*o.Holds}}, nil
	}
	for range copyAttempts {
		files, periods, short := now.prepareWindows(o, t.report)
		following := append(now.following(o, slices.Concat(t.notBack, now.lostBelow(o.Windows, t.report))), t.superseded(now, o)...)
		periods, result = withoutAll(periods, following...), outcome{lacking: []Range{*o.Holds}}
		if len(withoutAll([]model.Span{o.Holds.span()}, slices.Concat(withoutAll(periods, short...), following)...)) > 0 {
			result.left = "it is a rollup's, and those of its windows are left that were not final, that can be made again, that a later write has changed, or that may be worse than what is back, as after a reopen that has not been repeated; one may lack the series of a delete that cuts it or was undone"
		}
		for i := 0; i < len(periods) && err == nil; i++ {
			var rows uint64
			if rows, err = t.replace(ctx, now, files, periods[i]); err == nil {
				result.taken, result.rows = true, result.rows+rows
			}
		}
		if isLasting(err) {
			result.left, err = err.Error(), nil
		}
		if reasonOf(err) != model.Conflict {
			return result, err
		}
		if now, err = t.look(ctx); err != nil {
			return outcome{}, err
		}
	}
	return outcome{}, errOvertaken(o)
}

// replace commits what some files show in a span of windows.
func (t *taker) replace(ctx context.Context, now present, files []model.File, span model.Span) (rows uint64, _ error) {
	change := model.Change{AsOf: now.view.Position().Index}
	for _, file := range files {
		if file.Span.Overlaps(span) {
			copies, copied, err := t.copy(ctx, file, []model.Span{span})
			if err != nil {
				return 0, err
			}
			change.Add, rows = append(change.Add, copies...), rows+copied
		}
	}
	if work := now.view.Jobs(); t.dryRun && rows > 0 {
		return rows, work.CheckWindows(work.Table(files[0].Table).Rollup, span)
	}
	if len(change.Add) == 0 {
		return rows, nil
	}
	change.ID = model.NewIDAt(t.host.Now())
	command, err := state.EncodeTakeBack(change)
	if err == nil {
		_, err = t.host.Propose(ctx, command)
	}
	return rows, err
}

// prepareWindows hides what has been deleted of a set's files, and returns the windows that are to be taken back.
// Those in short lack the series of a delete that cuts them, or that has been undone.
func (p present) prepareWindows(o Object, report *Report) (files []model.File, periods, short []model.Span) {
	w, now := o.Windows, p.view.Jobs()
	if !p.hasRollupOf(w) {
		return nil, nil, nil
	}
	periods = withoutAll(w.untouchedIn(p.view), p.remade(o, report)...)
	if cutoff := now.Policy(w.table(), p.view, jobs.Clock(p.view.Clock())).Cutoff; cutoff > o.Holds.span().Min {
		periods = withoutAll(periods, w.touched(spans.Through(cutoff-1)))
	}
	reopened := w.reopenedBy(p.reopens)
	for _, imperfect := range append(withoutAll(w.Reopened, reopened...), w.Imperfect...) {
		periods = withoutAll(periods, p.filled(w, imperfect)...)
	}
	if w.Earlier {
		periods = withoutAll(periods, reopened...)
	}
	// Whatever the cluster has in such windows may be of that series, and must stay.
	lackSeries := func(windows model.Span) {
		if windows.Overlaps(o.Holds.span()) {
			short, periods = append(short, windows), withoutAll(periods, p.filled(w, spans.Clip(windows, o.Holds.span()))...)
		}
	}
	for _, d := range report.Deletes {
		if span, reaches := w.spanOf(&d); reaches && d.NotApplied == undone && d.Index <= o.Seen && !slices.Contains(w.Spared, d.ID) {
			lackSeries(w.touched(span))
		}
	}
	files = slices.Clone(w.Files)
	for _, d := range p.deletes {
		span, reaches := w.spanOf(&d)
		if !reaches || d.Index <= o.Seen {
			continue
		}
		reached, cuts := w.reach(&d, span, o.Seen)
		if d.isBlunt() {
			periods = withoutAll(periods, cuts...)
			continue
		}
		for _, cut := range cuts {
			lackSeries(cut)
		}
		for _, windows := range reached {
			for i := range files {
				files[i].PendingDeletes = append(slices.Clip(files[i].PendingDeletes), model.Delete{ID: d.id(), Index: d.Index, Span: windows, Tags: d.Tags})
			}
		}
	}
	return files, periods, short
}

// isBlunt reports whether a rollup's rows cannot tell the delete's from others.
func (d *Delete) isBlunt() bool { return d.Shard != nil || d.Opaque && len(d.Tags) > 0 }

// reach returns the windows of a span from which a delete takes its series, and those of them that it only cuts. In
// the epoch in which the set was seen, its caller had to choose for the frozen ones, and that stands.
func (w *Windows) reach(d *Delete, span model.Span, seen uint64) (reached, cuts []model.Span) {
	reached = []model.Span{w.touched(span)}
	cuts = reached
	if whole := tables.WholeWindows(span, w.Size, false); whole.Min <= whole.Max && !d.isBlunt() {
		cuts = withoutAll(reached, whole)
	}
	if d.Cut == logpb.RowDelete_CUT_UNSPECIFIED || d.Index/indexLeap != seen/indexLeap {
		return reached, cuts
	}
	open := withoutAll(cuts, w.Frozen...)
	if d.Cut == logpb.RowDelete_CUT_KEEP {
		reached = withoutAll(reached, withoutAll(cuts, open...)...)
	}
	return reached, open
}

// filled returns those of some windows that the files of a set's table, or of one below it, reach into.
func (p present) filled(w *Windows, windows model.Span) (periods []model.Span) {
	for _, table := range append([]string{w.table()}, w.Below...) {
		for file := range p.view.Files(model.Selection{Table: table, Span: windows}) {
			periods = append(periods, spans.Clip(w.touched(file.Span), windows))
		}
	}
	return periods
}

// hasRollupOf reports whether a set's table is made as it was.
func (p present) hasRollupOf(w *Windows) bool {
	return p.view.Jobs().Table(w.table()).Grain == w.Size && slices.Equal(chainsOf(p.view).below(w.table()), w.Below)
}

// following returns the windows that need no taking back, since they are made from a rollup whose rows are all back.
func (p present) following(o Object, notBack []Range) []model.Span {
	w, all := o.Windows, o.Holds.span()
	rollup := p.view.Jobs().Table(w.table()).Rollup
	if len(w.Below) == 1 || w.Earlier || !p.hasRollupOf(w) || rollup.Cleared || rollup.From != nil && spans.Window(*rollup.From, rollup.Window).Min > all.Min {
		return nil
	}
	periods := withoutAll([]model.Span{all}, slices.Concat(w.Frozen, rollup.Frozen(all))...)
	for _, r := range notBack {
		if r.Table != w.root() && slices.Contains(w.Below, r.Table) {
			periods = withoutAll(periods, w.touched(r.span()))
		}
	}
	for _, d := range p.deletes { // One that began elsewhere may leave this rollup and its source with different rows.
		if !slices.Contains(w.Below, d.Table) && (d.Table == w.table() || d.root() == w.root()) {
			periods = withoutAll(periods, w.touched(d.span()))
		}
	}
	return periods
}

// lostBelow returns where the rollups below a set's have lost rows since the restore, whether restored or taken back.
func (p present) lostBelow(w *Windows, report *Report) (ranges []Range) {
	if len(w.Below) == 1 {
		return nil
	}
	for _, table := range w.Below {
		for span := range p.view.Jobs().Table(table).ExpiredAfter(report.Source.Index) {
			ranges = append(ranges, rangeOf(table, span))
		}
	}
	for _, order := range ordersAfter(p.view, report.Start.Index) {
		if lost := order.GetLost(); lost != nil {
			ranges = append(ranges, rangeOf(order.Table, model.Span{Min: lost.MinTime, Max: math.MaxInt64})) // The order does not say where its file ended.
		}
	}
	return ranges
}

// remade returns the windows that are better made from their raw rows: those are back, are to stay, and have lost
// nothing to a delete on another rollup. None was frozen, since nothing shows whether all raw rows of such a one are back.
func (p present) remade(o Object, report *Report) (periods []model.Span) {
	w := o.Windows
	if p.view.Jobs().Table(w.table()).Rollup.Cleared {
		return nil
	}
	root := p.view.Jobs().Table(w.root())
	for file := range p.view.Files(model.Selection{Table: w.root(), Span: o.Holds.span()}) {
		if !root.HidesAll(&file) {
			periods = append(periods, w.touched(file.Span))
		}
	}
	if root.Retention != nil {
		periods = withoutAll(periods, w.touched(p.view.Jobs().Past(root, root.Retention, report.Start.Time.UnixNano())))
	}
	for _, d := range p.deletes {
		if span := d.spanBelow(); slices.Contains(d.Beside, w.table()) && span.Min <= span.Max {
			periods = withoutAll(periods, w.touched(span))
		}
	}
	return withoutAll(periods, w.Frozen...)
}

// spanOf returns where a delete takes rows of the rollup, or rows that they would bring back into one above.
func (w *Windows) spanOf(d *Delete) (span model.Span, reaches bool) {
	switch {
	case d.Table == w.table() || slices.Contains(w.Below, d.Table) && !d.Drop:
		return d.span(), true
	case slices.Contains(d.Below, w.table()):
		span = d.spanBelow()
		return span, span.Min <= span.Max
	}
	return span, false
}

// within returns the parts of some spans that lie in another.
func within(periods []model.Span, bounds model.Span) (parts []model.Span) {
	for _, span := range periods {
		if span.Overlaps(bounds) {
			parts = append(parts, spans.Clip(span, bounds))
		}
	}
	return parts
}

// withoutAll returns what is left of some spans.
func withoutAll(periods []model.Span, parts ...model.Span) []model.Span {
	for _, part := range parts {
		var rest []model.Span
		for _, span := range periods {
			if span.Overlaps(part) {
				rest = append(rest, without(span, part)...)
			} else {
				rest = append(rest, span)
			}
		}
		periods = rest
	}
	return periods
}
