package recovery

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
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
	for _, report := range r.past.reports {
		if report.Start.Epoch > r.Source.Epoch {
			r.Lapsed, r.doubts = append(r.Lapsed, report.Lapsed...), append(r.doubts, report.Lapsed...)
		}
	}
	if !r.past.mayHaveCollected(r.Source.Time) {
		return
	}
	source, latest, later := r.past.source.Jobs(), r.past.latest.Jobs(), r.past.laterOrders()
	raw := map[string][]model.Span{}
	for _, table := range latest.SortedTables() {
		if table.Rollup == nil {
			raw[table.Name] = r.past.expiredSince(table, reopenedIn(later[table.Name]))
			r.lapse(table.Name, raw[table.Name], true)
		}
	}
	for _, rows := range r.past.forgottenExpiries() {
		raw[rows.Table] = append(raw[rows.Table], rows.span())
		r.lapse(rows.Table, []model.Span{rows.span()}, true)
	}
	for _, table := range source.SortedTables() {
		root := source.Root(table.Name)
		switch {
		case table.Rollup == nil:
		case latest.Table(table.Name).Rollup == nil:
			r.lapse(table.Name, raw[root], !slices.ContainsFunc(later[table.Name], isDrop))
		default: // Where the latest state has kept the rollup's windows, those tell of every late point.
			r.lapse(table.Name, common(raw[root], slices.Concat(latest.ExpiredRows(table.Name, r.Source.Index), reopenedIn(later[root]))), true)
		}
	}
	r.Lapsed = joined(r.Lapsed)
}

// expiredSince returns where a raw table of the latest state may have lost rows to its retention since the source. Its
// own record of that lacks what was reopened, and cannot be told from the source's where that has expired too.
func (p *past) expiredSince(table *tables.Table, reopened []model.Span) []model.Span {
	since := p.source.Position().Index
	periods := withoutAll(p.latest.Jobs().ExpiredRows(table.Name, since), slices.Collect(p.source.Jobs().Table(table.Name).ExpiredAfter(0))...)
	if restored, found := p.source.Catalog().Extent(table.Name); found {
		reopened = append(reopened, restored)
	}
	return append(periods, common(slices.Collect(table.ExpiredAfter(since)), reopened)...)
}

// lapse notes where a table may lack points, and names those rows if they return and are to stay.
func (r *Restore) lapse(table string, periods []model.Span, returns bool) {
	if r.gone = append(r.gone, rangesOf(table, periods)...); returns && len(periods) > 0 {
		r.Lapsed = append(r.Lapsed, rangesOf(table, withoutAll(periods, r.expiresAgain(table)...))...)
	}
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
	return []model.Span{spans.Through(r.past.ended.Add(-max(eased.Keep, time.Duration(restored.Keep))).UnixNano())}
}

// lapseUndone notes the rows of a delete that is undone.
func (r *Restore) lapseUndone(d *Delete) {
	source, left := r.past.source, d.Time
	root := source.Jobs().Root(d.Table)
	// A drop also takes the record of what had expired.
	if d.Drop && (source.Jobs().Table(root).Retention != nil || slices.ContainsFunc(r.past.laterOrders()[root], setsRetention)) {
		left = r.Source.Time
	}
	// A delete may reach far into the future, whose windows are doubted only as far as it may have found rows.
	known := spans.Through(r.past.ended.UnixNano())
	if restored, found := source.Catalog().Extent(root); found {
		known = spans.Hull(known, restored)
	}
	if d.Released || r.past.mayHaveCollected(d.Time) {
		known = spans.Hull(known, spans.Through(cmp.Or(d.RowsUntil, math.MaxInt64)))
	}
	if (d.Released || r.past.mayHaveCollected(left)) && known.Overlaps(d.span()) {
		rows := rangeOf(d.Table, spans.Clip(d.span(), known))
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

func rangesOf(table string, periods []model.Span) (ranges []Range) {
	for _, span := range periods {
		ranges = append(ranges, rangeOf(table, span))
	}
	return ranges
}

// common returns what lies in both some spans and others.
func common(periods, others []model.Span) []model.Span {
	return withoutAll(periods, withoutAll(periods, others...)...)
}

func reopenedIn(orders []*logpb.Order) (periods []model.Span) {
	for _, order := range reopensIn(orders, 0, math.MaxUint64) {
		periods = append(periods, spans.Of(order.GetReopen()))
	}
	return periods
}

func isDrop(order *logpb.Order) bool { return order.GetDrop() != nil }

func setsRetention(order *logpb.Order) bool { return order.GetSet().GetKind() == jobs.Retention }
