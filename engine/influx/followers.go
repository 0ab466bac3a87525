package influx

import (
	"cmp"
	"strings"
	"time"

	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// follower is given each value of a series in turn. It returns the function's value there, which may be null.
type follower func(points.Point) points.Point

func newFollower(c *influxql.Call, step time.Duration) follower {
	name, nonNegative := strings.CutPrefix(c.Name, "non_negative_")
	switch name {
	case "difference":
		return changes(nonNegative, func(change points.Point, _ float64) points.Point { return change })
	case "derivative":
		unit := float64(unitOf(c, cmp.Or(step, time.Second)))
		return changes(nonNegative, func(change points.Point, nanoseconds float64) points.Point {
			return floatAt(0, asNumber[float64](change)/(nanoseconds/unit))
		})
	case "elapsed":
		return elapsed(unitOf(c, time.Nanosecond))
	case "cumulative_sum":
		return runningSum()
	}
	average := newAverage(c)
	return func(p points.Point) points.Point {
		average.AggregateFloat(&eval.FloatPoint{Time: p.Time, Value: asNumber[float64](p)})
		for _, value := range average.Emit() {
			return floatAt(0, value.Value)
		}
		return points.Point{}
	}
}

// changes compares each value with the one before it. Of the points of one instant, only the first counts.
func changes(nonNegative bool, scale func(change points.Point, nanoseconds float64) points.Point) follower {
	var last points.Point
	return func(p points.Point) points.Point {
		before := last
		if before.Kind != 0 && before.Time == p.Time {
			return points.Point{}
		}
		last = p
		if before.Kind == 0 || nonNegative && asNumber[float64](subtract(p, before)) < 0 {
			return points.Point{}
		}
		return scale(subtract(p, before), distance(before.Time, p.Time))
	}
}

func elapsed(unit time.Duration) follower {
	var last points.Point
	return func(p points.Point) (passed points.Point) {
		if last.Kind != 0 {
			passed = pointOf((p.Time - last.Time) / int64(unit))
		}
		last = p
		return passed
	}
}

func runningSum() follower {
	var sum runningTotal
	return func(p points.Point) points.Point {
		sum.add(p)
		return sum.value()
	}
}

// average is one of InfluxDB's moving averages and oscillators.
type average interface {
	eval.FloatPointAggregator
	eval.FloatPointEmitter
}

func newAverage(c *influxql.Call) average {
	period, hold := integerArgument(c, 1, 0), integerArgument(c, 2, -1)
	switch c.Name {
	case "exponential_moving_average":
		return warmedUp(eval.NewExponentialMovingAverageReducer, c, "exponential")
	case "double_exponential_moving_average":
		return warmedUp(eval.NewDoubleExponentialMovingAverageReducer, c, "exponential")
	case "triple_exponential_moving_average":
		return warmedUp(eval.NewTripleExponentialMovingAverageReducer, c, "exponential")
	case "triple_exponential_derivative":
		return warmedUp(eval.NewTripleExponentialDerivativeReducer, c, "exponential")
	case "relative_strength_index":
		return warmedUp(eval.NewRelativeStrengthIndexReducer, c, "exponential")
	case "chande_momentum_oscillator":
		return warmedUp(eval.NewChandeMomentumOscillatorReducer, c, "none")
	case "kaufmans_efficiency_ratio":
		return eval.NewKaufmansEfficiencyRatioReducer(period, hold)
	case "kaufmans_adaptive_moving_average":
		return eval.NewKaufmansAdaptiveMovingAverageReducer(period, hold)
	}
	return eval.NewFloatMovingAverageReducer(period)
}

// warmups has the library's numbers for the ways to begin an average. It does not export their type.
var warmups = map[string]int8{"none": -1, "exponential": 0, "simple": 1}

func warmedUp[W ~int8, A average](build func(period, hold int, warmup W) A, c *influxql.Call, warmup string) average {
	if given, ok := c.Args[len(c.Args)-1].(*influxql.StringLiteral); ok {
		warmup = given.Val
	}
	return build(integerArgument(c, 1, 0), integerArgument(c, 2, -1), W(warmups[warmup]))
}
