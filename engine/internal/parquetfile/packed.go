package parquetfile

import (
	"encoding/binary"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Each write is limited in its tags and fields, but a window holds any number of writes, and a few
// with fresh names give it more columns than a file can have. Its rollup could then never land. So
// such a file is packed: one column holds each row's series, and another all of its cells.
const (
	// maxSlots bounds rows times columns, which is what encoding costs however few are filled, unless
	// one slot in sparseSlots is.
	maxSlots    = 1 << 27
	sparseSlots = 16

	seriesRole = "series"
	// A value of cellsRole is, for each cell: its field's name as counted bytes, its kind, and then
	// its text as counted bytes or its number as a varint.
	cellsRole = "cells"
)

var seriesColumn, cellsColumn = column{"_series", seriesRole}, column{"_cells", cellsRole}

// Fit returns the schema for so many rows and cells: packed if it is too wide or too sparse, or
// includes a packed file. The first release cannot read a packed file.
func (s Schema) Fit(rows, cells uint64) Schema {
	if len(s) <= maxColumns && rows*uint64(len(s)) <= max(maxSlots, sparseSlots*cells) && !s[cellsColumn] {
		return s
	}
	packed := Schema{seriesColumn: true, cellsColumn: true}
	for c := range s {
		if c.Role == timeRole || c.Role == versionRole {
			packed[c] = true
		}
	}
	return packed
}

// packCells returns each row's value of cellsRole.
func packCells(vectors *points.Vectors) []string {
	rows := make([][]byte, len(vectors.Times))
	for _, c := range vectors.Columns {
		for i, bits := range c.Bits {
			row := &rows[c.Row(i)]
			if *row = append(appendCounted(*row, c.Field), byte(c.Kind)); c.Kind == points.Text {
				*row = appendCounted(*row, c.Texts[i])
			} else {
				*row = binary.AppendUvarint(*row, bits)
			}
		}
	}
	texts := make([]string, len(rows))
	for i, row := range rows {
		texts[i] = string(row)
	}
	return texts
}

// unpacker adds packed cells to vectors.
type unpacker struct {
	vectors *points.Vectors
	only    Projection
	// columns holds, by a cell's name and kind as they are packed, its column's position in the vectors.
	columns map[string]int
}

// unpack panics on damage.
func (u *unpacker) unpack(row uint32, data []byte) {
	for len(data) > 0 {
		name, rest := cutCounted(data)
		label, kind := data[:len(data)-len(rest)+1], points.Kind(rest[0])
		var text []byte
		var bits uint64
		if kind == points.Text {
			text, data = cutCounted(rest[1:])
		} else {
			bits, data = cutNumber(rest[1:])
		}
		if u.only.Field != "" && u.only.Field != string(name) {
			continue
		}
		i, known := u.columns[string(label)]
		if !known {
			_ = fieldRoles[kind]
			i, u.columns[string(label)] = len(u.vectors.Columns), len(u.vectors.Columns)
			u.vectors.AddColumn(string(name), kind)
		}
		if c := &u.vectors.Columns[i]; kind == points.Text && !u.only.NoTexts {
			c.AddText(row, string(text))
		} else {
			c.Add(row, bits)
		}
	}
}

func appendCounted(data []byte, text string) []byte {
	return append(binary.AppendUvarint(data, uint64(len(text))), text...)
}

func cutCounted(data []byte) (text, rest []byte) {
	length, data := cutNumber(data)
	return data[:length], data[length:]
}

func cutNumber(data []byte) (number uint64, rest []byte) {
	number, width := binary.Uvarint(data)
	if width <= 0 {
		panic("a packed number is malformed")
	}
	return number, data[width:]
}
