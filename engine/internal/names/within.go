package names

import (
	"context"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// includeWithin adds the series that have a point within a span, from legs that may pass its ends by a part of a window.
func (s *seriesLookup) includeWithin(ctx context.Context, table string, legs []query.Leg, span model.Span) error {
	inside, cut := planner.Split(span, legs)
	if err := s.includeAll(ctx, table, inside); err != nil {
		return err
	}
	doubts := make([]bitset, len(cut))
	for i, window := range cut {
		certain := slices.Clone(s.visible)
		if err := s.includeAll(ctx, table, []query.Leg{window}); err != nil {
			return err
		}
		candidates := slices.Collect(s.visible.without(certain))
		s.visible = certain
		if err := s.place(ctx, table, window, span, candidates, &doubts[i]); err != nil {
			return err
		}
	}
	for i, doubtful := range doubts {
		for range doubtful.without(s.visible) {
			return planner.RefuseCut(span, cut[i:i+1])
		}
	}
	return nil
}

// place judges some series of a cut window by the first and last times of their fields. Each becomes visible, doubtful or neither.
func (s *seriesLookup) place(ctx context.Context, table string, window query.Leg, span model.Span, candidates []int, doubtful *bitset) error {
	if len(candidates) == 0 {
		return nil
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
				doubtful.add(numbers[g.Tags])
			}
		}
	}
	return err
}
