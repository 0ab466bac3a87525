package query

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
)

// errRawRows says that a rollup's table has single points too, as the first releases allowed. Only a tally counts those.
var errRawRows = errors.New("a rollup's table holds raw rows")

// scanner adds the rows of a rollup to an aggregate. Summaries never overwrite each other, so unlike a tally it
// keeps nothing for each series, and looks only at the tags to group by.
type scanner struct {
	*aggregate
	// The rest is of the current row group. tags are those to group by, and lines is by the entry of a lone one.
	group    *reading.Group
	tags     []points.Tag
	lines    []*line
	segments []segment
	scatters []points.Scatter
}

// segment is rows of one series that go into one row of the answer. It excludes to.
type segment struct {
	into     *Row
	from, to uint32
}

func scanRollup(ctx context.Context, l listed, how shape) (*aggregate, error) {
	s := scanner{aggregate: newAggregate(how, l.held)}
	l.selection.NoVersions, l.selection.NoBounds = true, how.Needs&bounds == 0
	return s.aggregate, l.inTurn(ctx, func(g *reading.Group) error { return s.eachField(g, s.sumField) })
}

// eachField takes a row group in hand, and visits, for each of its fields, a column that has a cell for each window to be used.
func (s *scanner) eachField(g *reading.Group, visit func(counts *points.Column) error) error {
	s.group, s.tags = g, s.tags[:0]
	for _, name := range s.GroupBy {
		if tag, present := g.Tag(name); present {
			s.tags = append(s.tags, tag)
		}
	}
	marking := points.Count // Every summary has one.
	if s.SkipsTexts {
		marking = points.Sum // Only a summary of nothing but strings has none.
	}
	for i := range g.Columns {
		switch counts := &g.Columns[i]; {
		case !counts.Kind.Summarises():
			return errRawRows
		case counts.Kind == marking:
			if err := visit(counts); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *scanner) beginField() {
	s.segments, s.lines = s.segments[:0], points.Resize(s.lines, 1)
	if len(s.tags) == 1 {
		s.lines = points.Resize(s.lines, len(s.tags[0].Values))
	}
	clear(s.lines)
}

// sumField cuts the visible rows that have a count at the edges of steps, and adds them.
func (s *scanner) sumField(counts *points.Column) error {
	s.beginField()
	times := s.group.Times
	for _, run := range s.group.Runs {
		for cell, end := counts.CellAt(run.From), counts.CellAt(run.To); cell < end; {
			from := counts.Row(cell)
			row, err := s.rowOf(s.lineOf(from, counts.Field), times[from])
			if err != nil {
				return err
			}
			for cell++; cell < end && times[counts.Row(cell)] <= row.step.Max; {
				cell++
			}
			last := counts.Row(cell - 1)
			if err := s.addWindows(row, times[from], times[last]); err != nil {
				return err
			}
			s.segments = append(s.segments, segment{row, from, last + 1})
		}
	}
	if s.roundedUntil != 0 && s.Needs&Sums == Sums {
		s.noteTexts(counts.Field)
	}
	return s.addField(counts.Field)
}

// noteTexts judges each old window by itself. In a sum of many, the others hide what one of them shows.
func (s *scanner) noteTexts(field string) {
	var parts []*points.Column
	for i := range s.group.Columns {
		if c := &s.group.Columns[i]; c.Field == field && !c.Kind.IsFirst() && !c.Kind.IsLast() {
			parts = append(parts, c)
		}
	}
	for _, seg := range s.segments {
		for row := seg.from; row < seg.to && s.group.Times[row] < s.roundedUntil && !seg.into.showsTexts; row++ {
			var window points.Summary
			for _, c := range parts {
				if cell := c.CellAt(row); cell < len(c.Bits) && c.Row(cell) == row {
					window.Add(c.Kind, c.Bits[cell])
				}
			}
			seg.into.showsTexts = window.ShowsTexts()
		}
	}
}

func (s *scanner) lineOf(row uint32, field string) *line {
	entry := int32(0)
	if len(s.tags) == 1 {
		entry = s.tags[0].Of[row]
	}
	if s.lines[entry] != nil && len(s.tags) <= 1 {
		return s.lines[entry]
	}
	s.spelling = s.spelling[:0]
	for i := range s.tags {
		s.spelling = s.tags[i].AppendSpelling(s.spelling, s.tags[i].Values[s.tags[i].Of[row]])
	}
	if s.lines[entry] == nil || string(s.lines[entry].tags) != string(s.spelling) {
		s.lines[entry] = s.spelledLine(field)
	}
	return s.lines[entry]
}

// addField adds all columns of a field to the rows of the segments.
func (s *scanner) addField(field string) (err error) {
	var firsts, lasts, numbers []*points.Column
	var squares *points.Column
	for i := range s.group.Columns {
		switch c := &s.group.Columns[i]; {
		case c.Field != field:
		case c.Kind.IsFirst():
			firsts = append(firsts, c)
		case c.Kind.IsLast():
			lasts = append(lasts, c)
		case c.Kind == s.Detail:
			err = s.addWindowDetails(c)
		case c.Kind.IsDetail():
		case c.Kind == points.Squares:
			squares, numbers = c, append(numbers, c)
		default:
			numbers = append(numbers, c)
			for _, seg := range s.segments {
				first := c.CellAt(seg.from)
				cells := c.Bits[first:c.CellAt(seg.to)]
				if s.Needs&Instants != 0 {
					s.noteCells(seg.into, c.Kind, cells, func(cell int) int64 { return s.group.Times[c.Row(first+cell)] })
				}
				if seg.into.AddAll(c.Kind, cells); c.Kind == points.Sum && s.Needs&bounds == 0 && len(cells) > 0 {
					seg.into.OmitBounds()
				}
			}
		}
	}
	if squares != nil && s.Needs&scatter != 0 {
		s.addScatters(squares, numbers)
	}
	for _, seg := range s.segments {
		if s.Needs&First != 0 {
			seg.into.First.KeepFirst(s.endOf(firsts, seg.from, s.group.Times[seg.from]))
		}
		if s.Needs&Last != 0 {
			seg.into.Last.KeepLast(s.endOf(lasts, seg.to-1, points.WindowEnd(s.group.Times[seg.to-1], s.grain)))
		}
	}
	return err
}

func (s *scanner) addScatters(squares *points.Column, numbers []*points.Column) {
	s.scatters = points.AppendScatters(s.scatters[:0], squares, numbers)
	for _, seg := range s.segments {
		for _, window := range s.scatters[squares.CellAt(seg.from):squares.CellAt(seg.to)] {
			seg.into.Scatter.Merge(window)
		}
	}
}

// endOf returns a row's first or last point from the columns of that end. If the row has none, it is unrecorded at the edge.
func (s *scanner) endOf(columns []*points.Column, row uint32, edge int64) Point {
	p := Point{Time: edge, Kind: points.Unrecorded}
	for _, c := range columns {
		switch cell := c.CellAt(row); {
		case cell == len(c.Bits) || c.Row(cell) != row:
		case c.Kind.Value() == 0:
			p.Time = s.group.Times[row] + int64(c.Bits[cell])
		default:
			p.Kind, p.Bits = c.Kind.Value(), c.Bits[cell]
		}
	}
	return p
}
