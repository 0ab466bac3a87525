package parquetfile

import (
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// GroupSize is what the footer says of a row group.
type GroupSize struct {
	Span model.Span
	// Points counts the values of its fields.
	Rows, Points int
	// Bytes are the stored ones that a read of all columns needs.
	Bytes int64
}

// GroupSizes returns that of each.
func (r *Reader) GroupSizes() []GroupSize {
	sizes := make([]GroupSize, len(r.groups))
	for number, group := range r.groups {
		sizes[number] = GroupSize{Span: group.span, Rows: group.rows}
		for i, c := range r.columns {
			sizes[number].Bytes += group.chunks[i].bytes.end - group.chunks[i].bytes.start
			if c.holdsCells() {
				sizes[number].Points += group.chunks[i].values
			}
		}
	}
	return sizes
}

// Tags returns the names of the schema's tags, in order.
func (s Schema) Tags() (names []string) {
	for _, c := range s.sorted() {
		if c.Role == tagRole {
			names = append(names, c.Name)
		}
	}
	return names
}

// OnlyNumbers reports whether the schema is of raw points with no strings, and is not packed.
func (s Schema) OnlyNumbers() bool {
	for c := range s {
		if c.kind() == points.Text {
			return false
		}
	}
	return !s.Packed() && !s.Summarises()
}

// MostRows returns how many rows of some tags and so many numbers a row group takes before Portions cuts it.
func MostRows(tags int, cells float64) int {
	return int(groupDecodedBytes / (float64(bareRowBytes(tags)) + decodedCellBytes*cells))
}
