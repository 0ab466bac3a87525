package catalog

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/tidewell-grid/keelson/internal/packed"
	"github.com/tidewell-grid/keelson/model"
)

// View reads a catalog.
type View struct{ files packed.View }

// Records returns the files in the form in which they are stored and hashed.
func (v View) Records() packed.View { return v.files }

// Len returns the number of files.
func (v View) Len() int { return v.files.Len() }

// Lookup returns the live file with exactly this table, id and span.
func (v View) Lookup(table string, id model.ID, span model.Span) (model.File, bool) {
	record, ok := v.files.Get(appendKey(make([]byte, 0, 128), table, id, span))
	if !ok {
		return model.File{}, false
	}
	var r row
	if r.read(&record); r.span != span {
		return model.File{}, false
	}
	return r.file(table), true
}

// Tables yields, in order, the tables that have a file.
func (v View) Tables() iter.Seq[string] {
	return func(yield func(string) bool) {
		for it := v.files.Iterate(packed.Range{}); it.Next(); {
			table := string(tableOf(it.Record.Key))
			if !yield(table) {
				return
			}
			it = v.files.Iterate(packed.Range{From: append([]byte(table), 1)})
		}
	}
}

// Extent returns a span that covers every file of a table, without reading them all. It starts
// with the first file, and may end later than the last.
func (v View) Extent(table string) (extent model.Span, ok bool) {
	extent = model.Span{Min: math.MaxInt64, Max: math.MinInt64}
	for class := range classes {
		from, to := appendClass(nil, table, class), appendClass(nil, table, class+1)
		it := v.files.Iterate(packed.Range{From: from, To: to})
		if !it.Next() {
			continue
		}
		var first, last row
		first.read(&it.Record)
		record, _ := v.files.Before(to)
		last.read(&record)
		start := binary.BigEndian.Uint64(last.place[:])
		extent.Min = min(extent.Min, first.span.Min)
		extent.Max = max(extent.Max, instant(start+min(longest(class), math.MaxUint64-start)))
		ok = true
	}
	return extent, ok
}

// Totals sums a set of files.
type Totals struct{ Files, Rows, Bytes uint64 }

// Totals sums the selected files. It reads each of them.
func (v View) Totals(selection model.Selection) (t Totals) {
	for r := range v.rows(Query{Selection: selection}) {
		t = Totals{t.Files + 1, t.Rows + r.rows, t.Bytes + r.bytes}
	}
	return t
}

// IDs yields the id of every file, in no useful order.
func (v View) IDs() iter.Seq[model.ID] {
	return func(yield func(model.ID) bool) {
		var r row
		for record := range v.files.Records(packed.Range{}) {
			if r.read(&record); !yield(r.id()) {
				return
			}
		}
	}
}
