package restore

import (
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

// reloadedRanges returns where a table that was dropped after the source may have been given points since. The
// repeat of that drop ends all doubt of the table, which is right only for the points before it.
func (r *Restore) reloadedRanges() (ranges []past.Range) {
	dropped := map[string]bool{}
	for _, d := range r.Deletes {
		if d.Drop && !d.Earlier && d.NotApplied != past.UndoneByOperator {
			dropped[d.Table] = true
		}
	}
	if len(dropped) == 0 {
		return nil
	}
	latest, added := r.past.latest, hulls{}
	present := max(r.Ended.Time.UnixNano(), r.now().UnixNano())
	for _, table := range slices.Sorted(maps.Keys(dropped)) {
		for file := range latest.FilesAddedAfter(table, r.Source.Index) {
			if !latest.Jobs().Table(table).HidesAll(&file) {
				added.add(table, file.Span)
			}
		}
		for _, span := range latest.Jobs().Table(table).LostRows() {
			ranges = append(ranges, past.RangeOf(table, span))
		}
		if !r.Archived {
			ranges = append(ranges, past.Range{Table: table, From: r.Ended.Time, To: past.Instant(present)})
		}
	}
	ranges = slices.Concat(ranges, added.within(spans.Through(present)), r.addedAfter(present), r.missedBySlowClock())
	return slices.DeleteFunc(ranges, func(rows past.Range) bool { return !dropped[rows.Table] })
}
