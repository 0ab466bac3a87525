package influx

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// A panel's range begins at any instant, and so nearly always cuts a window once its raw points have expired. The step of
// that window then has no known value, and may have none at all. It is computed from the whole window, and each row that
// could depend on it is left out. Those rows lie at the ends of a series, so the others are a span: its sure times.

var never = model.Span{Min: math.MaxInt64, Max: math.MinInt64}

// aggregateAcrossCuts is Aggregate for a read whose range may cut windows. It leaves the selector with the span that it has read.
func (s *selection) aggregateAcrossCuts(ctx context.Context, r *read, selector *query.Selector, how query.Aggregation) ([]query.Group, error) {
	groups, err := s.snapshot.Aggregate(ctx, *selector, how)
	cut, isCut := errors.AsType[*query.Cut](err)
	if !isCut {
		return groups, err
	}
	if r.step.Every == 0 {
		selector.Span = overlap(selector.Span, cut.Between)
		return s.totalBetweenCuts(ctx, r, *selector, how, cut)
	}
	s.cut, r.sure, selector.Span = cut, cut.Between, cut.Widened
	return s.snapshot.Aggregate(ctx, *selector, how)
}

// sureSteps returns the times of a plan's rows to which no unsure point counts directly.
func (p *plan) sureSteps(ascending bool) model.Span {
	sure := model.AllTime()
	for _, r := range p.reads {
		sure = overlap(sure, r.sure)
	}
	if sure == model.AllTime() {
		return sure
	}
	cutsStart, cutsEnd := sure.Min > math.MinInt64, sure.Max < math.MaxInt64
	fills := p.step.Every > 0 && p.fill != influxql.NoFill && len(p.calls) > 0 && p.own.span.Min > math.MinInt64 // With no start, the first point sets the first step.
	shiftsPage := p.rows != (page{}) && (ascending && cutsStart || !ascending && cutsEnd) && (!fills || p.hasShape(comparing, listing, integrating))
	carriesRates := p.fill == influxql.PreviousFill && (len(p.calls) == 0 || len(p.calls) > 1 && p.hasShape(comparing))
	// A window that the range cuts tells its last point, so the line from there is known. A subquery's row does not.
	spansAll := p.hasShape(forecasting) || p.nested && p.hasShape(integrating) || p.step.Every == 0 && p.hasShape(summarizing, listing, integrating)
	if sure.Min > sure.Max || shiftsPage || carriesRates || spansAll {
		return never
	}
	if cutsStart && p.step.Every > 0 {
		sure.Min = p.step.Of(sure.Min-1).Max + 1
	}
	if cutsEnd && p.step.Every > 0 {
		sure.Max = p.step.Of(sure.Max+1).Min - 1
	}
	return sure
}

func (p *plan) hasShape(shapes ...shape) bool {
	return slices.ContainsFunc(p.calls, func(c call) bool {
		return slices.ContainsFunc(chainOf(c.Call), func(link *influxql.Call) bool { return slices.Contains(shapes, functions[link.Name].shape) })
	})
}

// certainty follows the sure times of one column of a series, while its values are computed.
type certainty struct {
	sure model.Span
	// hidden is set if a step outside those may have a value that was not computed, as where a subquery has dropped a row.
	hidden bool
}

func (c *certainty) doubtUpTo(at int64) { c.sure.Min = max(c.sure.Min, at+1) }

func (c *certainty) doubtFrom(at int64) { c.sure.Max = min(c.sure.Max, at-1) }

// noteFill is for a step that is filled from its neighbours, either of which may be null.
func (c *certainty) noteFill(at int64, fill influxql.FillOption, earlier, later sample) {
	if earlier.Kind == 0 {
		earlier.Time = math.MinInt64
	}
	if later.Kind == 0 {
		later.Time = math.MaxInt64
	}
	hasEarlier, hasLater := earlier.Kind != 0 || c.hidden, later.Kind != 0 || c.hidden
	linear := fill == influxql.LinearFill && hasEarlier && hasLater
	if (linear || fill == influxql.PreviousFill && hasEarlier) && earlier.Time < c.sure.Min {
		c.doubtUpTo(at)
	}
	if linear && later.Time > c.sure.Max {
		c.doubtFrom(at)
	}
}

// lookBack returns how many values before its own a function that goes from each to the next depends on.
func lookBack(c *influxql.Call) int {
	switch c.Name {
	case "derivative", "non_negative_derivative", "difference", "non_negative_difference", "elapsed":
		return 1
	case "moving_average":
		return countOf(c) - 1
	}
	return math.MaxInt
}

// follower returns a function that is given the time of each value which such a function takes, in the order of the answer.
func (c *certainty) follower(call *influxql.Call, ascending bool) func(at int64) {
	unsure := func(at int64) bool { return at < c.sure.Min }
	doubt, origin := c.doubtUpTo, int64(math.MinInt64)
	if !ascending {
		unsure = func(at int64) bool { return at > c.sure.Max }
		doubt, origin = c.doubtFrom, math.MaxInt64
	}
	dependent := 0
	if c.hidden && unsure(origin) {
		dependent = lookBack(call)
	}
	return func(at int64) {
		if unsure(at) {
			dependent = lookBack(call)
		} else if dependent > 0 {
			dependent--
			doubt(at)
		}
	}
}
