package query

import (
	"context"
	"iter"

	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// A widened delete takes a series from all of a window, and from less of a finer rollup's time. If that rollup has expired in a part
// of the window, each has points that the other lacks. The window then answers for its own series, and the finer tables for the rest.

// completeWidened has such windows answer in the tiers, and returns the rows of the series that they lack.
func (s *Snapshot) completeWidened(ctx context.Context, selector Selector, how Aggregation, q planner.Query, tiers []planner.Tier) (rows []*partial, _ error) {
	how.Needs |= how.Optional
	for _, windows := range planner.Completable(q, tiers) {
		finer := tiers[:planner.Place(tiers, windows.Table)]
		for window := range eachWindow(windows) {
			within := q
			within.Span = model.Span{Min: max(q.Span.Min, window.Span.Min), Max: min(q.Span.Max, window.Span.Max)}
			legs, refusal := planner.Plan(within, finer)
			if refusal != nil {
				continue // The window stays in the way, and the query's own plan says so.
			}
			others, err := s.seriesNotIn(ctx, selector, window)
			if err != nil {
				return nil, err
			}
			rest, err := s.execute(ctx, others, how, legs)
			if err != nil {
				return nil, err
			}
			rows = append(rows, rest.partial())
			planner.Complete(tiers, window)
		}
	}
	return rows, nil
}

// seriesNotIn narrows a selector to the series of which a window has no row.
func (s *Snapshot) seriesNotIn(ctx context.Context, selector Selector, window Leg) (Selector, error) {
	const entryBytes = 64
	present := map[points.Series]bool{}
	err := s.readTable(ctx, window.Table, selector.within(window.Span), func(ctx context.Context, l listed) error {
		var spelling []byte
		return l.inTurn(ctx, func(g *reading.Group) error {
			bytes := 0
			for _, run := range g.Runs {
				spelling = g.AppendSeries(spelling[:0], run.From)
				present[points.Series(spelling)], bytes = true, bytes+entryBytes+len(spelling)
			}
			return s.Grow(int64(bytes))
		})
	})
	return selector.onlyOf(func(series points.Series) bool { return !present[series] }), err
}

// eachWindow yields the single windows of a leg.
func eachWindow(windows Leg) iter.Seq[Leg] {
	return func(yield func(Leg) bool) {
		one := windows
		one.Span = points.Window(windows.Span.Min, windows.Grain)
		for yield(one) && one.Span.Max < windows.Span.Max {
			one.Span = points.Window(one.Span.Max+1, windows.Grain)
		}
	}
}
