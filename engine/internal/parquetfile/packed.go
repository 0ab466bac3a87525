package parquetfile

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/parquet-go/parquet-go"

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

func packCells(values []parquet.Value, frame *points.Frame, positions []uint32) {
	rows := make([][]byte, len(values))
	for _, name := range slices.Sorted(maps.Keys(frame.Fields)) {
		field := frame.Fields[name]
		for _, cell := range field.Cells {
			row := &rows[positions[cell.Row]]
			if *row = append(appendCounted(*row, name), byte(cell.Kind)); cell.Kind == points.Text {
				*row = appendCounted(*row, field.Texts[cell.Bits])
			} else {
				*row = binary.AppendUvarint(*row, cell.Bits)
			}
		}
	}
	for i, row := range rows {
		values[i] = parquet.ByteArrayValue(row)
	}
}

// unpackCells adds a row's cells of one field, or with no name of all. It panics on damage.
func unpackCells(data []byte, only string, frame *points.Frame, row uint32) {
	for len(data) > 0 {
		name, rest := cutCounted(data)
		kind, wanted := points.Kind(rest[0]), only == "" || only == string(name)
		if kind == points.Text {
			var text []byte
			if text, data = cutCounted(rest[1:]); wanted {
				frame.Field(string(name)).AddText(row, string(text))
			}
			continue
		}
		var bits uint64
		if bits, data = cutNumber(rest[1:]); wanted {
			frame.Field(string(name)).Add(row, kind, bits)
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
