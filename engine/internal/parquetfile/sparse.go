package parquetfile

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// usualSpelledBytes are too few to weigh against vectors.
const usualSpelledBytes = 1 << 20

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

// sparseTagBytes estimates the form that sparseTags.finish gives them.
func (g *Group) sparseTagBytes() float64 {
	var spelled, split float64
	for i, c := range g.file.columns {
		if chunk := &g.chunks[i]; c.Role == tagRole && chunk.values > 0 {
			spelled += float64(chunk.values) * (float64(len(c.Name)) + chunk.valueBytes())
			split += tagEntryBytes * float64(g.rows)
		}
	}
	return min(spelled, split)
}

// valueBytes estimates the length of a tag's values, of which it must have some. One that is repeated is stored once.
func (c *chunk) valueBytes() float64 {
	all := float64(max(c.unpacked, 0))
	if len(c.most) == 0 {
		return all
	}
	return max(all/float64(c.values), float64(len(c.least)), float64(len(c.most)))
}

// sparseTags decodes tags with memory only for the values that are there.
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

// finish gives the vectors their tags, in the form that takes less. Each file's writer has held one of the two, but
// a few tags with long values may stand beside many that the group lacks.
func (s *sparseTags) finish(v *points.Vectors, rows int) {
	slices.Sort(s.cells)
	spelled, used := 0, map[*points.Tag]bool{}
	for cells, changed := range s.byRow(rows) {
		for i := 0; changed && i < len(cells); i++ {
			entry := s.entries[uint32(cells[i])]
			spelled, used[entry.tag] = spelled+len(entry.tag.Name)+len(entry.value), true
		}
	}
	if spelled > max(tagEntryBytes*len(used)*rows, usualSpelledBytes) {
		s.split(v, rows, used)
	} else {
		s.spell(v, rows)
	}
	for i := range v.Tags {
		markChanges(v.Changes, 0, -1, v.Tags[i].Of)
	}
}

// byRow yields each row's cells, and whether their entries differ from those of the row before.
func (s *sparseTags) byRow(rows int) iter.Seq2[[]uint64, bool] {
	return func(yield func([]uint64, bool) bool) {
		var last []uint64
		for row, rest := 0, s.cells; row < rows; row++ {
			count := 0
			for count < len(rest) && int(rest[count]>>32) == row {
				count++
			}
			same := row > 0 && slices.EqualFunc(last, rest[:count], func(a, b uint64) bool { return uint32(a) == uint32(b) })
			if last, rest = rest[:count], rest[count:]; !yield(last, !same) {
				return
			}
		}
	}
}

func (s *sparseTags) spell(v *points.Vectors, rows int) {
	whole := v.AddTag("")
	var series []byte
	for cells, changed := range s.byRow(rows) {
		if changed {
			series = series[:0]
			for _, cell := range cells {
				entry := s.entries[uint32(cell)]
				series = entry.tag.AppendSpelling(series, entry.value)
			}
			whole.Values = append(whole.Values, string(series))
		}
		whole.Of = append(whole.Of, int32(len(whole.Values)-1))
	}
}

// split makes a vector for each of the tags that are used.
func (s *sparseTags) split(v *points.Vectors, rows int, used map[*points.Tag]bool) {
	numbers := make([]int32, len(s.entries))
	for i, entry := range s.entries {
		if tag := entry.tag; used[tag] {
			if tag.Of == nil {
				tag.Values, tag.Of = []string{""}, make([]int32, rows)
			}
			numbers[i], tag.Values = int32(len(tag.Values)), append(tag.Values, entry.value)
		}
	}
	for _, cell := range s.cells {
		s.entries[uint32(cell)].tag.Of[cell>>32] = numbers[uint32(cell)]
	}
	for i, entry := range s.entries {
		if numbers[i] == 1 {
			v.Tags = append(v.Tags, *entry.tag)
		}
	}
}
