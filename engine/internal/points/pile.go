package points

import (
	"slices"
	"strings"
)

// Pile gathers the rows of one table in order of arrival, from line protocol or from files, until they
// are sorted. Its memory follows the points that it holds, and not the width of the table. The zero
// value is empty.
type Pile struct {
	// A column that has no Rows may end before the last row.
	Vectors
	// Versioned makes the rows keep their versions. Without, the last to arrive is the newest.
	Versioned bool
	// Expected is about how many rows it will hold, if that is known. It spares growing each vector by steps.
	Expected int

	// indexes has one for each tag.
	indexes []index
	columns map[columnName]int
	// tagCells counts the tags that rows came with, and textBytes what strings take.
	tagCells, textBytes int
}

type columnName struct {
	field string
	kind  Kind
}

// Run is a range of rows, which excludes To.
type Run struct{ From, To uint32 }

// All returns the run of every row.
func (v *Vectors) All() []Run { return []Run{{0, uint32(len(v.Times))}} }

// Size estimates the memory, in bytes, that it takes to hold and to sort the rows.
func (p *Pile) Size() int {
	const sortBytes, columnBytes = 24, 256
	size := (sortBytes+8+4*len(p.Tags))*len(p.Times) + 8*len(p.Versions) + p.textBytes
	for i := range p.Columns {
		size += columnBytes + len(p.Columns[i].Field) + 8*len(p.Columns[i].Bits) + 4*len(p.Columns[i].Rows)
	}
	return size
}

// OnlySummaries reports whether it holds no cell that another could overwrite.
func (p *Pile) OnlySummaries() bool {
	return !slices.ContainsFunc(p.Columns, func(c Column) bool { return !c.Kind.Summarises() })
}

// OneSeries reports whether all rows are of the same.
func (p *Pile) OneSeries() bool {
	return !slices.ContainsFunc(p.Tags, func(t Tag) bool { return slices.Min(t.Of) != slices.Max(t.Of) })
}

// Join returns a pile of the rows of others, which stay as they are.
func Join(piles []*Pile) *Pile {
	all := new(Pile)
	for _, p := range piles {
		all.Expected += len(p.Times)
	}
	for _, p := range piles {
		all.Add(&p.Vectors, p.All(), 0)
	}
	return all
}

// Add appends some rows, which must be in order. Those that carry no version are given one.
func (p *Pile) Add(v *Vectors, runs []Run, version uint64) {
	if rowsIn(runs) == 0 {
		return
	}
	first := uint32(len(p.Times))
	if p.Times = grow(p.Times, p.room(0)); p.Versioned {
		p.Versions = grow(p.Versions, p.room(0))
	}
	p.addTags(v, runs)
	switch rows := len(p.Times) + rowsIn(runs); {
	case !p.Versioned:
	case len(v.Versions) > 0:
		p.Versions = appendRuns(p.Versions, v.Versions, runs)
	default:
		for p.Versions = grow(p.Versions, rowsIn(runs)); len(p.Versions) < rows; {
			p.Versions = append(p.Versions, version)
		}
	}
	within := hullOf(runs)
	var places []uint32 // of each of those rows in the pile, plus one
	for i := range v.Columns {
		c := &v.Columns[i]
		if len(c.Bits) == len(v.Times) && !c.Kind.HasText() {
			p.column(c.Field, c.Kind).addRuns(first, c.Bits, runs)
			continue
		}
		if places == nil {
			places = placesOf(runs, first, within)
		}
		p.addCells(c, within, places, rowsIn(runs) < len(v.Times))
	}
	p.Times = appendRuns(p.Times, v.Times, runs)
}

// room is the capacity for a new tag or column, after so many others. Only a few of the first rows' are
// taken to be of all rows, which bounds what a wrong guess costs.
func (p *Pile) room(others int) int {
	const usual = 16
	if len(p.Times) > 0 || others >= usual {
		return 0
	}
	return p.Expected
}

