package bench

import (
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

	sum := m.sum(0, 7, shown)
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

func TestEachTurbineAndEachSiteHasOneRule(t *testing.T) {
	m := &fleetModel{feed: turbines.Feed{Gateways: 3}}
	seen := map[bool][]int{}
	for turn := range m.feed.Turbines() + m.feed.Gateways {
		p, n := m.rule(turn)
		if seen[p.oneSite] = append(seen[p.oneSite], n); p.oneSite == p.oneTurbine || n != len(seen[p.oneSite])-1 {
			t.Fatalf("turn %d has number %d of %+v", turn, n, p)
		}
	}
	if len(seen[true]) != m.feed.Gateways {
		t.Errorf("%d sites have a rule", len(seen[true]))
	}
}

func TestASitesCutSecondIsTheSumOfItsTurbines(t *testing.T) {
	start := time.Unix(6000, 0)
	m := &fleetModel{feed: turbines.Feed{Shape: turbines.Shapes()[0], Gateways: 3, Start: start.UnixNano()}}
	m.extend(start, start.Add(3*time.Second), time.Second)
	span := model.Span{Min: start.Add(700 * time.Millisecond).UnixNano(), Max: start.Add(2300 * time.Millisecond).UnixNano()}
	var want summary
	for turbine := range m.perSite() {
		want.add(m.sum(1, m.perSite()+turbine, span))
	}
	if got := m.sum(1, everyTurbine, span); want.count == 0 || got.count != want.count || got.sum != want.sum {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
