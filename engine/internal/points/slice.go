package points

import (
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// Stretches joins the neighbouring parts of a piece whose stripes go to the same file.
func (s *Sorted) Stretches(fileOf func(model.Stripes) int) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		for rest := s.Parts; len(rest) > 0; {
			first := rest[0]
			stretch := first
			for ; len(rest) > 0 && rest[0].Piece == first.Piece && fileOf(rest[0].Stripes) == fileOf(first.Stripes); rest = rest[1:] {
				stretch.To, stretch.Stripes = rest[0].To, stretch.Stripes|rest[0].Stripes
			}
			if !yield(stretch) {
				return
			}
		}
	}
}

// Slice returns some rows, with only the tags and columns that they have. It shares their memory.
func (v *Vectors) Slice(r Run) *Vectors {
	part := &Vectors{Times: v.Times[r.From:r.To]}
	if len(v.Versions) > 0 {
		part.Versions = v.Versions[r.From:r.To]
	}
	for _, tag := range v.Tags {
		tag.Of = tag.Of[r.From:r.To]
		if v.Whole() || slices.ContainsFunc(tag.Of, func(entry int32) bool { return tag.Values[entry] != "" }) {
			part.Tags = append(part.Tags, tag.trimmed())
		}
	}
	for _, c := range v.Columns {
		from, to := int(r.From), int(r.To)
		if len(c.Rows) > 0 {
			from, _ = slices.BinarySearch(c.Rows, r.From)
			to, _ = slices.BinarySearch(c.Rows, r.To)
			c.Rows = slices.Clone(c.Rows[from:to])
			for i := range c.Rows {
				c.Rows[i] -= r.From
			}
		}
		if c.Bits = c.Bits[from:to]; c.Kind.HasText() {
			c.Texts = c.Texts[from:to]
		}
		if from < to {
			part.Columns = append(part.Columns, c)
		}
	}
	return part
}

// trimmed leaves out the values that no row has, where they would cost more than the rows: each entry of
// a dictionary takes a little time to encode, and each whole series much.
func (t Tag) trimmed() Tag {
	if t.Name != "" && len(t.Values) <= 16*len(t.Of) {
		return t
	}
	trimmed, numbers := Tag{Name: t.Name, Of: make([]int32, len(t.Of))}, map[int32]int32{}
	for row, entry := range t.Of {
		number, known := numbers[entry]
		if !known {
			number, numbers[entry] = int32(len(trimmed.Values)), int32(len(trimmed.Values))
			trimmed.Values = append(trimmed.Values, t.Values[entry])
		}
		trimmed.Of[row] = number
	}
	return trimmed
}
