package tables

import (
	"iter"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Where a table has rows, as far as the spans of its files tell.

func hasFiles(files jobs.Lister, table string, span model.Span) bool {
	for range files.Files(model.Selection{Table: table, Span: span}) {
		return true
	}
	return false
}

// maxPassedOver bounds the hidden files that one search for a visible row looks past.
const maxPassedOver = 1024

// visible yields the files that may show a row within a span, now or after an undo.
func (t *Table) visible(files jobs.Lister, name string, span model.Span) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		passed := 0
		for file := range files.Files(model.Selection{Table: name, Span: span}) {
			if passed < maxPassedOver && t.hides(&file, spans.Clip(file.Span, span)) {
				passed++
			} else if !yield(file) {
				return
			}
		}
	}
}

// shows returns the span of the first file of a table that may show a row within a span.
func (v *View) shows(files jobs.Lister, table string, span model.Span) (model.Span, bool) {
	for file := range v.Table(table).visible(files, table, span) {
		return spans.Clip(file.Span, span), true
	}
	return model.Span{}, false
}

// droppedAt returns the index of the table's last drop that can still be undone, or zero.
func (t *Table) droppedAt() (index uint64) {
	for _, shield := range t.shields(model.AllTime()) {
		if shield.Span == model.AllTime() {
			index = shield.Index
		}
	}
	return index
}

// showsUndropped is shows, without the rows of a drop that can still be undone. Those keep nobody from using the table's name.
func (v *View) showsUndropped(files jobs.Lister, table string, span model.Span) (model.Span, bool) {
	t := v.Table(table)
	dropped := t.droppedAt()
	if dropped == 0 {
		return v.shows(files, table, span)
	}
	for file := range files.Files(model.Selection{Table: table, Span: span}) {
		if part := spans.Clip(file.Span, span); file.Seen() >= dropped && !t.hides(&file, part) {
			return part, true
		}
	}
	return model.Span{}, false
}

// IsOccupied reports whether a table has rows among which a copy from a backup must not be put.
func (v *View) IsOccupied(files jobs.Lister, table string) bool {
	_, found := v.showsUndropped(files, table, model.AllTime())
	return found
}

// shown returns the part of a span from the first row that a table may show there to the last, or nowhere.
func (v *View) shown(files jobs.Lister, table string, span model.Span) model.Span {
	return hullWithin(span, func(part model.Span) (model.Span, bool) { return v.shows(files, table, part) })
}

// filed is shown, with the rows that are hidden.
func filed(files jobs.Lister, table string, span model.Span) model.Span {
	return hullWithin(span, func(part model.Span) (model.Span, bool) {
		for file := range files.Files(model.Selection{Table: table, Span: part}) {
			return spans.Clip(file.Span, part), true
		}
		return spans.Nowhere, false
	})
}

// LastFiled returns the last instant of a span that a file of the table reaches. There must be one.
func LastFiled(files jobs.Lister, table string, span model.Span) int64 {
	return filed(files, table, span).Max
}

// hullWithin finds the last of some files by halving, since they can only be listed from the first.
func hullWithin(span model.Span, first func(model.Span) (model.Span, bool)) model.Span {
	hull, found := first(span)
	if !found {
		return spans.Nowhere
	}
	for hull.Max < span.Max {
		next, found := first(model.Span{Min: hull.Max + 1, Max: span.Max})
		if !found {
			break
		}
		hull.Max = next.Max
		middle := hull.Max + int64(uint64(span.Max-hull.Max)/2)
		if later, found := first(model.Span{Min: middle, Max: span.Max}); found {
			hull.Max = later.Max
		} else {
			span.Max = middle
		}
	}
	return hull
}

// bare returns, in order, the windows of a span in which a table shows no row.
func (v *View) bare(files jobs.Lister, table string, span model.Span, window int64) (bare []model.Span) {
	for {
		held, found := v.shows(files, table, span)
		if !found {
			return append(bare, span)
		}
		if held = spans.Align(held, window); held.Min > span.Min {
			bare = append(bare, model.Span{Min: span.Min, Max: held.Min - 1})
		}
		if held.Max >= span.Max {
			return bare
		}
		span.Min = held.Max + 1
	}
}
