package parquetfile

import (
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// A row group is encoded whole, and mostly decoded so, so the text in one is bounded. A packed one spells out each row's
// series and each cell's name, and a cell may decode to a column of its own. Its reader so takes room for 32 times its
// bytes, which the least of writers must have.
const (
	groupTextBytes   = 8 << 20
	packedGroupBytes = 2 << 20
	packedCellBytes  = 16
)

const (
	// The least of writers can check and copy a row group of points that decodes to groupDecodedBytes, whichever node made it.
	groupDecodedBytes = 16 << 20
	// A number decodes to decodedCellBytes, with its page. A tag takes tagEntryBytes in each row.
	decodedCellBytes, tagEntryBytes = 20, 4
)

// Portions cuts rows into row groups that are small enough. A row that is too large is one by itself.
func (w *Writer) Portions(v *points.Vectors) iter.Seq[*points.Vectors] {
	return func(yield func(*points.Vectors) bool) {
		for some := range portionsByCells(v) {
			for portion := range w.portionsByText(some) {
				if !yield(portion) {
					return
				}
			}
		}
	}
}

// bareRowBytes returns what a row with no cells decodes to.
func bareRowBytes(tags int) int {
	const timeAndVersion = 2
	return timeAndVersion*decodedCellBytes + tagEntryBytes*tags
}

// portionsByCells cuts rows evenly, so that no portion decodes to much over groupDecodedBytes. Summaries count for nothing,
// since their writers weigh the size of a group against that of the footer.
func portionsByCells(v *points.Vectors) iter.Seq[*points.Vectors] {
	return func(yield func(*points.Vectors) bool) {
		bare := bareRowBytes(len(v.Tags))
		raw := slices.DeleteFunc(slices.Clone(v.Columns), func(c points.Column) bool { return c.Kind.Summarises() })
		total := bare * len(v.Times)
		for _, c := range raw {
			total += decodedCellBytes * len(c.Bits)
		}
		if total <= groupDecodedBytes {
			yield(v)
			return
		}
		rows := slices.Repeat([]int{bare}, len(v.Times))
		for _, c := range raw {
			for cell := range c.Bits {
				rows[c.Row(cell)] += decodedCellBytes
			}
		}
		for portion := range cutByBytes(rows, total/(total/groupDecodedBytes+1)+slices.Max(rows)) {
			if !yield(v.Slice(portion)) {
				return
			}
		}
	}
}

func (w *Writer) portionsByText(v *points.Vectors) iter.Seq[*points.Vectors] {
	return func(yield func(*points.Vectors) bool) {
		limit := groupTextBytes
		if w.packed() {
			limit = packedGroupBytes
		} else if v.TextBytes() <= limit {
			yield(v)
			return
		}
		for portion := range cutByBytes(rowBytes(v, w.packed()), limit) {
			if !yield(v.Slice(portion)) {
				return
			}
		}
	}
}

// cutByBytes yields the longest runs of rows that stay within a limit, or have one row.
func cutByBytes(rows []int, limit int) iter.Seq[points.Run] {
	return func(yield func(points.Run) bool) {
		from, held := 0, 0
		for row, bytes := range rows {
			if held += bytes; held > limit && row > from {
				if !yield(points.Run{From: uint32(from), To: uint32(row)}) {
					return
				}
				from, held = row, bytes
			}
		}
		yield(points.Run{From: uint32(from), To: uint32(len(rows))})
	}
}

// Divided is Portions for a writer that need not keep the number of rows. It makes several of a packed row that is
// too large, each with some of its fields.
func (w *Writer) Divided(v *points.Vectors) iter.Seq[*points.Vectors] {
	return func(yield func(*points.Vectors) bool) {
		for portion := range w.Portions(v) {
			columns, held := portion.Columns, 0
			for i := 0; i < len(columns) && len(portion.Times) == 1 && w.packed(); i++ {
				if held > packedGroupBytes && columns[i].Field != columns[i-1].Field {
					if !yield(&points.Vectors{Times: portion.Times, Versions: portion.Versions, Tags: portion.Tags, Columns: columns[:i]}) {
						return
					}
					portion.Columns, columns, held, i = columns[i:], columns[i:], 0, 0
				}
				held += packedCellBytes + len(columns[i].Field)
			}
			if !yield(portion) {
				return
			}
		}
	}
}

func (w *Writer) packed() bool { return slices.Contains(w.columns, cellsColumn) }

// rowBytes returns about what each row adds to a row group's text.
func rowBytes(v *points.Vectors, packed bool) []int {
	bytes := make([]int, len(v.Times))
	for _, tag := range v.Tags {
		for row, entry := range tag.Of {
			switch value := tag.Values[entry]; {
			case packed && value != "":
				bytes[row] += len(tag.Name) + len(value)
			case row == 0 || entry != tag.Of[row-1]:
				bytes[row] += len(value)
			}
		}
	}
	for _, c := range v.Columns {
		for i, text := range c.Texts {
			bytes[c.Row(i)] += len(text)
		}
		for i := 0; i < len(c.Bits) && packed; i++ {
			bytes[c.Row(i)] += packedCellBytes + len(c.Field)
		}
	}
	return bytes
}
