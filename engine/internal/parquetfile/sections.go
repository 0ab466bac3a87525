package parquetfile

import (
	"cmp"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// A panel of a whole fleet needs one field of every row group, and a panel of one series needs it of only one. Parquet lets
// a chunk lie anywhere, so a merged rollup has small row groups, whose chunks lie field by field. Either panel then takes one request.
//
//	power: last of each row group | totals of each | bounds of each | first of each | wind: last of each | …

// ByFieldLevel is the level from which merges lay a rollup's files out so. Readers of any level could read them.
const ByFieldLevel = 7

// sectionBytes of row groups are laid out together. Most files have only one such section.
const sectionBytes = 32 << 20

// NewWriterByField starts a file of a rollup that is laid out field by field, unless its schema is from before first and last values.
func NewWriterByField(table string, schema Schema) (*Writer, error) {
	version := schema.version()
	return newWriter(layout{Version: version, Table: table, ByField: version >= level5Version}, schema)
}

// ByField reports whether the chunks of its row groups lie among each other, so that those are best fetched together.
func (r *Reader) ByField() bool { return r.byField }

// section is the row groups that have yet to be laid out.
type section struct {
	groups []Encoded
	bytes  int
}

// shelfOf orders the parts of a field's summaries. Each aggregate needs the counts, and the commonest need one neighbour of those.
func shelfOf(kind points.Kind) int {
	switch {
	case kind.IsLast():
		return 0
	case kind >= points.Squares:
		return 4 + int(kind-points.Squares)
	case kind.IsFirst():
		return 3
	case isBound(kind):
		return 2
	}
	return 1
}

// layOut appends the groups of the section. Their keys go to the file's end, like those of any rollup.
func (w *Writer) layOut() {
	type place struct{ group, column int }
	var places []place
	groups, keys := w.section.groups, w.keyColumns()
	for group := range groups {
		groups[group].meta.FileOffset = w.length()
		for column := keys; column < len(w.columns); column++ {
			places = append(places, place{group, column})
		}
	}
	slices.SortStableFunc(places, func(a, b place) int {
		x, y := w.columns[a.column], w.columns[b.column]
		return cmp.Or(cmp.Compare(x.rank(), y.rank()), cmp.Compare(x.Name, y.Name), cmp.Compare(shelfOf(x.kind()), shelfOf(y.kind())))
	})
	w.Grow(w.section.bytes)
	for _, p := range places {
		chunk := groups[p.group].meta.Columns[p.column : p.column+1]
		stored := rangeOf(&chunk[0].MetaData)
		move(chunk, w.length()-stored.start)
		w.held = append(w.held, groups[p.group].data[stored.start:stored.end]...)
	}
	for i := range groups {
		w.setKeysApart(&groups[i])
		w.record(&groups[i])
	}
	w.section = section{}
}
