package query

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// A window records the first and the last point of each field of each series. So the part of it that lies in a range is known
// if the range's edge parts only such a point from the others, as "time <= 12:00" and "time > 12:00" do.

var errUnclippable = errors.New("the window does not tell which of its points are in the range")

// clip returns the rows of the selected points in a window that the selector cuts, or nil if those are not known.
func (s *Snapshot) clip(ctx context.Context, selector Selector, how Aggregation, window Leg) (rows *partial, _ error) {
	err := s.readTable(ctx, window.Table, selector.within(window.Span), func(ctx context.Context, l listed) error {
		c := clipper{scanner{aggregate: newAggregate(shape{Aggregation: how, span: selector.Span, grain: window.Grain}, l.held)}, how.Needs}
		c.Needs, l.selection.NoVersions = how.Needs|Sums|First|Last, true
		err := l.inTurn(ctx, func(g *reading.Group) error { return c.eachField(g, c.clipField) })
		rows = c.partial()
		return err
	})
	if errors.Is(err, errUnclippable) || errors.Is(err, errRawRows) {
		return nil, nil
	}
	return rows, err
}

type clipper struct {
	scanner
	// required holds the parts of a row that must be known.
	required Needs
}

// readEachWindow gives each visible row of a field a segment and a Row of its own.
func (s *scanner) readEachWindow(counts *points.Column) {
	s.beginField()
	for _, run := range s.group.Runs {
		for cell, end := counts.CellAt(run.From), counts.CellAt(run.To); cell < end; cell++ {
			s.segments = append(s.segments, segment{new(Row), counts.Row(cell), counts.Row(cell) + 1})
		}
	}
	s.addField(counts.Field)
}

func (c *clipper) clipField(counts *points.Column) error {
	c.readEachWindow(counts)
	for _, seg := range c.segments {
		part, known := seg.into.within(c.span, c.required)
		if !known {
			return errUnclippable
		}
		if part.Count == 0 {
			continue
		}
		row, err := c.rowOf(c.lineOf(seg.from, counts.Field), part.First.Time)
		if err != nil {
			return err
		}
		row.Start = min(row.Start, part.First.Time)
		part.Parts(row.Add)
		row.Scatter.Merge(part.Scatter)
		row.First.KeepFirst(part.First)
		row.Last.KeepLast(part.Last)
	}
	return nil
}

// within returns the part of one series' window that lies in a span.
func (r Row) within(span model.Span, required Needs) (part Row, known bool) {
	first, last := r.First, r.Last
	switch {
	case last.Time < span.Min || first.Time > span.Max:
		return part, true
	case first.Kind == points.Unrecorded || last.Kind == points.Unrecorded:
		return part, false
	case span.Holds(first.Time) && span.Holds(last.Time):
		return r, true
	case first.Time == span.Max:
		return rowOfPoint(first), true
	case last.Time == span.Min:
		return rowOfPoint(last), true
	case first.Time+1 != span.Min || last.Time > span.Max || required&^(Sums|Last) != 0:
		return part, false
	}
	wasBound := slices.Contains([]float64{r.Min, r.Max}, rowOfPoint(first).Min)
	r.First = Point{Time: span.Min, Kind: points.Unrecorded}
	sumIsKnown := r.Remove(first.Kind, first.Bits)
	return r, sumIsKnown && (!wasBound || required&bounds == 0)
}

func rowOfPoint(p Point) Row {
	row := Row{First: p, Last: p}
	row.Add(p.Kind, p.Bits)
	row.Scatter.AddAll(p.Kind, []uint64{p.Bits})
	return row
}
