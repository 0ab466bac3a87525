package catalog

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/model"
)

// View reads a catalog. If it is Paged, a method that would need files which it lacks panics, since its answer would be short.
type View struct {
	files packed.View
	// paged is as in Catalog.
	paged  *paging
	hidden Mark
}

// Records returns the files in the form in which they are stored and hashed.
func (v View) Records() packed.View {
	if v.paged != nil {
		panic(errPaged)
	}
	return v.files
}

// Len returns the number of files.
func (v View) Len() int {
	if v.paged != nil {
		return v.paged.files
	}
	return v.files.Len()
}

// Hash depends on the files alone. It reads none of them.
func (v View) Hash() uint64 {
	if v.paged != nil {
		return v.paged.hash
	}
	return v.files.Hash()
}

// Lookup returns the live file with exactly this table, id and span.
func (v View) Lookup(table string, id model.ID, span model.Span) (model.File, bool) {
	if record, ok := v.Records().Get(appendKey(make([]byte, 0, 128), table, id, span)); ok {
		return fileOf(record, table, span, v.hidden)
	}
	return model.File{}, false
}

// fileOf returns the file in a record, if it has the span and is not hidden.
func fileOf(record packed.Record, table string, span model.Span, hidden Mark) (model.File, bool) {
	var r Row
	if r.read(&record); r.span != span || r.has(hidden) {
		return model.File{}, false
	}
	return r.File(table), true
}

// Tables yields, in order, the tables that have a file.
func (v View) Tables() iter.Seq[string] {
	if v.paged == nil && v.hidden == 0 {
		return tablesOf(v.files)
	}
	return slices.Values(slices.DeleteFunc(tablesIn(v.stack()...), v.lacks))
}

// RecordedTables yields those of a whole catalog that have a file, hidden or not.
func (v View) RecordedTables() iter.Seq[string] { return tablesOf(v.files) }

func tablesOf(files packed.View) iter.Seq[string] {
	return func(yield func(string) bool) {
		key, ok := files.FirstKey(nil)
		for ok && yield(string(tableOf(key))) {
			key, ok = files.FirstKey(slices.Concat(tableOf(key), []byte{1}))
		}
	}
}

// tablesIn returns, in order, the tables that have a record in any of the maps.
func tablesIn(maps ...packed.View) (tables []string) {
	for _, m := range maps {
		tables = slices.AppendSeq(tables, tablesOf(m))
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}

// lacks reports whether a table has no file.
func (v View) lacks(table string) bool {
	for range v.rows(Query{Selection: model.Selection{Table: table, Span: model.AllTime()}}) {
		return false
	}
	return true
}

// AddedAfter yields the files of every table that were added after a log index. It reads few of the others.
func (v View) AddedAfter(index uint64) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		var r Row
		for record := range v.Records().Records(packed.Range{Since: index + 1}) {
			if r.read(&record); r.index > index && !r.has(v.hidden) && !yield(r.File(string(tableOf(record.Key)))) {
				return
			}
		}
	}
}

// Extent returns a span that covers every file of a table, without reading them all. It starts
// with the first file, and may end later than the last.
func (v View) Extent(table string) (extent model.Span, ok bool) {
	extent = model.Span{Min: math.MaxInt64, Max: math.MinInt64}
	for class, reach := range classesOf(v.Records(), table) {
		it := v.files.Iterate(packed.Range{From: appendClass(nil, table, class)})
		it.Next()
		var first Row
		first.read(&it.Record)
		extent, ok = model.Span{Min: min(extent.Min, first.span.Min), Max: max(extent.Max, reach)}, true
	}
	return extent, ok
}

// classesOf yields the classes in which a table has files, each with a time that none of them outlasts.
func classesOf(files packed.View, table string) iter.Seq2[int, int64] {
	return func(yield func(int, int64) bool) {
		limit := appendClass(make([]byte, 0, 64), table, classes)
		class := len(limit) - 1
		for {
			last, ok := files.Before(limit)
			if !ok || len(last.Key) != len(limit)+placeBytes || !bytes.HasPrefix(last.Key, limit[:class]) {
				return
			}
			limit[class] = last.Key[class]
			start := binary.BigEndian.Uint64(last.Key[class+1:])
			if !yield(int(limit[class]), instant(start+min(longest(int(limit[class])), math.MaxUint64-start))) {
				return
			}
		}
	}
}

// IDs yields the id of every file, hidden or not, in no useful order.
func (v View) IDs() iter.Seq[model.ID] {
	return func(yield func(model.ID) bool) {
		var r Row
		for record := range v.Records().Records(packed.Range{}) {
			if r.read(&record); !yield(r.ID()) {
				return
			}
		}
	}
}

// Outside is AddedAfter for the files whose keys may lie outside a folder, hidden or not. It builds none of the others.
func (v View) Outside(folder string, index uint64) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		var r Row
		for record := range v.Records().Records(packed.Range{Since: index + 1}) {
			if bytes.HasPrefix(record.Label, []byte(folder)) {
				continue
			}
			if r.read(&record); r.index > index && !yield(r.File(string(tableOf(record.Key)))) {
				return
			}
		}
	}
}
