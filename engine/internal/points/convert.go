package points

import (
	"math"
	"slices"
)

// Vectors returns the frame's points by series, time and version. The frame must hold each point once.
func (f *Frame) Vectors() *Vectors {
	rows, positions := f.Sorted()
	v := new(Vectors)
	for _, row := range rows {
		v.AddRow(row.Series, row.Time)
		v.Versions = append(v.Versions, row.Version)
	}
	var order []uint64 // a cell's row in the vectors, and below that its place in the field
	for name, field := range f.Fields {
		order = order[:0]
		for i, cell := range field.Cells {
			order = append(order, uint64(positions[cell.Row])<<32|uint64(i))
		}
		slices.Sort(order)
		var columns [Kinds]int // by kind: its position in the vectors plus one
		for _, place := range order {
			row, cell := uint32(place>>32), field.Cells[uint32(place)]
			if columns[cell.Kind] == 0 {
				v.AddColumn(name, cell.Kind)
				columns[cell.Kind] = len(v.Columns)
			}
			if c := &v.Columns[columns[cell.Kind]-1]; cell.Kind == Text {
				c.AddText(row, field.Texts[cell.Bits])
			} else {
				c.Add(row, cell.Bits)
			}
		}
	}
	return v
}

// AddVectors appends the rows that keep picks. Those that carry no version are given one.
func (f *Frame) AddVectors(v *Vectors, version uint64, keep func(Row) bool) {
	const dropped = math.MaxUint32
	places := make([]uint32, len(v.Times))
	row := Row{Version: version}
	var spelling []byte
	for i := range v.Times {
		if i == 0 || slices.ContainsFunc(v.Tags, func(t Tag) bool { return t.Of[i] != t.Of[i-1] }) {
			spelling = v.AppendSeries(spelling[:0], uint32(i))
			row.Series = Series(spelling)
		}
		if row.Time = v.Times[i]; len(v.Versions) > 0 {
			row.Version = v.Versions[i]
		}
		if places[i] = dropped; keep(row) {
			places[i] = f.AddRow(row)
		}
	}
	for _, c := range v.Columns {
		field := f.Field(c.Field)
		for i, bits := range c.Bits {
			switch place := places[c.Row(i)]; {
			case place == dropped:
			case c.Kind == Text:
				field.AddText(place, c.Texts[i])
			default:
				field.Add(place, c.Kind, bits)
			}
		}
	}
}
