package points

import (
	"cmp"
	"slices"
	"strings"
	"sync"
)

// Kind says how to read a cell. A field may hold several kinds, since no schema is shared between
// writers. The numbers are stored in files.
type Kind uint8

// The kinds of line protocol, then the parts of a Summary.
const (
	Float Kind = iota + 1
	Integer
	Unsigned
	Boolean
	Text
	Count
	Sum
	Min
	Max
	// Only an exact summary has the rest. A bound that no double holds takes the place of Min or Max.
	TextCount
	IntegerCount
	SumRest
	MinInteger
	MinUnsigned
	MaxInteger
	MaxUnsigned

	// Kinds is above every kind.
	Kinds
)

// Summarises reports whether the kind stands for other points. Such cells add up, never replace.
func (k Kind) Summarises() bool { return k >= Count }

// Parts returns the kinds that a summary of this one may be stored as, exactly or not.
func (k Kind) Parts(exact bool) []Kind {
	parts := []Kind{Count, Sum, Min, Max}
	switch {
	case !exact || k == Float || slices.Contains(parts, k):
		return parts
	case k == Text || k == TextCount:
		return []Kind{Count, TextCount}
	}
	return append(parts, IntegerCount, SumRest, MinInteger, MinUnsigned, MaxInteger, MaxUnsigned)
}

// Row is the place and the age of some cells.
type Row struct {
	Series Series
	Time   int64
	// Version is the log index at which the row was first saved, or zero until then.
	Version uint64
}

// Cell is one value of a field.
type Cell struct {
	Row  uint32
	Kind Kind
	// Bits is the number, or for Text a position in the field's Texts.
	Bits uint64
}

// Field is a sparse column, so that memory follows the points held and not the width of a table.
type Field struct {
	Cells     []Cell
	Texts     []string
	textBytes int
}

// Add appends a cell that is not Text.
func (f *Field) Add(row uint32, kind Kind, bits uint64) {
	f.Cells = cellSlices.append(f.Cells, Cell{row, kind, bits})
}

// AddText appends a Text cell.
func (f *Field) AddText(row uint32, text string) {
	f.Add(row, Text, uint64(len(f.Texts)))
	f.Texts = append(f.Texts, text)
	f.textBytes += len(text)
}

// Frame holds points of one table, in order of arrival. The zero value is empty.
type Frame struct {
	Rows   []Row
	Fields map[string]*Field
	// seriesBytes counts a series once for each run of rows that has it.
	seriesBytes int
}

// AddRow appends a row and returns its number.
func (f *Frame) AddRow(row Row) uint32 {
	if len(f.Rows) == 0 || f.Rows[len(f.Rows)-1].Series != row.Series {
		f.seriesBytes += len(row.Series)
	}
	f.Rows = rowSlices.append(f.Rows, row)
	return uint32(len(f.Rows) - 1)
}

// Field returns the named field, which it adds if need be.
func (f *Frame) Field(name string) *Field {
	field := f.Fields[name]
	if field == nil {
		if f.Fields == nil {
			f.Fields = map[string]*Field{}
		}
		field = new(Field)
		f.Fields[name] = field
	}
	return field
}

// Cells returns the number of cells in all fields.
func (f *Frame) Cells() (cells int) {
	for _, field := range f.Fields {
		cells += len(field.Cells)
	}
	return cells
}

// Size estimates the frame's memory in bytes.
func (f *Frame) Size() int {
	const rowSize, cellSize = 32, 16
	size := len(f.Rows)*rowSize + f.seriesBytes
	for _, field := range f.Fields {
		size += len(field.Cells)*cellSize + field.textBytes
	}
	return size
}

// Reset empties the frame and recycles its memory.
func (f *Frame) Reset() {
	rowSlices.put(f.Rows)
	for _, field := range f.Fields {
		cellSlices.put(field.Cells)
	}
	*f = Frame{}
}

// Scatter appends each row that has a cell to the frame that target picks for it, unless that is nil.
func (f *Frame) Scatter(target func(Row) *Frame) { f.scatter(f.usedRows(), target) }

// ScatterAll is Scatter for every row, with or without a cell.
func (f *Frame) ScatterAll(target func(Row) *Frame) {
	f.scatter(slices.Repeat([]bool{true}, len(f.Rows)), target)
}

