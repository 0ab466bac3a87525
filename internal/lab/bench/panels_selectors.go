package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

// selector is what a panel with no steps shows.
type selector int

const (
	latest  selector = iota + 1 // the last value of every turbine
	peaks                       // the maximum of each of a site's turbines, with its time
	ranking                     // the turbines with the highest means
)

const ranked = 10

// sampleOf picks the row or the turbine to check in full, where to check all would cost far more than the answer did.
func sampleOf(span model.Span) int { return int(span.Max / 1e6 % stride) }

func (p panel) judgeLatest(all []influxSeries, span model.Span, settled int64) error {
	earliest := p.lastTimes(settled)
	for _, series := range all {
		line := turbines.Line{Turbine: numberIn(series.Tags.Turbine), Time: int64(series.Values[0][0]) * 1e6}
		if line.Time >= p.feed.Start { // The answer leaves out the part of a millisecond by which the gateway's clock is off.
			line.Time += int64(line.Turbine/p.perSite()) * int64(time.Second) / int64(p.feed.Gateways) % 1e6
		}
		if line.Time < earliest[line.Turbine] || line.Time > span.Max || series.Values[0][1] != float64(p.feed.Hundredths(line, p.field))/100 {
			return fmt.Errorf("%+v has %f, and reported at %d", series.Tags, series.Values, earliest[line.Turbine])
		}
		earliest[line.Turbine] = math.MaxInt64 // It may not come twice.
	}
	if len(all) != len(earliest) {
		return fmt.Errorf("it has %d turbines of %d", len(all), len(earliest))
	}
	return nil
}

// peakOf returns when a turbine first reached its maximum, and that in hundredths.
func (p panel) peakOf(turbine int, span model.Span) (at, most int64) {
	most = -1
	for _, t := range p.ticksIn(span) {
		for line := range p.lines(t, turbine/p.perSite(), turbine) {
			if value := p.feed.Hundredths(line, p.field); span.Holds(line.Time) && (value > most || value == most && line.Time < at) {
				at, most = line.Time, value
			}
		}
	}
	return at, most
}

// judgePeaks checks one row: it has the peak of the settled points, or else a higher value at a later time.
func (p panel) judgePeaks(all []influxSeries, sample int, span model.Span, settled int64) error {
	if len(all) != p.perSite() {
		return fmt.Errorf("it has %d turbines of %d", len(all), p.perSite())
	}
	series := all[sample%len(all)]
	turbine, at, value := numberIn(series.Tags.Turbine), int64(series.Values[0][0]), int64(math.Round(series.Values[0][1]*100))
	first, most := p.peakOf(turbine, model.Span{Min: span.Min, Max: settled})
	if value > most && at >= settled/1e6 {
		first, most = p.peakOf(turbine, spanAround(at*1e6, time.Millisecond))
	}
	if turbine/p.perSite() != numberIn(p.site) || at != first/1e6 || value != most {
		return fmt.Errorf("%+v has %f for %d at %d", series.Tags, series.Values, most, first)
	}
	return nil
}

type rankedTurbine struct {
	turbine int
	mean    float64
}

// parseRanking returns nothing for a body of another form.
func parseRanking(body []byte) (all []rankedTurbine) {
	var parsed struct {
		Results [1]struct{ Series [1]struct{ Values [][3]any } }
	}
	if json.Unmarshal(body, &parsed) != nil {
		return nil
	}
	for _, row := range parsed.Results[0].Series[0].Values {
		mean, _ := row[1].(float64)
		all = append(all, rankedTurbine{numberIn(fmt.Sprint(row[2])), mean})
	}
	return all
}

// judgeRanking checks each mean, and that one turbine which is left out has no higher one.
func (p panel) judgeRanking(top []rankedTurbine, sample int, span model.Span, settled int64) error {
	if len(top) != ranked {
		return fmt.Errorf("it has %d rows", len(top))
	}
	bounds := func(turbine int) (least, most summary) {
		site := turbine / p.perSite()
		return p.sum(p.field, site, turbine, model.Span{Min: span.Min, Max: settled}), p.sum(p.field, site, turbine, span)
	}
	other := sample % p.feed.Turbines()
	isRanked := slices.ContainsFunc(top, func(r rankedTurbine) bool { return r.turbine == other })
	otherLeast, otherMost := bounds(other)
	otherMost.sum = math.MaxInt64 // Any higher mean may pass it.
	for _, r := range top {
		if least, most := bounds(r.turbine); !mayBeMean(r.mean, least, most) || !isRanked && !mayBeMean(r.mean, otherLeast, otherMost) {
			return fmt.Errorf("it has %+v for a sum from %+v to %+v, and turbine %d has at least %+v", r, least, most, other, otherLeast)
		}
	}
	return nil
}