// AppendRun makes one of two runs that adjoin.
func AppendRun(runs []Run, r Run) []Run {
	if last := len(runs) - 1; last >= 0 && runs[last].To == r.From {
		runs[last].To = r.To
		return runs
	}
	return append(runs, r)
}

func rowsIn(runs []Run) (rows int) {
	for _, r := range runs {
		rows += int(r.To - r.From)
	}
	return rows
}

func appendRuns[T any](to, from []T, runs []Run) []T {
	to = grow(to, rowsIn(runs))
	for _, r := range runs {
		to = append(to, from[r.From:r.To]...)
	}
	return to
}

// grow makes room by doubling. Append grows a long slice by a quarter, and so copies it four times over.
func grow[T any](s []T, more int) []T {
	if cap(s)-len(s) >= more {
		return s
	}
	return append(make([]T, 0, max(len(s)+more, 2*len(s))), s...)
}

func hullOf(runs []Run) Run {
	hull := runs[0]
	for _, r := range runs {
		hull = Run{min(hull.From, r.From), max(hull.To, r.To)}
	}
	return hull
}

func placesOf(runs []Run, first uint32, within Run) []uint32 {
	places := make([]uint32, within.To-within.From)
	for _, r := range runs {
		for row := r.From; row < r.To; row++ {
			first++
			places[row-within.From] = first
		}
	}
	return places
}

// column returns a pointer that is valid until the next call.
func (p *Pile) column(field string, kind Kind) *Column {
	return &p.Columns[p.columnNumber(field, kind)]
}

func (p *Pile) columnNumber(field string, kind Kind) int {
	i, known := p.columns[columnName{field, kind}]
	if !known {
		if p.columns == nil {
			p.columns = map[columnName]int{}
		}
		i, p.columns[columnName{field, kind}] = len(p.Columns), len(p.Columns)
		p.AddColumn(field, kind).Bits = make([]uint64, 0, p.room(i))
	}
	return i
}

// addCells copies the texts of a part of some rows, each of which would otherwise keep its whole page.
func (p *Pile) addCells(from *Column, within Run, places []uint32, part bool) {
	var to *Column
	for i, end := from.CellAt(within.From), from.CellAt(within.To); i < end; i++ {
		place := places[from.Row(i)-within.From]
		if place == 0 {
			continue
		}
		if to == nil {
			to = p.column(from.Field, from.Kind)
		}
		if to.push(place-1, from.Bits[i]); from.Kind.HasText() && part {
			p.pushText(to, strings.Clone(from.Texts[i]))
		} else if from.Kind.HasText() {
			p.pushText(to, from.Texts[i])
		}
	}
}

// stringBytes is what a string takes besides its text.
const stringBytes = 16

func (p *Pile) pushText(c *Column, text string) {
	c.Texts, p.textBytes = append(c.Texts, text), p.textBytes+stringBytes+len(text)
}

// push is Add, but lists no rows for as long as none was left out.
func (c *Column) push(row uint32, bits uint64) {
	if len(c.Rows) > 0 || int(row) != len(c.Bits) {
		c.listRows()
		c.Rows = append(grow(c.Rows, 1), row)
	}
	if len(c.Bits) == cap(c.Bits) {
		c.Bits = grow(c.Bits, 1)
	}
	c.Bits = append(c.Bits, bits)
}

func (c *Column) listRows() {
	for row := len(c.Rows); row < len(c.Bits); row++ {
		c.Rows = append(c.Rows, uint32(row))
	}
}

// addRuns gives a cell to each row from the first on.
func (c *Column) addRuns(first uint32, bits []uint64, runs []Run) {
	if len(c.Rows) > 0 || int(first) != len(c.Bits) {
		c.listRows()
		for i := range uint32(rowsIn(runs)) {
			c.Rows = append(c.Rows, first+i)
		}
	}
	c.Bits = appendRuns(c.Bits, bits, runs)
}
