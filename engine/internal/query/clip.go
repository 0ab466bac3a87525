package query

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/detail"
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
		c.Needs, l.selection.NoVersions, l.selection.Without = how.Needs|Sums|First|Last, true, how.unusedParts()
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
func (s *scanner) readEachWindow(counts *points.Column) error {
	s.beginField()
	for _, run := range s.group.Runs {
		for cell, end := counts.CellAt(run.From), counts.CellAt(run.To); cell < end; cell++ {
			s.segments = append(s.segments, segment{new(Row), counts.Row(cell), counts.Row(cell) + 1})
		}
	}
	return s.addField(counts.Field)
}

func (c *clipper) clipField(counts *points.Column) error {
	if err := c.readEachWindow(counts); err != nil {
		return err
	}
	for _, seg := range c.segments {
		part, known := seg.into.within(c.span, c.required, c.Detail)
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
		if err := c.mergeDetail(row, part.Detail); err != nil {
			return err
		}
	}
	return nil
}

// within returns the part of one series' window that lies in a span.
func (r Row) within(span model.Span, required Needs, kind points.Kind) (part Row, known bool) {
	first, last := r.ownEnds(kind)
	switch {
	case last.Time < span.Min || first.Time > span.Max:
		return part, true
	case first.Kind == points.Unrecorded || last.Kind == points.Unrecorded:
		return part, false
	case span.Holds(first.Time) && span.Holds(last.Time):
		return r, true
	case first.Time == span.Max:
		return rowOfPoint(first, kind), true
	case last.Time == span.Min:
		return rowOfPoint(last, kind), true
	case first.Time+1 != span.Min || last.Time > span.Max || required&^(Sums|Last) != 0 || kind != 0:
		return part, false
	}
	wasBound := slices.Contains([]float64{r.Min, r.Max}, first.Number())
	r.First = Point{Time: span.Min, Kind: points.Unrecorded}
	sumIsKnown := r.Remove(first.Kind, first.Bits)
	return r, sumIsKnown && (!wasBound || required&bounds == 0)
}

// ownEnds returns the first and last point of one series' window. Its states have those even if they are strings.
func (r *Row) ownEnds(kind points.Kind) (first, last Point) {
	if kind == points.States && r.Detail != nil && r.Detail.Covers(kind, r.Count, r.Texts) {
		whole, _ := r.Detail.Stretch()
		return whole.First, whole.Last
	}
	return r.First, r.Last
}

// rowOfPoint gives it a kind of detail, unless that is zero.
func rowOfPoint(p Point, kind points.Kind) Row {
	row := Row{First: p, Last: p}
	row.Add(p.Kind, p.Bits)
	row.Scatter.AddAll(p.Kind, []uint64{p.Bits})
	if kind != 0 {
		row.Detail = detail.NewRecord(kind)
		row.Detail.AddPoints(p.Kind, []int64{p.Time}, []uint64{p.Bits}, func(uint64) string { return p.Text })
	}
	return row
}
