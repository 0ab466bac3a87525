package names

import (
	"context"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// onlyIn returns the series of some windows that are not yet visible, and leaves them so.
func (s *seriesLookup) onlyIn(ctx context.Context, table string, windows query.Leg) ([]int, error) {
	certain := slices.Clone(s.visible)
	if err := s.includeAll(ctx, table, []query.Leg{windows}); err != nil {
		return nil, err
	}
	numbers := slices.Collect(s.visible.without(certain))
	s.visible = certain
	return numbers, s.snapshot.Grow(int64(len(numbers)) * entryBytes)
}

// includeCut adds the series of a cut window whose first or last point is within a span. It returns those that may have another there.
func (s *seriesLookup) includeCut(ctx context.Context, table string, window query.Leg, span model.Span) (doubtful []points.Series, _ error) {
	candidates, err := s.onlyIn(ctx, table, window)
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	numbers, tags := map[points.Series]int{}, map[string]string{}
	for i, series := range s.spell(slices.Values(candidates)) {
		numbers[series] = candidates[i]
		maps.Insert(tags, series.Tags())
	}
	selector := query.Selector{Table: table, Span: window.Span, Match: func(_ context.Context, series points.Series) bool {
		_, wanted := numbers[series]
		return wanted
	}}
	groups, err := s.snapshot.Ends(ctx, selector, slices.Sorted(maps.Keys(tags)), window)
	shows := func(end query.Point) bool { return end.Kind != points.Unrecorded && span.Holds(end.Time) }
	for _, g := range groups {
		for _, field := range g.Fields {
			switch row := field.Rows[0]; {
			case shows(row.First) || shows(row.Last):
				s.visible.add(numbers[g.Tags])
			case row.Last.Time >= span.Min && row.First.Time <= span.Max:
				doubtful = append(doubtful, g.Tags)
			}
		}
	}
	return slices.Compact(doubtful), err
}
