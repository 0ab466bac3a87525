package influx

import (
	"cmp"
	"math"
	"slices"

	"github.com/influxdata/influxql"
)

// forecast applies holt_winters.
func (e *evaluation) forecast(c *influxql.Call, from stream) stream {
	return func(yield func(sample) bool) {
		given := e.collect(from, 0)
		if len(given) == 0 || e.meter.err != nil {
			return
		}
		slices.SortStableFunc(given, func(a, b sample) int { return cmp.Compare(a.Time, b.Time) })
		first, last, every := given[0].Time, given[len(given)-1].Time, int64(e.plan.step.Every)
		numberOf := func(at int64) float64 { return math.Round(distance(first, at) / float64(every)) }
		if numberOf(last) > maxForecastSteps {
			_ = e.meter.fail(errLongForecast)
			return
		}
		ahead, season := integerArgument(c, 1, 0), integerArgument(c, 2, 0)
		if season < 2 {
			season = 0
		}
		method := smoothing{season: season, meter: &e.meter, observed: slices.Repeat([]float64{math.NaN()}, int(numberOf(last))+1)}
		for _, s := range slices.Backward(given) { // Of two values in one step, the first counts.
			method.observed[int(numberOf(s.Time))] = asNumber[float64](s.Point)
		}
		known := len(method.observed)
		if min(len(given), known) < max(2, season) || ahead <= 0 {
			return
		}
		series := make([]float64, known+ahead)
		method.run(method.fit(), series)
		origin, shownFrom := first, 0
		if c.Name != "holt_winters_with_fit" { // The steps go on from the last, which a change of the clocks may have moved.
			origin, shownFrom = last-int64(known-1)*every, known
		}
		var values []sample
		for step := shownFrom; step < len(series) && e.meter.err == nil; step++ {
			if !math.IsNaN(series[step]) {
				values = append(values, sample{Point: floatAt(origin+int64(step)*every, series[step])})
			}
		}
		slices.Values(e.inOrder(values))(yield)
	}
}
