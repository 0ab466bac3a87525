package influx

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// tableColumn names the column that has the table of each row, where there may be several.
const tableColumn = "measurement"

// table flattens the series of one statement, for CSV and Parquet. Its rows have a time, if the statement's do, and then
// the series' table and tags and the statement's columns. Each of those has one kind.
type table struct {
	layout
	// names and cellKinds describe a row's cells behind its time. The first few are those of the head of the series in hand.
	names     []string
	cellKinds []points.Kind
	head      []points.Point
	converted []points.Point
}

func newTable(l layout) *table {
	t := &table{layout: l, names: l.tags}
	if l.namesTables {
		t.names = slices.Concat([]string{tableColumn}, l.tags)
	}
	t.cellKinds = append(slices.Repeat([]points.Kind{points.Text}, len(t.names)), l.kinds...)
	// The statement's own names come first in line for keeping theirs.
	all := distinctNames(slices.Concat([]string{l.timeColumn}, l.columns, t.names))
	t.names = slices.Concat(all[1+len(l.columns):], all[1:1+len(l.columns)])
	return t
}

// distinctNames numbers the repeats of a name, as InfluxQL does those of a function, and gives none the name of another column.
//
// DuckDB and Spark ignore the case of a name, and would take the first of kW and kw for both. So names that differ only in case
// are all numbered, but for the very first, which is the time's.
func distinctNames(names []string) []string {
	spellings, ambiguous := map[string]string{}, map[string]bool{}
	for i := range names {
		names[i] = validUTF8(names[i])
		key := strings.ToLower(names[i])
		if other, found := spellings[key]; found && other != names[i] {
			ambiguous[key] = true
		}
		spellings[key] = names[i]
	}
	repeats, kept := map[string]int{}, map[string]bool{}
	for i, name := range names {
		key := strings.ToLower(name)
		if i == 0 || !ambiguous[key] && !kept[key] {
			kept[key] = true
			continue
		}
		for taken := true; taken; _, taken = spellings[strings.ToLower(names[i])] {
			repeats[key]++
			names[i] = name + "_" + strconv.Itoa(repeats[key])
		}
	}
	return names
}

// validUTF8 replaces what is not, as package json does.
func validUTF8(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	return strings.ToValidUTF8(text, "\uFFFD")
}

// beginSeries takes a tag that the series lacks for null.
func (t *table) beginSeries(head seriesHead) {
	t.head = t.head[:0]
	if t.namesTables {
		t.head = append(t.head, pointOf(head.name))
	}
	for _, tag := range head.tags {
		if tag[1] == "" {
			t.head = append(t.head, points.Point{})
		} else {
			t.head = append(t.head, pointOf(tag[1]))
		}
	}
}

// cellsOf gives each of a row's values the kind of its column. It refuses one that this would change.
func (t *table) cellsOf(values []points.Point) ([]points.Point, error) {
	cells := values
	for i, kind := range t.kinds {
		if own := values[i].Kind; own == kind || own == 0 {
			continue
		}
		if !fits(values[i], kind) {
			return nil, model.Refuse(model.Invalid, "the column %.255q has values of several types: select its field with one, such as ::float", t.columns[i])
		}
		if &cells[0] == &values[0] {
			t.converted = append(t.converted[:0], values...)
			cells = t.converted
		}
		cells[i] = convert(values[i], dataTypes[kind])
	}
	return cells, nil
}

// fits reports whether an integer is the same number in another kind.
func fits(p points.Point, kind points.Kind) bool {
	switch {
	case !isInteger(p):
		return false
	case kind == points.Float:
		return fitsFloat(p)
	}
	return isIntegerType(dataTypes[kind]) && int64(p.Bits) >= 0
}

func fitsFloat(integer points.Point) bool {
	near := asNumber[float64](integer)
	return -points.ExactBelow < near && near < points.ExactBelow
}
