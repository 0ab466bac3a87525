package influx

import (
	"cmp"
	"context"
	"math"
	"slices"

	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"
)

// forecast applies holt_winters. The library is given the numbers of steps in place of times, since it takes memory for
// each step between two values, and without end if their times overflow.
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
		withFit := c.Name == "holt_winters_with_fit"
		model := eval.NewFloatHoltWintersReducer(integerArgument(c, 1, 0), integerArgument(c, 2, 0), withFit, 1)
		for _, s := range given {
			model.AggregateFloat(&eval.FloatPoint{Time: int64(numberOf(s.Time)), Value: asNumber[float64](s.Point)})
		}
		origin := first
		if !withFit { // The steps go on from the last, which a change of the clocks may have moved.
			origin = last - int64(numberOf(last))*every
		}
		var values []sample
		for _, p := range e.fit(model) {
			values = append(values, sample{Point: floatAt(origin+p.Time*every, p.Value)})
		}
		slices.Values(e.inOrder(values))(yield)
	}
}

// fit can take minutes, and cannot be stopped. So it gives up the core for which other queries wait, and a node runs one at a time.
func (e *evaluation) fit(model *eval.FloatHoltWintersReducer) []eval.FloatPoint {
	e.meter.rest()
	select {
	case e.fitting <- struct{}{}:
	case <-e.meter.ctx.Done():
		_ = e.meter.fail(context.Cause(e.meter.ctx))
		return nil
	}
	defer func() {
		<-e.fitting
		_ = e.meter.resume() // The meter keeps its error.
	}()
	return model.Emit()
}
