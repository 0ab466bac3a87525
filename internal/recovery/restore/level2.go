package restore

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// Below level 3 a delete reached a rollup only as its windows were made again. A restore freezes the windows whose
// source has lost a file, so those that still waited for that would count the erased rows for good.

// owedDeletes returns the deletes that carry the source's own into such windows.
func (r *Restore) owedDeletes() (owed []past.Delete) {
	source := r.past.source
	if source.Level() >= level.Three {
		return nil
	}
	for _, order := range ordersAfter(source, 0) {
		d, is := past.DeleteIn(order)
		if !is {
			continue
		}
		for rollup := range source.Jobs().RollupsOf(d.Table) {
			owed = append(owed, r.owedTo(rollup, d)...)
		}
	}
	return owed
}

func (r *Restore) owedTo(rollup *tables.Tier, d past.Delete) (owed []past.Delete) {
	var frozen spans.Timeline
	for _, file := range r.Missing {
		windows := spans.Align(past.SpanOf(file.MinTime, file.MaxTime), rollup.Window)
		if file.Table == d.Table && !rollup.Cleared {
			frozen.AddAll(rollup.WaitingSince(windows, d.Index))
		}
	}
	isLater := func(file model.File) bool { return file.Index > d.Index }
	for span := range frozen.Spans(d.Span()) {
		files := slices.Collect(r.past.source.Files(model.Selection{Table: rollup.Into, Span: spans.Align(span, rollup.Window)}))
		switch {
		case len(files) == 0:
		case d.Shard != nil || slices.ContainsFunc(files, isLater): // The windows may count points that it did not erase.
			r.AddCaveat("%q may still count the rows of the delete at index %d, from %s to %s. Their windows cannot be made again.",
				rollup.Into, d.Index, spans.FormatTime(span.Min), spans.FormatTime(span.Max))
		default:
			carried := d
			carried.ID, carried.Table = r.newID().String(), rollup.Into
			carried.From, carried.To = past.Instant(span.Min), past.Instant(span.Max)
			owed = append(owed, carried)
		}
	}
	return owed
}
