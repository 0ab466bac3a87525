package influx

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	eval "github.com/influxdata/influxdb/query"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// readLimited serves a LIMIT on raw rows, so that the latest ten rows of years of points cost little. It reads ever
// wider slices of time from the end at which the rows begin, for the groups that do not have enough yet.
func (s *selection) readLimited(ctx context.Context, r *read, selector query.Selector) error {
	in := r.inputs[0]
	extent, err := s.extent(ctx, r.table, selector.Span)
	if err != nil {
		return err
	}
	lacking := map[string]eval.Tags{"": {}}
	if len(r.tags) > 0 {
		if lacking, err = s.groupsOf(ctx, r, selector); err != nil {
			return err
		}
	}
	members, rows, kept := map[points.Series]*member{}, map[string]int{}, 0.0
	expired := s.snapshot.State().Coverage(r.table, selector.Span).Expired
	for left := partedAfter(expired, widening(selector.Span, extent, in.ascending), in.ascending); len(left) > 0 && len(lacking) > 0; {
		if kept > 1 && s.divisible && len(r.tags)+len(expired) == 0 { // Parts hold no rows, and end with the page too.
			return query.ErrPartTooLarge
		}
		slice := r.narrowed(selector, maps.Clone(lacking))
		slice.Span = left[0]
		found, rest, err := s.readSlice(ctx, slice, in.ascending, &kept)
		left = append(rest, left[1:]...)
		if model.ReasonOf(err) == query.Expired { // The refusal of the whole range says where its points begin.
			return cmp.Or(s.snapshot.CheckUnexpired(ctx, selector), err)
		}
		if err != nil {
			return err
		}
		for _, series := range found {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			m := members[series.Series]
			if m == nil {
				m = r.addMember(series.Series)
				members[series.Series] = m
			}
			id := r.tagsOf(m.series).ID()
			for c := newRowCursor(r.table, series.Series, series.Fields, in); rows[id] < in.rowsWanted && c.advance(); {
				if c.passes() {
					rows[id]++
				}
			}
			if rows[id] == in.rowsWanted {
				delete(lacking, id)
			}
			m.extend(series.Fields, in.ascending)
		}
	}
	return nil
}

// readSlice returns the points of a slice, or narrower slices if it has too many. One stray point far from the others makes
// the slices grow through the gap, so that the next may hold all of the table. kept adds up the load of the slices.
// If memory is short once that is more than a part's, those rows are in the way, and narrower slices would only take the last of it.
func (s *selection) readSlice(ctx context.Context, slice query.Selector, ascending bool, kept *float64) (found []query.SeriesPoints, narrower []model.Span, _ error) {
	found, load, err := s.snapshot.PointsOfPart(ctx, slice, true)
	if *kept += load; !query.IsTooLarge(err) || model.ReasonOf(err) == model.Overloaded && *kept > 1 {
		return found, nil, err
	}
	extent, err := s.extent(ctx, slice.Table, slice.Span)
	if narrower = widening(slice.Span, extent, ascending); err != nil || len(narrower) > 1 {
		return nil, narrower, err
	}
	found, err = s.snapshot.Points(ctx, slice)
	return found, nil, err
}

// extend adds points that are all later than the member's, or else all earlier. It takes them over, since they were charged once.
func (m *member) extend(fields points.Lists, later bool) {
	if m.points == nil {
		m.points = points.Lists{}
	}
	defer clear(fields)
	for field, some := range fields {
		switch held := m.points[field]; {
		case held == nil:
			m.points[field] = some
		case later:
			held.Append(some)
		default:
			some.Append(held)
			m.points[field] = some
		}
	}
}

// extent returns the part of a span in which a table has files. It ends before it begins if there is none.
func (s *selection) extent(ctx context.Context, table string, span model.Span) (model.Span, error) {
	extent := model.Span{Min: math.MaxInt64, Max: math.MinInt64}
	files, err := s.snapshot.State().Files(ctx, model.Selection{Table: table, Span: span, Sharing: true})
	if err != nil {
		return extent, err
	}
	for file := range files {
		extent = model.Span{Min: min(extent.Min, file.Span.Min), Max: max(extent.Max, file.Span.Max)}
	}
	return model.Span{Min: max(extent.Min, span.Min), Max: min(extent.Max, span.Max)}, nil
}

// widening cuts all of a span into slices, in the order in which to read them. They grow from one end of the extent.
func widening(span, extent model.Span, ascending bool) (cut []model.Span) {
	const growth = 4
	for width := int64(time.Second); width < math.MaxInt64/growth && float64(width) < float64(extent.Max)-float64(extent.Min)-float64(time.Second); width *= growth {
		if ascending {
			cut, span.Min = append(cut, model.Span{Min: span.Min, Max: extent.Min + width - 1}), extent.Min+width
		} else {
			cut, span.Max = append(cut, model.Span{Min: extent.Max - width + 1, Max: span.Max}), extent.Max-width
		}
	}
	return append(cut, span)
}

// partedAfter cuts the slice in which the last of some expired spans ends. Its live rows may be enough, and the others are refused.
func partedAfter(expired, cut []model.Span, ascending bool) []model.Span {
	if len(expired) == 0 || ascending {
		return cut
	}
	edge := expired[len(expired)-1].Max
	for i, span := range cut {
		if span.Min <= edge && edge < span.Max {
			return slices.Replace(cut, i, i+1, model.Span{Min: edge + 1, Max: span.Max}, model.Span{Min: span.Min, Max: edge})
		}
	}
	return cut
}