func (f *Frame) scatter(chosen []bool, target func(Row) *Frame) {
	type place struct {
		frame *Frame
		row   uint32
	}
	places := make([]place, len(f.Rows))
	for i := range f.Rows {
		if !chosen[i] {
			continue
		}
		if to := target(f.Rows[i]); to != nil {
			places[i] = place{to, to.AddRow(f.Rows[i])}
		}
	}
	for name, from := range f.Fields {
		var frame *Frame
		var to *Field
		for _, cell := range from.Cells {
			place := places[cell.Row]
			if place.frame == nil {
				continue
			}
			if place.frame != frame {
				frame, to = place.frame, place.frame.Field(name)
			}
			if cell.Kind == Text {
				to.AddText(place.row, from.Texts[cell.Bits])
			} else {
				to.Add(place.row, cell.Kind, cell.Bits)
			}
		}
	}
}

func (f *Frame) usedRows() []bool {
	used := make([]bool, len(f.Rows))
	for _, field := range f.Fields {
		for _, cell := range field.Cells {
			used[cell.Row] = true
		}
	}
	return used
}

// OnlySummaries reports whether no cell of the frame can be overwritten.
func (f *Frame) OnlySummaries() bool {
	for _, field := range f.Fields {
		if slices.ContainsFunc(field.Cells, func(cell Cell) bool { return !cell.Kind.Summarises() }) {
			return false
		}
	}
	return true
}

// DropOverwritten leaves one cell for each point: that of the highest version, and within a
// version the last to arrive.
//
// A cell never moves to a row of another version. Suppose that versions 5 and 9 of a row were
// merged and called 9 while version 7 lay in another file: the fields that only 5 had set would
// then beat those of 7.
func (f *Frame) DropOverwritten() {
	first, repeated := f.firstRows()
	if !repeated {
		return
	}
	winners := make([]int, len(f.Rows)) // by first row: the best cell's position plus one
	for _, field := range f.Fields {
		for i, cell := range field.Cells {
			winner := &winners[first[cell.Row]]
			if !cell.Kind.Summarises() &&
				(*winner == 0 || f.Rows[cell.Row].Version >= f.Rows[field.Cells[*winner-1].Row].Version) {
				*winner = i + 1
			}
		}
		kept := field.Cells[:0]
		for i, cell := range field.Cells {
			if winner := &winners[first[cell.Row]]; *winner == i+1 {
				kept, *winner = append(kept, cell), 0
			} else if cell.Kind.Summarises() {
				kept = append(kept, cell)
			}
		}
		field.Cells = kept
	}
}

var rowMaps = sync.Pool{New: func() any { return map[Row]uint32{} }}

// firstRows returns, for each row, the first row of the same series and time.
func (f *Frame) firstRows() (first []uint32, repeated bool) {
	first = make([]uint32, len(f.Rows))
	seen := rowMaps.Get().(map[Row]uint32)
	defer rowMaps.Put(seen)
	defer clear(seen)
	for i, row := range f.Rows {
		row.Version = 0
		earlier, ok := seen[row]
		if !ok {
			earlier = uint32(i)
			seen[row] = earlier
		}
		first[i] = earlier
	}
	return first, len(seen) < len(f.Rows)
}

// Sorted returns the distinct rows that have a cell, by series, time and version, and for each
// such row of the frame its position among them.
func (f *Frame) Sorted() (rows []Row, positions []uint32) {
	order := make([]uint32, 0, len(f.Rows))
	for i, used := range f.usedRows() {
		if used {
			order = append(order, uint32(i))
		}
	}
	slices.SortFunc(order, func(i, j uint32) int {
		a, b := &f.Rows[i], &f.Rows[j]
		if order := strings.Compare(string(a.Series), string(b.Series)); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Version, b.Version))
	})
	rows, positions = make([]Row, 0, len(order)), make([]uint32, len(f.Rows))
	for _, i := range order {
		if len(rows) == 0 || rows[len(rows)-1] != f.Rows[i] {
			rows = append(rows, f.Rows[i])
		}
		positions[i] = uint32(len(rows) - 1)
	}
	return rows, positions
}
