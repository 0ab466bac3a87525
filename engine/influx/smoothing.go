package influx

import (
	"math"

	"github.com/influxdata/influxdb/query/neldermead"
)

// smoothing is the method of Holt and Winters, with a damped trend and a season that multiplies. Its starting values and its
// order of seasons are InfluxDB's, so that forecasts agree. InfluxDB's own cannot be stopped, and a fit can take minutes.
type smoothing struct {
	// observed has a value for each step, which is NaN if the step is empty.
	observed []float64
	// season is the number of steps in one, or zero for none.
	season int
	meter  *meter
}

// These are positions in the vector that is fitted. The first four are weights between 0 and 1.
const (
	levelWeight = iota
	trendWeight
	seasonWeight
	damping
	firstLevel
	firstTrend
	firstFactors
)

// fit searches from each corner of a grid of weights, and returns the best vector. That means nothing once the meter has failed.
func (s smoothing) fit() (best []float64) {
	const tolerance = 1e-4
	search, start, least := neldermead.New(), s.guess(), math.Inf(1)
	fitted := make([]float64, len(s.observed))
	cost := func(vector []float64) float64 {
		if s.meter.work(len(fitted)+len(vector)) != nil {
			search.MaxIterations = 0
			return 0
		}
		s.run(vector, fitted)
		return s.squaredError(fitted)
	}
	for corner := range 1 << firstLevel {
		for weight := range firstLevel {
			start[weight] = [2]float64{0.3, 0.7}[corner>>(damping-weight)&1]
		}
		if found, vector := search.Optimize(cost, start, tolerance, 1); best == nil || found < least {
			best, least = vector, found
		}
	}
	return best
}

// guess takes the level from the first season, and the trend from how the second differs.
func (s smoothing) guess() []float64 {
	vector, y := make([]float64, firstFactors+s.season), s.observed
	if s.season == 0 {
		vector[firstLevel], vector[firstTrend] = y[0]/2, orZero(y[1]-y[0])/2
		return vector
	}
	for i, value := range y[:s.season] {
		vector[firstLevel] += orZero(value) * (1 / float64(s.season))
		if next := i + s.season; next < len(y) {
			vector[firstTrend] += orZero(y[next]-value) * (1 / float64(s.season*s.season))
		}
	}
	for i, value := range y[:s.season] {
		if !math.IsNaN(value) {
			vector[firstFactors+i] = value / vector[firstLevel]
		}
	}
	return vector
}

func orZero(value float64) float64 {
	if math.IsNaN(value) {
		return 0
	}
	return value
}

// run fills a series from its first observed value on. It changes the vector as it goes, on which InfluxDB's results depend.
func (s smoothing) run(vector, series []float64) {
	for weight := range firstLevel {
		vector[weight] = min(max(vector[weight], 0), 1)
	}
	level, trend, factors := vector[firstLevel], vector[firstTrend], vector[firstFactors:]
	damp := vector[damping]
	reach := damp
	series[0] = s.observed[0]
	for step := 1; step < len(series); step++ {
		own, coming, before, expected := 1.0, 1.0, series[step-1], level+damp*trend
		if s.season > 0 {
			place := 2 * (step - 1) % s.season
			own, coming = factors[place], factors[(place+step)%s.season]
			factors[place] = blend(vector[seasonWeight], before/expected, own)
		}
		next := blend(vector[levelWeight], before/own, expected)
		level, trend = next, vector[trendWeight]*(next-level)+(1-vector[trendWeight])*damp*trend
		series[step] = (level + reach*trend) * coming
		reach += math.Pow(damp, float64(step))
	}
}

func blend(weight, fresh, old float64) float64 { return weight*fresh + (1-weight)*old }

func (s smoothing) squaredError(fitted []float64) (sum float64) {
	for step, value := range s.observed {
		if math.IsNaN(value) {
			continue
		}
		if math.IsNaN(fitted[step]) {
			return math.Inf(1)
		}
		sum += (fitted[step] - value) * (fitted[step] - value)
	}
	return sum
}
