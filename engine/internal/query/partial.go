package query

import (
	"math"
	"slices"
	"unsafe"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// partial is the result of a slice. It never changes, since queries share it.
//
// The cache may hold gigabytes of these, so its lines and rows have no pointer for the garbage collector to follow.
type partial struct {
	// lines are in order of their tags, and lineHash is a hash of their keys.
	lines    []partialLine
	lineHash uint64
	// sums has the rows of one line after another. So have the first and the last of ends, if they are needed.
	sums []rowSums
	ends [2][]rowEnd
	// text has each line's tags and field, followed by the strings of its rows' ends.
	text  string
	spans []seriesSpan
	// lasts covers the times of its last values.
	lasts model.Span
}

type partialLine struct{ tagBytes, fieldBytes, rows int32 }

type rowEnd struct {
	time      int64
	bits      uint64
	textBytes int32
	kind      points.Kind
}

// rowSums is a Row without its first and last values. It starts at its earliest point or window.
type rowSums struct {
	start int64
	points.Summary
	old, showsTexts bool
}

// partial returns a copy of its rows.
func (a *aggregate) partial() *partial {
	p := &partial{lines: make([]partialLine, len(a.order)), sums: make([]rowSums, 0, a.rows), spans: sortedSpans(a.spans)}
	p.lasts = model.Span{Min: math.MaxInt64, Max: math.MinInt64}
	for end, need := range [...]Needs{First, Last} {
		if a.Needs&need != 0 {
			p.ends[end] = make([]rowEnd, 0, a.rows)
		}
	}
	var text []byte
	a.sortLines()
	for i, l := range a.order {
		p.lines[i] = partialLine{int32(len(l.tags)), int32(len(l.field)), int32(len(l.rows))}
		p.lineHash, text = chain(p.lineHash, l.lineKey), append(append(text, l.tags...), l.field...)
		for _, row := range l.rows {
			p.sums = append(p.sums, rowSums{row.Start, row.Summary, row.old, row.showsTexts})
			p.lasts = model.Span{Min: min(p.lasts.Min, row.Last.Time), Max: max(p.lasts.Max, row.Last.Time)}
			for end, point := range [...]*Point{&row.First, &row.Last} {
				if p.ends[end] != nil {
					p.ends[end], text = append(p.ends[end], rowEnd{point.Time, point.Bits, int32(len(point.Text)), point.Kind}), append(text, point.Text...)
				}
			}
		}
	}
	p.text = string(text)
	return p
}

// include adds rows that count other points. The aggregate's lines must be sorted, and stay so. It calls charge for
// their memory as they are made, since many queries may be copying the same large result.
func (a *aggregate) include(p *partial, charge func(bytes int64) error) error {
	const mostUnpaid = 256 << 10
	paid := a.memory
	old := a.order
	a.order = make([]*line, 0, max(len(old), len(p.lines)))
	next, text := 0, p.text
	cut := func(bytes int32) (part string) {
		part, text = text[:bytes], text[bytes:]
		return part
	}
	for _, part := range p.lines {
		key := lineKey{points.Series(cut(part.tagBytes)), cut(part.fieldBytes)}
		passed, found := a.seek(old, key)
		if a.order, old = append(a.order, old[:passed]...), old[passed:]; found {
			a.order, old = append(a.order, old[0]), old[1:]
		} else {
			a.newLine(key)
		}
		l := a.order[len(a.order)-1]
		for end := next + int(part.rows); next < end; next++ {
			sums := &p.sums[next]
			row, err := a.rowOf(l, sums.start)
			if err == nil && a.memory-paid > mostUnpaid {
				err, paid = charge(a.memory-paid), a.memory
			}
			if err != nil {
				return err
			}
			row.showsTexts = row.showsTexts || sums.showsTexts
			if row.Start, row.old = min(row.Start, sums.start), row.old || sums.old; row.Count == 0 {
				row.Summary = sums.Summary
			} else {
				sums.Parts(row.Add)
			}
			if first := p.ends[0]; first != nil {
				row.First.KeepFirst(first[next].point(cut(first[next].textBytes)))
			}
			if last := p.ends[1]; last != nil {
				row.Last.KeepLast(last[next].point(cut(last[next].textBytes)))
			}
		}
	}
	a.order = append(a.order, old...)
	return charge(a.memory - paid)
}

// seek is a binary search of sorted lines that is quick near their start, since most results have the same lines.
func (s *shape) seek(lines []*line, key lineKey) (position int, found bool) {
	for reach := 1; position < len(lines); reach *= 2 {
		probe := min(position+reach, len(lines)) - 1
		switch order := s.compareLines(lines[probe], key); {
		case order == 0:
			return probe, true
		case order > 0:
			within, found := slices.BinarySearchFunc(lines[position:probe], key, s.compareLines)
			return position + within, found
		}
		position = probe + 1
	}
	return position, false
}

func (e *rowEnd) point(text string) Point {
	return Point{Time: e.time, Kind: e.kind, Bits: e.bits, Text: text}
}

func (p *partial) size() int64 {
	return bytesOf(p.lines) + bytesOf(p.sums) + bytesOf(p.spans) + bytesOf(p.ends[0]) + bytesOf(p.ends[1]) + int64(len(p.text))
}

func bytesOf[T any](values []T) int64 { return int64(cap(values)) * int64(unsafe.Sizeof(values[0])) }
