package bench

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

func TestAPanelsJudgeAllowsOnlyUnsettledPointsToBeMissing(t *testing.T) {
	start := time.Unix(6000, 0)
	m := &fleetModel{feed: turbines.Feed{Shape: turbines.Shapes()[0], Gateways: 3, Start: start.UnixNano()}}
	m.extend(start, start.Add(3*time.Second), time.Second)
	span := model.Span{Min: m.feed.Start, Max: m.ticks[2].span.Max}
	shown := model.Span{Min: span.Min, Max: span.Max - int64(100*time.Millisecond)}

	sum := m.sum(0, 0, 7, shown)
	means := []influxSeries{{Values: [][2]float64{{float64(start.UnixMilli()), float64(sum.sum) / float64(100*sum.count)}}}}
	latest := make([]influxSeries, m.feed.Turbines())
	for turbine, at := range m.lastTimes(shown.Max) {
		latest[turbine].Tags.Turbine = turbines.Turbine(turbine)
		latest[turbine].Values = [][2]float64{{float64(at / 1e6), float64(m.feed.Hundredths(turbines.Line{Turbine: turbine, Time: at}, 0)) / 100}}
	}
	p := panel{fleetModel: m, step: time.Minute, oneTurbine: true}
	for settled, right := range map[int64]bool{span.Min: true, shown.Max: true, span.Max: false} {
		for _, err := range []error{p.judgeMeans(means, 7, span, settled), p.judgeLatest(latest, span, settled)} {
			if (err == nil) != right {
				t.Errorf("with the points up to %d shown and those up to %d settled: %v", shown.Max, settled, err)
			}
		}
	}
}

func TestTheJudgesOfSelectorsDemandTheRightPoints(t *testing.T) {
	start := time.Unix(6000, 0)
	m := &fleetModel{feed: turbines.Feed{Shape: turbines.Shapes()[0], Gateways: 1, Start: start.UnixNano()}}
	m.extend(start, start.Add(2*time.Second), time.Second)
	p, span := panel{fleetModel: m, field: 3, site: "s0"}, model.Span{Min: m.feed.Start, Max: m.ticks[1].span.Max}
	peaks, means := make([]influxSeries, m.perSite()), make([]rankedTurbine, m.perSite())
	for turbine := range peaks {
		at, value := p.peakOf(turbine, span)
		peaks[turbine].Tags.Turbine, peaks[turbine].Values = turbines.Turbine(turbine), influxRows{{float64(at / 1e6), float64(value) / 100}}
		sum := m.sum(p.field, 0, turbine, span)
		means[turbine] = rankedTurbine{turbine, float64(sum.sum) / float64(100*sum.count)}
	}
	slices.SortFunc(means, func(a, b rankedTurbine) int { return cmp.Compare(b.mean, a.mean) })
	best := means[0].turbine
	if err := errors.Join(p.judgePeaks(peaks, 7, span, span.Max), p.judgeRanking(means[:ranked], best, span, span.Max)); err != nil {
		t.Error(err)
	}
	peaks[7].Values[0][0]++
	if p.judgePeaks(peaks, 7, span, span.Max) == nil || p.judgeRanking(means[1:1+ranked], best, span, span.Max) == nil {
		t.Error("a wrong time or a missing turbine has passed")
	}
}

func TestASitesCutSecondIsTheSumOfItsTurbines(t *testing.T) {
	start := time.Unix(6000, 0)
	m := &fleetModel{feed: turbines.Feed{Shape: turbines.Shapes()[0], Gateways: 3, Start: start.UnixNano()}}
	m.extend(start, start.Add(3*time.Second), time.Second)
	span := model.Span{Min: start.Add(700 * time.Millisecond).UnixNano(), Max: start.Add(2300 * time.Millisecond).UnixNano()}
	var want summary
	for turbine := range m.perSite() {
		want.add(m.sum(0, 1, m.perSite()+turbine, span))
	}
	if got := m.sum(0, 1, everyTurbine, span); want.count == 0 || got.count != want.count || got.sum != want.sum {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
