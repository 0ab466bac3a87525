package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// Point is the value of a field at a time.
type Point = points.Point

// SeriesPoints holds the points of one series by field, in order of time.
type SeriesPoints struct {
	Series points.Series
	Fields map[string][]Point
}

const noPoints = "and has no single points: use count, sum, mean, min, max, first or last"

// Points returns the selected points in order of series. It refuses a range in which some have expired into a rollup.
func (s *Snapshot) Points(ctx context.Context, selector Selector) ([]SeriesPoints, error) {
	if source := s.state.Lineage(selector.Table).Source; source != "" {
		return nil, model.Refuse(Expired, "table %q is a rollup of %q, %s", selector.Table, source, noPoints)
	}
	tiers, err := s.tiers(ctx, selector.Table, selector.Span)
	if err != nil {
		return nil, err
	}
	if _, _, err := s.plan(ctx, selector, Aggregation{}, planner.Query{Span: selector.Span, Points: true}, tiers); err != nil {
		return nil, err
	}
	var found []SeriesPoints
	err = s.readTable(ctx, selector.Table, selector.within(selector.Span), func(ctx context.Context, l listed) (err error) {
		if hasWindows(l.files) {
			return model.Refuse(Expired, "table %q holds the windows of a rollup, %s", selector.Table, noPoints)
		}
		found, err = collectPoints(ctx, l, s.Grow, nil)
		return err
	})
	if err != nil {
		return nil, err
	}
	return found, s.CheckWindowsKnown(ctx, selector.Table)
}

// pointCopy is one write of a point. The copy with the highest version is the point.
type pointCopy struct {
	Point
	version uint64
}

// collector gathers the copies of points.
type collector struct {
	copies map[points.Series]map[string][]pointCopy
	// wants, if set, picks the points.
	wants func(series points.Series, field string, at int64) bool
	// grow is called for its memory, of which it has yet to ask for uncharged bytes.
	grow      func(bytes int64) error
	uncharged int64
}

// collectPoints reads the points that are wanted, and calls grow for their memory.
func collectPoints(ctx context.Context, l listed, grow func(bytes int64) error, wants func(points.Series, string, int64) bool) ([]SeriesPoints, error) {
	c := collector{copies: map[points.Series]map[string][]pointCopy{}, wants: wants, grow: grow}
	if err := l.inTurn(ctx, func(g *reading.Group) error { return c.add(g, l.files[g.File].Index) }); err != nil {
		return nil, err
	}
	found := make([]SeriesPoints, 0, len(c.copies))
	for _, series := range slices.Sorted(maps.Keys(c.copies)) {
		fields := map[string][]Point{}
		for field, copies := range c.copies[series] {
			fields[field] = latestCopies(copies)
		}
		found = append(found, SeriesPoints{series, fields})
		delete(c.copies, series)
	}
	return found, ctx.Err()
}

// add takes a row group, whose rows have the given version unless they carry their own.
func (c *collector) add(g *reading.Group, version uint64) error {
	const copyBytes, fieldBytes, seriesBytes = 72, 96, 512
	for _, run := range g.Runs {
		series := points.Series(g.AppendSeries(nil, run.From))
		fields := c.copies[series]
		for i := range g.Columns {
			column := &g.Columns[i]
			copies := fields[column.Field]
			for cell, end := column.CellAt(run.From), column.CellAt(run.To); cell < end; cell++ {
				row := column.Row(cell)
				p := Point{Time: g.Times[row], Kind: column.Kind, Bits: column.Bits[cell]}
				if c.wants != nil && !c.wants(series, column.Field, p.Time) {
					continue
				}
				if p.Kind == points.Text {
					p.Text = strings.Clone(column.Texts[cell])
				}
				if len(g.Versions) > 0 {
					version = g.Versions[row]
				}
				copies = append(copies, pointCopy{p, version})
				c.uncharged += copyBytes + int64(len(p.Text))
				// The texts of a dictionary may come to a thousand times their row group.
				if err := c.chargeFrom(answerStep); err != nil {
					return err
				}
			}
			if len(copies) == 0 {
				continue
			}
			if fields == nil {
				fields = map[string][]pointCopy{}
				c.uncharged += seriesBytes + int64(len(series))
				c.copies[series] = fields
			}
			known := len(fields)
			fields[column.Field] = copies
			c.uncharged += fieldBytes * int64(len(fields)-known)
		}
	}
	return c.chargeFrom(0)
}

// chargeFrom asks for the uncharged memory, if that is at least so much.
func (c *collector) chargeFrom(least int64) error {
	bytes := c.uncharged
	if bytes < least {
		return nil
	}
	c.uncharged = 0
	return c.grow(bytes)
}

// latestCopies returns the points in order of time.
func latestCopies(copies []pointCopy) []Point {
	slices.SortFunc(copies, func(a, b pointCopy) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(b.version, a.version))
	})
	kept := make([]Point, 0, len(copies))
	for i, c := range copies {
		if i == 0 || c.Time != copies[i-1].Time {
			kept = append(kept, c.Point)
		}
	}
	return kept
}
