package parquetfile

import (
	"bytes"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// hasSparseTags reports whether a vector for each tag would be mostly empty. It takes four bytes for every row.
func (g *Group) hasSparseTags() bool {
	const few, sparse = 16, 8
	tags, values := 0, 0
	for i, c := range g.file.columns {
		if c.Role == tagRole {
			tags, values = tags+1, values+g.chunks[i].values
		}
	}
	return tags > few && tags*g.rows > sparse*values
}

// sparseTags decodes tags into whole Series, with memory only for the values that are there.
type sparseTags struct {
	// entries are those of all of the dictionaries, in order of their tags' names.
	entries []tagEntry
	// cells each hold a row in the upper half, and a position among the entries in the lower.
	cells   []uint64
	indexes []int32
	unused  points.Bitmap
}

type tagEntry struct {
	tag   *points.Tag
	value string
}

func (s *sparseTags) into(name string) pageSink {
	tag, first := &points.Tag{Name: name}, len(s.entries)
	return func(firstRow int, p *page) {
		if p.rows == 0 {
			for _, value := range p.appendTexts(nil) {
				s.entries = append(s.entries, tagEntry{tag, value})
			}
		}
		if p.present == 0 {
			return
		}
		s.indexes, s.unused = points.Resize(s.indexes, p.present), s.unused.Reset(p.present)
		p.readIndexes(s.indexes, len(s.entries)-first, s.unused, 0)
		row := -1
		for _, index := range s.indexes {
			row += 1 + bytes.IndexByte(p.levels[row+1:], 1)
			s.cells = append(s.cells, uint64(firstRow+row)<<32|uint64(first+int(index)))
		}
	}
}

// spell gives the vectors their one tag.
func (s *sparseTags) spell(v *points.Vectors, rows int) {
	slices.Sort(s.cells)
	whole, cells := v.AddTag(""), s.cells
	var series []byte
	for row := range rows {
		for series = series[:0]; len(cells) > 0 && int(cells[0]>>32) == row; cells = cells[1:] {
			entry := s.entries[uint32(cells[0])]
			series = entry.tag.AppendSpelling(series, entry.value)
		}
		whole.Add(string(series))
	}
	markChanges(v.Changes, 0, -1, whole.Of)
}
