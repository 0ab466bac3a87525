package restore

import (
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// doubtUnsynced says where points may be lost that were confirmed without a wait for the archive. No state has a trace of
// them, but the keys of their objects do.
//
// The restores since the source have passed those on, since in a later epoch such an object looks like any orphan.
func (r *Restore) doubtUnsynced() {
	lost := map[string]spans.Timeline{}
	note := func(table string, span model.Span) {
		times := lost[table]
		times.Add(span)
		lost[table] = times
	}
	if !r.EveryCommit {
		for _, object := range slices.Concat(r.Unaccounted, r.beyondLatest(r.Unlisted)) {
			if rows, marked := model.ParseUnsynced(object.Key); marked {
				note(rows.Table, rows.Span)
			}
		}
	}
	for _, report := range r.past.reports {
		for _, rows := range report.Unsynced {
			note(rows.Table, past.SpanOf(rows.From, rows.To))
		}
	}
	for _, table := range slices.Sorted(maps.Keys(lost)) {
		times := lost[table]
		for span := range times.Spans(model.AllTime()) {
			r.Unsynced = append(r.Unsynced, past.RangeOf(table, span))
		}
	}
	r.Doubted = append(r.Doubted, r.Unsynced...)
}
