package query

import (
	"context"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Point is the value of a field at a time.
type Point = points.Point

// SeriesPoints holds the points of one series, in order of time. None of its lists is empty.
type SeriesPoints struct {
	Series points.Series
	Fields points.Lists
}

const noPoints = "and has no single points: use count, sum, mean, stddev, min, max, first or last"

// Points returns the selected points in order of series. It refuses a range in which some have expired into a rollup.
func (s *Snapshot) Points(ctx context.Context, selector Selector) ([]SeriesPoints, error) {
	found, _, err := s.PointsOfPart(ctx, selector, false)
	return found, err
}

// PointsOfPart is Points for one of some Parts. It also returns the part's load, and gives up on a divisible one that has too many.
func (s *Snapshot) PointsOfPart(ctx context.Context, selector Selector, divisible bool) (found []SeriesPoints, load float64, err error) {
	if err := s.CheckUnexpired(ctx, selector); err != nil {
		return nil, 0, err
	}
	err = s.readTable(ctx, selector.Table, selector.within(selector.Span), func(ctx context.Context, l listed) (err error) {
		if hasWindows(l.files) {
			return refuseWindows(selector.Table)
		}
		g := s.newGatherer(divisible)
		defer g.release()
		if selector.Filter == nil {
			found, err = g.gather(ctx, l)
		} else if err = s.sift(ctx, l, &selector, g); err == nil {
			found, err = g.settle(ctx)
		}
		if load = g.load(); load > 1 {
			s.cache.KeepNoPages()
		}
		return err
	})
	if err == nil {
		err = s.Grow(bytesOfPoints(found))
	}
	if err != nil {
		return nil, 0, err
	}
	return found, load, s.CheckWindowsKnown(ctx, selector.Table)
}

func refuseWindows(table string) error {
	return model.Refuse(Expired, "table %q holds the windows of a rollup, %s", table, noPoints)
}

// CheckUnexpired refuses a selector some of whose points remain only in a rollup.
func (s *Snapshot) CheckUnexpired(ctx context.Context, selector Selector) error {
	if source := s.state.Lineage(selector.Table).Source; source != "" {
		return model.Refuse(Expired, "table %q is a rollup of %q, %s", selector.Table, source, noPoints)
	}
	tiers, err := s.tiers(ctx, selector.Table, selector.Span)
	if err != nil {
		return err
	}
	selector.Filter = nil // A window cannot be tested.
	_, _, err = s.plan(ctx, selector, Aggregation{}, planner.Query{Span: selector.Span, Points: true}, tiers)
	return err
}

// eachSettled visits the listed points that are wanted, on a core. It holds one part of their time at once, so a series may come several times.
func (s *Snapshot) eachSettled(ctx context.Context, l listed, wants wanting, visit func(SeriesPoints) error) error {
	parts := Parts{Span: l.selection.Span, Extent: func(span model.Span) (model.Span, error) { return extentOf(overlapping(l.files, span), span), nil }}
	return parts.Each(func(span model.Span, divisible bool) (float64, error) {
		part := l
		part.files, part.selection.Span = overlapping(l.files, span), span
		g := s.newGatherer(divisible)
		defer g.release()
		g.wants = wants
		found, err := g.gather(ctx, part)
		if err != nil {
			return 0, err
		}
		return cores.Do(ctx, s.seat, func() (float64, error) {
			for _, one := range found {
				if err := visit(one); err != nil {
					return 0, Final(err)
				}
			}
			return g.load(), context.Cause(ctx)
		})
	})
}

func bytesOfPoints(all []SeriesPoints) (bytes int64) {
	for _, one := range all {
		bytes += int64(seriesBytes + len(one.Series))
		for _, list := range one.Fields {
			bytes += int64(list.Bytes() + list.TextBytes())
		}
	}
	return bytes
}
