package recovery

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// Rows that the lost history removed can return, as the source has them: they had expired, or their delete is undone.
// A late point or a correction that came in between is then only in dead objects. Once those may have been deleted,
// nothing shows whether there was one. So the rows are named, and no window over them is called whole.

// mayHaveCollected reports whether objects that left the catalog at some time may have been deleted since.
func (p *past) mayHaveCollected(left time.Time) bool {
	return p.ended.Sub(left) >= min(p.source.Settings().Grace, p.latest.Settings().Grace)
}

// findLapsed notes the rows that have expired since the source, and those that a restore since has named.
func (r *Restore) findLapsed() {
	source, latest := r.past.source.Jobs(), r.past.latest.Jobs()
	for _, report := range r.past.reports {
		if report.Start.Epoch > r.Source.Epoch {
			r.Lapsed, r.doubts = append(r.Lapsed, report.Lapsed...), append(r.doubts, report.Lapsed...)
		}
	}
	if !r.past.mayHaveCollected(r.Source.Time) {
		return
	}
	for _, table := range latest.SortedTables() {
		root := latest.Root(table.Name)
		raw := withoutAll(latest.ExpiredRows(root, r.Source.Index), slices.Collect(source.Table(root).ExpiredAfter(0))...)
		// A rollup that still has its windows is left out, since those tell of every late point.
		spans := withoutAll(raw, withoutAll(raw, latest.ExpiredRows(table.Name, r.Source.Index)...)...)
		r.gone = append(r.gone, rangesOf(table.Name, spans)...)
		r.Lapsed = append(r.Lapsed, rangesOf(table.Name, withoutAll(spans, r.expiresAgain(table.Name)...))...)
	}
	r.Lapsed = joined(r.Lapsed)
}

// expiresAgain returns what a table's restored retention is past.
func (r *Restore) expiresAgain(table string) []model.Span {
	restored := r.past.source.Jobs().Table(table).Retention
	var eased Eased
	if i := slices.IndexFunc(r.Eased, func(e Eased) bool { return e.Table == table }); i >= 0 {
		eased = r.Eased[i]
	}
	if restored == nil || restored.Paused || eased.Paused || eased.Cleared {
		return nil
	}
	return []model.Span{jobs.Through(r.past.ended.Add(-max(eased.Keep, time.Duration(restored.Keep))).UnixNano())}
}

// lapseUndone notes the rows of a delete that is undone.
func (r *Restore) lapseUndone(d *Delete) {
	if past := jobs.Through(r.past.ended.UnixNano()); r.past.mayHaveCollected(d.Time) && past.Overlaps(d.span()) {
		rows := rangeOf(d.Table, jobs.Clip(d.span(), past))
		r.Lapsed, r.doubts = joined(append(r.Lapsed, rows)), append(r.doubts, rows)
	}
}

// doubtLapsed changes the first state of the epoch.
func (r *Restore) doubtLapsed() {
	for _, rows := range r.gone {
		r.source.MarkGone(rows.Table, rows.span())
	}
	for _, rows := range r.doubts {
		root := r.past.source.Jobs().Root(r.past.latest.Jobs().Root(rows.Table)) // Either may not know the rollup.
		r.source.Doubt(root, rows.span())
	}
}

func rangesOf(table string, spans []model.Span) (ranges []Range) {
	for _, span := range spans {
		ranges = append(ranges, rangeOf(table, span))
	}
	return ranges
}
