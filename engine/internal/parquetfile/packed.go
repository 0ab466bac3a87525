package parquetfile

import (
	"encoding/binary"
	"maps"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// A write or a window may have more tags and fields than a file can have columns, and must land all the same. So
// such a file is packed: one column holds each row's series, and another all of its cells.
const (
	// maxSlots bounds rows times columns, which is what encoding costs however few are filled, unless
	// one slot in sparseSlots is.
	maxSlots    = 1 << 27
	sparseSlots = 16
	// maxFooterBytes bounds the footers that one job holds. Each has its columns' names twice, and again
	// for each row group, of which one has about groupCells.
	maxFooterBytes = 128 << 20
	groupCells     = 1 << 18
	// Names of up to usualNameBytes in all never make a file packed. Over mostNameBytes they always do, since the least
	// of writers could not open it.
	usualNameBytes, mostNameBytes = 1 << 20, 4 << 20

	seriesRole = "series"
	// A value of cellsRole is, for each cell: its field's name as counted bytes, its kind, and then
	// its text as counted bytes or its number as a varint.
	cellsRole = "cells"
)

var seriesColumn, cellsColumn = column{"_series", seriesRole}, column{"_cells", cellsRole}

// Fit returns the schema for so many rows and cells: packed if it is too wide or too sparse, its names are
// too long, or it includes a packed file. The first release cannot read a packed file.
func (s Schema) Fit(rows, cells uint64) Schema {
	if s.fitsUnpacked(rows, cells) {
		return s
	}
	packed := maps.Clone(s)
	packed.pack()
	return packed
}

func (s Schema) fitsUnpacked(rows, cells uint64) bool {
	if s.TooWide() || rows*uint64(len(s)) > max(maxSlots, sparseSlots*cells) {
		return false
	}
	names := s.nameBytes()
	return names <= usualNameBytes || names <= mostNameBytes && names*(3+cells/groupCells) <= maxFooterBytes
}

func (s Schema) pack() {
	maps.DeleteFunc(s, func(c column, _ bool) bool { return c.Role != timeRole && c.Role != versionRole })
	s[seriesColumn], s[cellsColumn] = true, true
}

func (s Schema) nameBytes() (bytes uint64) {
	for c := range s {
		bytes += uint64(len(c.Name))
	}
	return bytes
}

// Packed reports whether a file of this schema is.
func (s Schema) Packed() bool { return s[cellsColumn] }

// TooWide reports whether the schema must be packed, whatever is added to it.
func (s Schema) TooWide() bool { return s.Packed() || len(s) > maxColumns }

// Grow lets add change the schema, and packs it once no file could have its columns. So it stays small,
// however many names it is shown.
func (s Schema) Grow(add func()) {
	before := len(s)
	if add(); len(s) > before && !s.fitsUnpacked(0, 0) {
		s.pack()
	}
}

// MostAtOnce returns how many files of this schema one job has the memory to write.
func (s Schema) MostAtOnce() int {
	const columnBytes = 1 << 10
	return int(max(1, maxFooterBytes/(3*s.nameBytes()+columnBytes*uint64(len(s)))))
}

// packCells returns each row's value of cellsRole.
func packCells(vectors *points.Vectors) []string {
	rows := make([][]byte, len(vectors.Times))
	for _, c := range vectors.Columns {
		for i, bits := range c.Bits {
			row := &rows[c.Row(i)]
			if *row = append(appendCounted(*row, c.Field), byte(c.Kind)); c.Kind.HasText() {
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
		if kind.HasText() {
			text, data = cutCounted(rest[1:])
		} else {
			bits, data = cutNumber(rest[1:])
		}
		if !u.only.picks(string(name)) {
			continue
		}
		i, known := u.columns[string(label)]
		if !known {
			_ = fieldRoles[kind]
			i, u.columns[string(label)] = len(u.vectors.Columns), len(u.vectors.Columns)
			u.vectors.AddColumn(string(name), kind)
		}
		if c := &u.vectors.Columns[i]; kind.HasText() && u.only.spells(c.Field, kind) {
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
