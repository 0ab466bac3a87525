package influx

import (
	"math"
	"time"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// function says how one of InfluxQL's functions of many points is planned. InfluxDB's compiler has checked its arguments.
type function struct {
	shape shape
	takes takes
	// counts is set if its result does not depend on the types of its values.
	counts bool
	// holds is set if it keeps all points of a step.
	holds bool
}

type shape int

const (
	// summarizing functions give one value for a step, and their empty steps are filled. Listing ones give several.
	summarizing shape = iota
	listing
	// comparing functions go from each value to the next, and so need the step before the range. Accumulating ones do not.
	comparing
	accumulating
	integrating
	forecasting
)

// takes orders what functions accept, from the most to the least.
type takes int

const (
	anyValue takes = iota
	// numbersFirst takes strings only from a field that has nothing else.
	numbersFirst
	noStrings
	onlyNumbers
)

var functions = map[string]function{
	"count": {counts: true}, "first": {}, "last": {}, "mode": {holds: true},
	"min": {takes: noStrings}, "max": {takes: noStrings},
	"sum": {takes: onlyNumbers}, "mean": {takes: onlyNumbers}, "spread": {takes: onlyNumbers},
	"median": {takes: onlyNumbers, holds: true}, "stddev": {takes: onlyNumbers, holds: true}, "percentile": {takes: onlyNumbers, holds: true},

	"distinct": {shape: listing, holds: true}, "sample": {shape: listing},
	"top": {shape: listing, takes: onlyNumbers}, "bottom": {shape: listing, takes: onlyNumbers},

	"elapsed":    {shape: comparing, counts: true},
	"derivative": rate, "non_negative_derivative": rate, "difference": rate, "non_negative_difference": rate,
	"moving_average": rate, "exponential_moving_average": rate, "double_exponential_moving_average": rate,
	"triple_exponential_moving_average": rate, "triple_exponential_derivative": rate, "relative_strength_index": rate,
	"kaufmans_efficiency_ratio": rate, "kaufmans_adaptive_moving_average": rate, "chande_momentum_oscillator": rate,

	"cumulative_sum":        {shape: accumulating, takes: onlyNumbers},
	"integral":              {shape: integrating, takes: onlyNumbers},
	durationIn:              {shape: integrating, counts: true},
	"holt_winters":          {shape: forecasting, takes: onlyNumbers},
	"holt_winters_with_fit": {shape: forecasting, takes: onlyNumbers},
}

var rate = function{shape: comparing, takes: onlyNumbers}

// chainOf returns a call and those that it is applied to, from the outside in. The last is applied to a field.
func chainOf(c *influxql.Call) []*influxql.Call {
	if inner, ok := c.Args[0].(*influxql.Call); ok {
		return append([]*influxql.Call{c}, chainOf(inner)...)
	}
	return []*influxql.Call{c}
}

func checkCall(outermost *influxql.Call) error {
	if _, ok := innermost(outermost).(*influxql.VarRef); !ok {
		return model.Refuse(model.Invalid, "expected field argument in %s()", outermost.Name)
	}
	for _, c := range chainOf(outermost) {
		f, known := functions[c.Name]
		switch count := countOf(c); {
		case !known:
			return model.Refuse(model.Invalid, "unsupported call: %s within %s: compute it in a subquery", c.Name, outermost.Name)
		case f.shape == forecasting && count > maxForecastCount:
			return model.Refuse(model.Invalid, "holt_winters takes numbers of points up to %d", maxForecastCount)
		case c.Name == "chande_momentum_oscillator" && integerArgument(c, 1, 0) == 1: // The library would panic.
			return model.Refuse(model.Invalid, "chande_momentum_oscillator needs a period of at least 2")
		case count > maxCount:
			return model.Refuse(model.Invalid, "a function is asked for %d points, and the limit is %d", count, maxCount)
		}
	}
	return nil
}

// countOf returns the largest number of points that a call is given, of which it may hold as many.
func countOf(c *influxql.Call) (count int) {
	if c.Name == "percentile" || c.Name == durationIn {
		return 0
	}
	for i := range c.Args {
		count = max(count, integerArgument(c, i, 0))
	}
	return count
}

func integerArgument(c *influxql.Call, position, otherwise int) int {
	if position < len(c.Args) {
		if n, ok := c.Args[position].(*influxql.IntegerLiteral); ok {
			return int(n.Val)
		}
	}
	return otherwise
}

// unitOf returns the duration that a rate is given, if it has one.
func unitOf(c *influxql.Call, otherwise time.Duration) time.Duration {
	if unit, ok := c.Args[len(c.Args)-1].(*influxql.DurationLiteral); ok {
		return unit.Val
	}
	return otherwise
}

// rankedBy returns the tags in a call such as top(power, turbine, 3).
func rankedBy(c *influxql.Call) []influxql.Expr {
	if c.Name != "top" && c.Name != "bottom" {
		return nil
	}
	return c.Args[1 : len(c.Args)-1]
}

// takesOf returns what a chain of calls accepts of its field.
func takesOf(c call) takes {
	accepted := anyValue
	if c.inArithmetic {
		accepted = numbersFirst
	}
	for _, link := range chainOf(c.Call) {
		f := functions[link.Name]
		if f.counts {
			accepted = anyValue
		}
		accepted = max(accepted, f.takes)
	}
	return accepted
}

// stepsBack returns how many steps before its range an expression needs. A rate of single points needs none.
func stepsBack(expr influxql.Expr) int {
	c, ok := expr.(*influxql.Call)
	if !ok || len(c.Args) == 0 {
		return 0
	}
	if _, ofSteps := c.Args[0].(*influxql.Call); ofSteps && functions[c.Name].shape == comparing {
		return 1 + stepsBack(c.Args[0])
	}
	return stepsBack(c.Args[0])
}

func mostStepsBack(fields influxql.Fields) (most int) {
	influxql.WalkFunc(fields, func(n influxql.Node) {
		if c, ok := n.(*influxql.Call); ok {
			most = max(most, stepsBack(c))
		}
	})
	return most
}

// reachBack widens a span by some steps, at the end at which its rows begin.
func reachBack(span model.Span, step query.Step, steps int, ascending bool) model.Span {
	every, byCalendar := int64(step.Every), step.Months() > 0
	for range steps {
		switch {
		case ascending && byCalendar:
			span.Min = step.Of(max(step.Of(span.Min).Min, math.MinInt64+1) - 1).Min
		case byCalendar:
			span.Max = step.Of(min(step.Of(span.Max).Max, math.MaxInt64-1) + 1).Max
		case ascending:
			span.Min = max(span.Min, math.MinInt64+every) - every
		default:
			span.Max = min(span.Max, math.MaxInt64-every) + every
		}
	}
	return span
}
