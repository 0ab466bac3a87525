package tables

import (
	"math"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Below level 4 a window can be frozen over rows that it never counted, and not be marked short. The raise to level 3
// does that to a cleared rollup, wherever its source has expired before its first row. The record must stay as it is,
// so a read looks at the files. No entry's effect depends on this.

// CountedUntil returns the time before which no rollup of a table's chain is frozen, within a span, over rows that
// it may not have counted. Only the expiries from before level 3 are in question, which the cluster reached at an index.
// Under a later one, a file in a frozen window is a merge of rows on both sides of it.
func (v *View) CountedUntil(table string, span model.Span, files jobs.Lister, reachedThree uint64) int64 {
	until, top := int64(math.MaxInt64), v.Table(table).Rollup
	if top == nil || !v.trusting {
		return until
	}
	for r := range v.chain(table) {
		for frozen := range r.frozenWithin(top.align(span)) {
			for expired := range v.Table(r.Source).expired.Within(frozen) {
				if !v.early && expired.Index >= reachedThree {
					continue
				}
				if rows := v.uncounted(r, spans.Clip(expired.Span, frozen), files); rows != spans.Nowhere {
					until = min(until, max(span.Min, spans.Window(rows.Min, top.Window).Min))
				}
			}
		}
	}
	return until
}

// uncounted returns the first rows that a rollup's source shows in the frozen windows of a span which has expired there,
// and that the rollup may lack, or nowhere. Those within the span came after its expiry. The rest of a window that the
// span cuts was not counted if the window has no row, unless the target's own retention has taken that.
func (v *View) uncounted(r *Tier, expired model.Span, files jobs.Lister) model.Span {
	rows := v.firstShown(files, r.Source, expired)
	_, cuts := spans.Split(expired, r.Window)
	for _, cut := range cuts {
		if !hasFiles(files, r.Into, cut) && !v.Table(r.Into).expired.Overlaps(cut) {
			rows = spans.Hull(rows, v.firstShown(files, r.Source, cut))
		}
	}
	return rows
}

// firstShown is shows, however many hidden files come first.
func (v *View) firstShown(files jobs.Lister, table string, span model.Span) model.Span {
	t := v.Table(table)
	for file := range t.visible(files, table, span) {
		if part := spans.Clip(file.Span, span); !t.hides(&file, part) {
			return part
		}
	}
	return spans.Nowhere
}
