package query

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/tidewell-grid/keelson/engine/internal/detail"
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
	// reached, scatters and details are like ends. The latter do have pointers, and have detailBytes.
	reached     []reached
	scatters    []points.Scatter
	details     []*detail.Record
	detailBytes int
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
			if a.Needs&Instants != 0 {
				p.reached = append(p.reached, row.whenReached())
			}
			if a.Needs&scatter != 0 {
				p.scatters = append(p.scatters, row.Scatter)
			}
			if a.Detail != 0 {
				p.details, p.detailBytes = append(p.details, row.Detail), p.detailBytes+row.Detail.Bytes()
			}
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
	lines := a.joining(len(p.lines))
	next, text := 0, p.text
	cut := func(bytes int32) (part string) {
		part, text = text[:bytes], text[bytes:]
		return part
	}
	for _, part := range p.lines {
		l := lines.next(lineKey{points.Series(cut(part.tagBytes)), cut(part.fieldBytes)})
		for end := next + int(part.rows); next < end; next++ {
			sums := &p.sums[next]
			row, err := a.rowOf(l, sums.start)
			if err == nil && p.details != nil {
				err = a.mergeDetail(row, p.details[next])
			}
			if err == nil && a.memory-paid > mostUnpaid {
				err, paid = charge(a.memory-paid), a.memory
			}
			if err != nil {
				return err
			}
			if p.reached != nil {
				row.noteReached(&sums.Summary, p.reached[next])
			} else if a.Needs&Instants != 0 {
				row.noteReached(&sums.Summary, untold)
			}
			row.addSums(sums)
			if p.scatters != nil {
				row.Scatter.Merge(p.scatters[next])
			}
			if first := p.ends[0]; first != nil {
				row.First.KeepFirst(first[next].point(cut(first[next].textBytes)))
			}
			if last := p.ends[1]; last != nil {
				row.Last.KeepLast(last[next].point(cut(last[next].textBytes)))
			}
		}
	}
	lines.end()
	return charge(a.memory - paid)
}

func (r *Row) addSums(sums *rowSums) {
	r.Start, r.old, r.showsTexts = min(r.Start, sums.start), r.old || sums.old, r.showsTexts || sums.showsTexts
	if r.Count == 0 {
		r.Summary = sums.Summary
	} else {
		sums.Parts(r.Add)
	}
}

// absorb is include for rows that nobody else has. It takes them over where it can.
func (a *aggregate) absorb(other *aggregate, charge func(bytes int64) error) error {
	paid, lines := a.memory, a.joining(len(other.order))
	other.sortLines()
	for _, from := range other.order {
		l := lines.next(from.lineKey)
		l.rows = slices.Grow(l.rows, len(from.rows))
		for _, row := range from.rows {
			if err := a.absorbRow(l, row); err != nil {
				return err
			}
		}
	}
	lines.end()
	return charge(a.memory - paid)
}

func (a *aggregate) absorbRow(l *line, row *Row) error {
	ends := row.ends(a.Needs)
	if len(l.rows) == 0 || l.rows[len(l.rows)-1].step.Max < row.step.Min {
		err := cmp.Or(a.addRow(l), a.grow(row.Detail.Bytes(), 0, ""))
		row.First, row.Last, l.rows = ends[0], ends[1], append(l.rows, row)
		return err
	}
	into, err := a.rowOf(l, row.Start)
	if err != nil {
		return err
	}
	if a.Needs&Instants != 0 {
		into.noteReached(&row.Summary, row.whenReached())
	}
	into.addSums(&rowSums{row.Start, row.Summary, row.old, row.showsTexts})
	into.Scatter.Merge(row.Scatter)
	into.First.KeepFirst(ends[0])
	into.Last.KeepLast(ends[1])
	return a.mergeDetail(into, row.Detail)
}

// joiner finds or makes lines of an aggregate, which must be asked for in order. A key that comes twice has one line.
// The aggregate is whole again after end.
type joiner struct {
	*aggregate
	// old holds its lines that have yet to be passed.
	old []*line
}

func (a *aggregate) joining(lines int) joiner {
	j := joiner{a, a.order}
	a.order, a.spare = slices.Grow(a.spare[:0], max(len(j.old), lines)), j.old
	return j
}

func (j *joiner) next(key lineKey) *line {
	if last := len(j.order) - 1; last >= 0 && j.order[last].lineKey == key {
		return j.order[last]
	}
	passed, found := j.seek(j.old, key)
	if found {
		passed++
	}
	j.order, j.old = append(j.order, j.old[:passed]...), j.old[passed:]
	if !found {
		return j.newLine(key)
	}
	return j.order[len(j.order)-1]
}

func (j *joiner) end() { j.order = append(j.order, j.old...) }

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
	return bytesOf(p.lines) + bytesOf(p.sums) + bytesOf(p.reached) + bytesOf(p.scatters) + bytesOf(p.spans) + bytesOf(p.ends[0]) + bytesOf(p.ends[1]) + int64(len(p.text)+p.detailBytes)
}

func bytesOf[T any](values []T) int64 { return int64(cap(values)) * int64(unsafe.Sizeof(values[0])) }
