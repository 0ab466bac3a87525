package query

import (
	"context"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Expired says that rows of a query's range are counted only in a rollup that the query cannot use.
const Expired = planner.Expired

// Leg is a span of one table that a query reads.
type Leg = planner.Leg

// Cut refuses a range that cuts a window whose raw points have expired.
type Cut = planner.Cut

// Unfit refuses a query that needs more detail than is left of its expired points.
type Unfit = planner.Unfit

// plan returns legs that count just the selected points, together with some rows that no leg can give, as from windows that the span cuts.
// Where the catalog cannot show that, it asks the files before it refuses. For only last values, the legs may also count points from before the span.
func (s *Snapshot) plan(ctx context.Context, selector Selector, how Aggregation, q planner.Query, tiers []planner.Tier) (legs []Leg, clipped []*partial, err error) {
	q.Discreet = len(s.scope.Tags) > 0
	if err := s.checkCurrent(ctx, selector, how, q, tiers); err != nil {
		return nil, nil, err
	}
	legs, err = planner.Plan(q, tiers)
	if err == nil {
		return legs, nil, nil
	}
	tiers = slices.Clone(tiers)
	if clipped, err = s.consultFiles(ctx, selector, how, q, tiers); err != nil {
		return nil, nil, err
	}
	asked := q.Span
	var cut []Leg
	for _, window := range planner.CutWindows(q, tiers) {
		times, err := s.timesIn(ctx, selector, window)
		switch {
		case err != nil:
			return nil, nil, err
		case times.Max < asked.Min || times.Min > asked.Max:
			q.Span = planner.Without(q.Span, window.Span)
			continue
		case times.Max <= asked.Max && (times.Min >= asked.Min || how.onlyLast()):
			q.Span = planner.With(q.Span, window.Span)
			continue
		}
		switch rows, err := s.clip(ctx, selector, how, window); {
		case err != nil:
			return nil, nil, err
		case rows == nil:
			cut = append(cut, window)
		default:
			q.Span, clipped = planner.Without(q.Span, window.Span), append(clipped, rows)
		}
	}
	if len(cut) > 0 {
		return nil, nil, planner.RefuseCut(selector.Span, cut)
	}
	legs, err = planner.Plan(q, tiers)
	return legs, clipped, err
}

// consultFiles takes from the tiers what stands in a query's way, as far as their files show that it does not bear on the query.
// It returns the rows that the tiers then lack.
func (s *Snapshot) consultFiles(ctx context.Context, selector Selector, how Aggregation, q planner.Query, tiers []planner.Tier) ([]*partial, error) {
	if err := s.clearSurplus(ctx, selector, tiers); err != nil {
		return nil, err
	}
	if err := s.dismissRivals(ctx, selector, q, tiers); err != nil {
		return nil, err
	}
	rows, err := s.completeWidened(ctx, selector, how, q, tiers)
	if err != nil {
		return nil, err
	}
	if err := s.dismissEmpty(ctx, selector, q, tiers); err != nil || !how.onlyLast() {
		return rows, err
	}
	return rows, s.dismissOlder(ctx, selector, how, q, tiers)
}

// clearSurplus lets a query read the windows whose surplus is only of series that it does not select.
func (s *Snapshot) clearSurplus(ctx context.Context, selector Selector, tiers []planner.Tier) error {
	for i, t := range tiers {
		if len(t.SurplusOf) == 0 {
			continue
		}
		tiers[i].Surplus = nil
		for _, span := range t.Surplus {
			counts, err := s.sumUp(ctx, selector.carrying(t.SurplusOf), Totals, Leg{Table: t.Table, Grain: t.Grain, Span: span})
			if err != nil {
				return err
			}
			if len(counts) > 0 {
				tiers[i].Surplus = append(tiers[i].Surplus, span)
			}
		}
	}
	return nil
}

// carrying returns a selector of only those series that have one of some sets of tags.
func (s *Selector) carrying(sets []map[string]string) Selector {
	return s.onlyOf(func(series points.Series) bool { return slices.ContainsFunc(sets, series.Carries) })
}

// onlyOf returns a selector of only those series that pass a test too.
func (s *Selector) onlyOf(passes func(points.Series) bool) Selector {
	narrow := *s
	narrow.MatchKey = ""
	narrow.Match = func(ctx context.Context, series points.Series) bool {
		return passes(series) && (s.Match == nil || s.Match(ctx, series))
	}
	return narrow
}

// dismissEmpty sets aside the windows that are in a query's way, up to the first that may have one of its points at an instant which no table can answer for.
func (s *Snapshot) dismissEmpty(ctx context.Context, selector Selector, q planner.Query, tiers []planner.Tier) error {
	for _, windows := range planner.Obstacles(q, tiers) {
		counts, err := s.sumUp(ctx, selector, Totals, windows)
		if model.ReasonOf(err) == model.Invalid { // They are too many to read, and the plan's own refusal says more.
			return nil
		}
		if err != nil {
			return err
		}
		if len(counts) == 0 {
			dismiss(tiers, windows)
			continue
		}
		times, err := s.timesIn(ctx, selector, windows)
		if err != nil || !planner.Confine(q, tiers, windows, times) {
			return err
		}
	}
	return nil
}

// dismissOlder is dismissEmpty for last values. It sets aside windows if each of their lines has a value after all that are in the way.
func (s *Snapshot) dismissOlder(ctx context.Context, selector Selector, how Aggregation, q planner.Query, tiers []planner.Tier) error {
	obstacles, after := planner.Obstacles(q, tiers), selector
	for _, windows := range obstacles {
		if windows.Span.Max >= selector.Span.Max {
			return nil
		}
		after.Span.Min = max(after.Span.Min, windows.Span.Max+1)
	}
	if after.Span == selector.Span {
		return nil
	}
	groups, err := s.aggregate(ctx, after, how, slices.Clone(tiers))
	if err != nil {
		return err
	}
	later := map[points.Series]Fields{}
	for _, g := range groups {
		later[g.Tags] = g.Fields
	}
	mayEndThere := func(g Group) bool {
		return slices.ContainsFunc(g.Fields, func(field FieldRows) bool { return later[g.Tags].Of(field.Name) == nil })
	}
	for _, windows := range obstacles {
		older, err := s.Ends(ctx, selector, how.GroupBy, windows)
		if err != nil || slices.ContainsFunc(older, mayEndThere) {
			return err
		}
		dismiss(tiers, windows)
	}
	return nil
}

func dismiss(tiers []planner.Tier, windows Leg) {
	tiers[planner.Place(tiers, windows.Table)].Dismiss(windows.Span)
}

// dismissRivals sets aside those rival windows that add nothing to the finer tables.
func (s *Snapshot) dismissRivals(ctx context.Context, selector Selector, q planner.Query, tiers []planner.Tier) error {
	for _, rival := range planner.Rivals(q, tiers) {
		i := planner.Place(tiers, rival.Table)
		redundant, err := s.isRedundant(ctx, selector, rival, tiers[:i])
		if err != nil {
			return err
		}
		if redundant {
			tiers[i].Dismiss(rival.Span)
		}
	}
	return nil
}

// isRedundant reports whether some windows have selected points only where the finer tables lack none, or sum up to the same as those do.
func (s *Snapshot) isRedundant(ctx context.Context, selector Selector, windows Leg, finer []planner.Tier) (bool, error) {
	own, err := s.sumUp(ctx, selector, Sums, windows)
	if err != nil || len(own) == 0 {
		return err == nil, err
	}
	times, err := s.timesIn(ctx, selector, windows)
	if err != nil || planner.AreWhole(times, finer) {
		return err == nil, err
	}
	legs, refusal := planner.Plan(planner.Query{Span: windows.Span}, finer)
	theirs, err := s.sumUp(ctx, selector, Sums, legs...)
	return refusal == nil && slices.EqualFunc(own, theirs, sameTotals), err
}

func sameTotals(a, b FieldRows) bool { return a.Name == b.Name && sameSums(a.Rows[0], b.Rows[0]) }

func sameSums(x, y *Row) bool {
	return x.Count == y.Count && x.Min == y.Min && x.Max == y.Max && isNear(x.Total(), y.Total(), float64(x.Count)*x.magnitude())
}

func (r *Row) magnitude() float64 { return max(math.Abs(r.Min), math.Abs(r.Max)) }

// isNear allows for the rounding of sums that were added in another order, and whose terms have some size in all.
func isNear(a, b, size float64) bool {
	const rounding = 1e-12
	return math.Abs(a-b) <= size*rounding
}

// timesIn bounds the times of a window's selected points. If it has none, the result ends before all times and begins after them.
func (s *Snapshot) timesIn(ctx context.Context, selector Selector, window Leg) (model.Span, error) {
	fields, err := s.sumUp(ctx, selector, First|Last, window)
	times := model.Span{Min: math.MaxInt64, Max: math.MinInt64}
	for _, field := range fields {
		times = planner.With(times, model.Span{Min: field.Rows[0].First.Time, Max: field.Rows[0].Last.Time})
	}
	return times, err
}

// Ends returns the first and last points in some windows, for each group of some tags, which must be in order.
// One that a window lacks is Unrecorded, and has the time of that window's edge.
func (s *Snapshot) Ends(ctx context.Context, selector Selector, groupBy []string, windows Leg) ([]Group, error) {
	total, err := s.execute(ctx, selector, Aggregation{GroupBy: groupBy, Needs: First | Last}, []Leg{windows})
	if err != nil {
		return nil, err
	}
	return total.result(), nil
}

// sumUp returns one row for each field that has a selected point in some legs.
func (s *Snapshot) sumUp(ctx context.Context, selector Selector, needs Needs, legs ...Leg) (Fields, error) {
	total, err := s.execute(ctx, selector, Aggregation{Needs: needs}, legs)
	if err != nil || len(total.order) == 0 {
		return nil, err
	}
	return total.result()[0].Fields, nil
}
