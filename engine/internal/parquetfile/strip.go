package parquetfile

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Shelf keeps, between reads, what they have fetched and decoded of one file. It may drop anything at any time.
type Shelf interface {
	// Strip returns the one that begins at an offset, or nil.
	Strip(offset int64) *Strip
	// Keep offers a strip.
	Keep(*Strip)
	// IsRoomy reports whether it can keep what nobody has asked for, and drop nothing for that.
	IsRoomy() bool
	// GrowStrip asks for the memory of a decoded page, and GrowFooter for that of a directory.
	GrowStrip(s *Strip, bytes int64) bool
	GrowFooter(bytes int64) bool
}

// Strip is a column's chunk, which has been checked against the checksum table, with the pages of it that reads of a few series
// have decoded. It is safe for concurrent use.
type Strip struct {
	extent
	// inTail is set if its bytes are those that came with the footer.
	inTail bool
	// pages is set by the first such read, and damage is why that failed.
	once   sync.Once
	pages  []stripPage
	damage error
}

// stripPage is a page of values. A dictionary lies before the first.
type stripPage struct {
	offset int64
	rows   points.Run
	kept   atomic.Pointer[decodedPage]
}

// stripOf copies a chunk out of what was fetched with it, unless that is the tail, which is kept anyway.
func (r *Reader) stripOf(chunk byteRange, fetched extent) *Strip {
	s := &Strip{extent: extent{chunk.start, fetched.data[chunk.start-fetched.offset : chunk.end-fetched.offset]}, inTail: chunk.start >= r.object.tail.offset}
	if !s.inTail {
		s.data = slices.Clone(s.data)
	}
	return s
}

// Place returns where it begins in its file, and the memory of its stored bytes. That is none if it shares those of the file's Reader.
func (s *Strip) Place() (offset, bytes int64, inTail bool) {
	if s.inTail {
		return s.offset, 0, true
	}
	return s.offset, int64(cap(s.data)), false
}

// DropPages lets go of the decoded ones. It must follow a call of GrowStrip.
func (s *Strip) DropPages() {
	for i := range s.pages {
		s.pages[i].kept.Store(nil)
	}
}

// findPages notes where each page of a wanted column lies, unless that has been done.
func (g *Group) findPages(s *Strip, position int) error {
	s.once.Do(func() {
		p, next := pages.Get().(*page), s.offset
		defer pages.Put(p)
		s.damage = g.decodeChunk(p, position, s.extent, func(firstRow int, p *page) {
			if p.rows > 0 {
				s.pages = append(s.pages, stripPage{offset: next, rows: points.Run{From: uint32(firstRow), To: uint32(firstRow + p.rows)}})
			}
			next = s.end() - int64(len(p.rest))
		})
	})
	return s.damage
}

// pagesOf returns those that hold some rows.
func (s *Strip) pagesOf(rows points.Run) []stripPage {
	from := sort.Search(len(s.pages), func(i int) bool { return s.pages[i].rows.To > rows.From })
	to := from + 1
	for s.pages[to-1].rows.To < rows.To {
		to++
	}
	return s.pages[from:to]
}

var scratchVectors = sync.Pool{New: func() any { return new(points.Vectors) }}

// decodedPage returns a page of a column, and keeps it if there is room. It panics on damage.
func (g *Group) decodedPage(s *Strip, position int, stored *stripPage) *decodedPage {
	if kept := stored.kept.Load(); kept != nil {
		return kept
	}
	p, v := pages.Get().(*page), scratchVectors.Get().(*points.Vectors)
	defer pages.Put(p)
	defer scratchVectors.Put(v)
	v.Reset()
	c := g.file.columns[position]
	take := g.into(v, c)
	p.optional, p.checksummed, p.storage = c.optional(), true, g.chunks[position].storage // Finding the pages has checked them.
	if s.pages[0].offset > s.offset {
		p.rest = s.data
		p.next()
		take(0, p)
	}
	p.rest = s.data[stored.offset-s.offset:]
	p.next()
	take(0, p)
	p.rest, p.stored = nil, nil

	decoded := copyOfPage(v, c)
	// What a page of strings decodes to depends on the projection.
	// It is stored before it is counted, so that DropPages cannot miss one that is.
	if !c.holdsTexts() && stored.kept.CompareAndSwap(nil, decoded) && !g.file.shelf.GrowStrip(s, decoded.size()) {
		stored.kept.Store(nil)
	}
	return decoded
}

// decodedPage has the cells of one page. It never changes.
type decodedPage struct {
	// Rows are counted from the page's first, and Bits is empty if lines stand for it.
	points.Column
	cells int
	lines []line
}

// line stands for numbers that rise evenly, from one cell up to the next line. A rollup's times and counts are mostly a few
// of those, so a field's day takes a third of the memory.
type line struct {
	from        int
	first, step uint64
}

// copyOfPage takes vectors that hold one page of a column.
func copyOfPage(v *points.Vectors, c column) *decodedPage {
	d := new(decodedPage)
	var numbers []uint64
	switch c.Role {
	case timeRole:
		numbers = cast[uint64](v.Times)
	case versionRole:
		numbers = v.Versions
	default:
		numbers, d.Rows, d.Texts = v.Columns[0].Bits, slices.Clone(v.Columns[0].Rows), slices.Clone(v.Columns[0].Texts)
		clear(v.Columns[0].Texts)
	}
	if d.cells, d.lines = len(numbers), linesOf(numbers); d.lines == nil {
		d.Bits = slices.Clone(numbers)
	}
	return d
}

// linesOf returns nil unless they would be far smaller than the numbers.
func linesOf(numbers []uint64) (lines []line) {
	const leastMeanLength, slack = 8, 4
	for from, to := 0, 0; from < len(numbers); from = to {
		if len(lines) > slack+from/leastMeanLength {
			return nil
		}
		l := line{from: from, first: numbers[from]}
		if to = from + 1; to < len(numbers) {
			l.step = numbers[to] - l.first
		}
		for to < len(numbers) && numbers[to]-numbers[to-1] == l.step {
			to++
		}
		lines = append(lines, l)
	}
	return lines
}

func (d *decodedPage) size() int64 {
	const overhead = 160
	return overhead + bytesOf(d.Rows) + bytesOf(d.Bits) + bytesOf(d.lines)
}

// cellAt returns the first cell that is not before a row of the page.
func (d *decodedPage) cellAt(row uint32) int {
	if len(d.Rows) == 0 {
		return min(int(row), d.cells)
	}
	return d.CellAt(row)
}

// appendNumbers adds those of the cells from one up to another.
func (d *decodedPage) appendNumbers(numbers []uint64, from, to int) []uint64 {
	if d.lines == nil {
		return append(numbers, d.Bits[from:to]...)
	}
	for i := sort.Search(len(d.lines), func(i int) bool { return d.lines[i].from > from }) - 1; from < to; i++ {
		l, end := d.lines[i], to
		if i+1 < len(d.lines) {
			end = min(end, d.lines[i+1].from)
		}
		for ; from < end; from++ {
			numbers = append(numbers, l.first+l.step*uint64(from-l.from))
		}
	}
	return numbers
}
