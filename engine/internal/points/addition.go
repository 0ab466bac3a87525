package points

import (
	"cmp"
	"math"
	"slices"
)

// A window that took late points has several summaries of one series and field. A sort makes one of them.

// summaryColumns holds those of one field, by kind.
type summaryColumns [Kinds]*Column

// addUpTwins leaves one summary of each field among twins, in the newest row that had one. They are added from the oldest
// on, so the result does not depend on the order in which files were read.
func (s *sorter) addUpTwins(c *contest) {
	fields := map[string]*summaryColumns{}
	for i := range s.from.Columns {
		if column := &s.from.Columns[i]; column.Kind == Count {
			fields[column.Field] = new(summaryColumns)
		}
	}
	for i := range s.from.Columns {
		if column := &s.from.Columns[i]; fields[column.Field] != nil {
			fields[column.Field][column.Kind] = column
		}
	}
	var fresh []Column
	for field, columns := range fields {
		if columns.addUp() {
			fresh = append(fresh, columns.replace(field, columns.twins(c))...)
		}
	}
	s.from.Columns = append(s.from.Columns, fresh...)
}

// addUp reports whether sumOf knows each of the kinds.
func (columns *summaryColumns) addUp() bool {
	return !slices.ContainsFunc(columns[:], func(c *Column) bool { return c != nil && (c.Kind < Count || c.Kind > Squares) })
}

// twins returns the rows, oldest first, of each series and time that has several summaries.
func (columns *summaryColumns) twins(c *contest) (sets [][]uint32) {
	var rows []uint32
	for cell := range columns[Count].Bits {
		if row := columns[Count].Row(cell); c.group[row] > 0 {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b uint32) int { return cmp.Compare(c.ages[a], c.ages[b]) })
	for from, to := 0, 0; from < len(rows); from = to {
		for to < len(rows) && c.group[rows[to]] == c.group[rows[from]] {
			to++
		}
		if to-from > 1 {
			sets = append(sets, rows[from:to])
		}
	}
	return sets
}

// replace puts the sum of each set in the place of its cells. It returns the columns of kinds that the field did not have.
func (columns *summaryColumns) replace(field string, sets [][]uint32) (fresh []Column) {
	if len(sets) == 0 {
		return nil
	}
	var cells [Kinds][]rowCell
	for _, rows := range sets {
		columns.sumOf(rows, func(kind Kind, bits uint64) { cells[kind] = append(cells[kind], rowCell{rows[len(rows)-1], bits}) })
	}
	replaced := slices.Concat(sets...)
	slices.Sort(replaced)
	for kind, column := range columns {
		if column != nil {
			column.set(append(cells[kind], column.cellsOutside(replaced)...))
		} else if len(cells[kind]) > 0 {
			fresh = append(fresh, Column{Field: field, Kind: Kind(kind)})
			fresh[len(fresh)-1].set(cells[kind])
		}
	}
	return fresh
}

// sumOf yields the cells of the summary that some rows come to.
func (columns *summaryColumns) sumOf(rows []uint32, yield func(Kind, uint64)) {
	var total Summary
	var scatter Scatter
	for _, row := range rows {
		var own Summary
		for kind := Count; kind < FirstOffset; kind++ {
			if bits, found := columns[kind].bitsIn(row); found {
				total.Add(kind, bits)
				own.Add(kind, bits)
			}
		}
		if squares, found := columns[Squares].bitsIn(row); found {
			scatter.Merge(own.Scatter(math.Float64frombits(squares)))
		}
	}
	total.Parts(yield)
	if scatter.Count > 0 && scatter.Covers(&total) && !math.IsNaN(scatter.Squares) {
		yield(Squares, math.Float64bits(scatter.Squares))
	}
	columns.endOf(rows, FirstOffset, yield)
	columns.endOf(rows, LastOffset, yield)
}

// endOf yields the first or last point of some rows, unless one of them has not recorded its own.
func (columns *summaryColumns) endOf(rows []uint32, offset Kind, yield func(Kind, uint64)) {
	var best rowCell
	for i, row := range rows {
		at, found := columns[offset].bitsIn(row)
		if !found {
			return
		}
		if i == 0 || offset == FirstOffset && at < best.bits || offset == LastOffset && at > best.bits {
			best = rowCell{row, at}
		}
	}
	for kind := offset; kind <= offset.Storing(Boolean); kind++ {
		if bits, found := columns[kind].bitsIn(best.row); found {
			yield(kind, bits)
		}
	}
}

type rowCell struct {
	row  uint32
	bits uint64
}

// bitsIn finds nothing in a nil column.
func (c *Column) bitsIn(row uint32) (bits uint64, found bool) {
	if c == nil {
		return 0, false
	}
	if cell, found := c.CellIn(row); found {
		return c.Bits[cell], true
	}
	return 0, false
}

// cellsOutside returns those that are in none of some rows, which are in order.
func (c *Column) cellsOutside(rows []uint32) (cells []rowCell) {
	for cell, bits := range c.Bits {
		if _, found := slices.BinarySearch(rows, c.Row(cell)); !found {
			cells = append(cells, rowCell{c.Row(cell), bits})
		}
	}
	return cells
}

func (c *Column) set(cells []rowCell) {
	slices.SortFunc(cells, func(a, b rowCell) int { return cmp.Compare(a.row, b.row) })
	c.Rows, c.Bits = nil, nil
	for _, cell := range cells {
		c.Add(cell.row, cell.bits)
	}
}
