package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/level"
)

// checkDeviations holds each window's against the points that its sum names. The range is a condition of InfluxQL.
func (p *player) checkDeviations(table, within string, window time.Duration) error {
	rows, refused, err := p.node.selectRows(fmt.Sprintf("SELECT sum(v), stddev(v) FROM %q WHERE %s GROUP BY time(%dns) fill(none)", table, within, window))
	switch {
	case err != nil:
		return err
	case isOutweighed(refused), strings.Contains(refused, "did not record") && p.firstLevel < level.Seven:
		return nil
	case refused != "":
		return fmt.Errorf("%s shows no deviation: %s", table, refused)
	}
	for _, row := range rows {
		points := p.values.named(uint64(row[1]), time.UnixMilli(int64(row[0])).Sub(p.start))
		if want := meaning.Deviation(p.values.readings(points)); !(math.Abs(row[2]-want) <= 1e-12*want) {
			return fmt.Errorf("%s takes %v for the deviation of %v, which is %v", table, row[2], points, want)
		}
		if len(points) > 1 {
			p.Reached["a rollup shows a deviation"] = true
		}
	}
	return nil
}

// detailing is what the orders for a rollup of raw points say of its integral, states and percentiles.
type detailing struct {
	// option is the field of the request that names them, if there is one.
	option string
	// asked is set once an order has asked for them, and lapsed once one that was accepted has not.
	asked, lapsed bool
	// retracted is set once they have been forgotten by mistake.
	retracted bool
}

func (p *player) setDetailing(w words) error {
	p.detailing.option = map[string]string{"ask": "details", "forget": "forget"}[w[0]]
	return nil
}

// addTo completes the request for a rollup of raw points.
func (d *detailing) addTo(request fields) {
	if v := []string{"v"}; d.option != "" {
		request[d.option] = fields{"integral": v, "states": v, "percentiles": v}
	}
}

func (d *detailing) noteAccepted() {
	d.asked, d.lapsed = d.asked || d.option == "details", d.lapsed || d.option != "details"
}

// WithDetails returns a history whose rollups keep details. In one of two they are also added and forgotten on the way.
func WithDetails(h History, seed uint64) History {
	r, steady := rand.New(rand.NewPCG(seed, 7)), seed%2 == 0
	detailed, set := History{}, ""
	for _, step := range h {
		if strings.HasPrefix(step, "rollup "+raw+" ") {
			set = step
		}
		switch {
		case step == set && steady:
			detailed = append(detailed, "details ask")
		case step == set:
			detailed = append(detailed, "details "+[]string{"ask", "forget", "omit"}[r.IntN(3)])
		case set != "" && !steady && strings.HasPrefix(step, "write ") && r.IntN(4) == 0:
			detailed = append(detailed, "details "+[]string{"ask", "ask", "forget"}[r.IntN(3)], set)
		}
		detailed = append(detailed, step)
	}
	return detailed
}

// checkDetails holds the integral, a state and a percentile of each series in each window against the points that its sums name.
func (p *player) checkDetails(table, within string, window time.Duration, points []meaning.Point) error {
	if !p.detailing.asked {
		return nil
	}
	states := map[string]float64{}
	for _, r := range p.values.readings(points) {
		states[r.Series] = cmp.Or(states[r.Series], r.Value)
	}
	for _, series := range slices.Sorted(maps.Keys(states)) {
		rows, refused, err := p.node.selectRows(fmt.Sprintf("SELECT sum(v), integral(v), duration_in(v, %.0f), percentile(v, 50) FROM %q "+
			"WHERE turbine = '%s' AND %s GROUP BY time(%dns) fill(none)", states[series], table, series, within, window))
		switch {
		case err != nil:
			return err
		case isOutweighed(refused), strings.Contains(refused, "did not record") && p.detailing.lapsed:
			continue
		case refused != "":
			return fmt.Errorf("%s shows no details: %s", table, refused)
		}
		if err := p.compareDetails(rows, window, states[series]); err != nil {
			return fmt.Errorf("%s takes %w", table, err)
		}
	}
	return nil
}

func (p *player) compareDetails(rows [][]float64, window time.Duration, state float64) error {
	startOf := func(row []float64) meaning.Time { return time.UnixMilli(int64(row[0])).Sub(p.start) }
	var all []meaning.Point
	for _, row := range rows {
		all = append(all, p.values.named(uint64(row[1]), startOf(row))...)
	}
	slices.SortFunc(all, byTime)
	line, counted := p.values.readings(all), 0.0
	for _, row := range rows {
		step := meaning.Span{From: startOf(row), To: startOf(row) + window}
		own := p.values.readings(p.values.named(uint64(row[1]), step.From))
		if want := meaning.Area(line, step); !(math.Abs(row[2]-want) <= 1e-9*want) {
			return fmt.Errorf("%v for the integral at %v of %v, which is %v", row[2], step.From, line, want)
		}
		if want := meaning.TimeIn(line, state, step).Seconds(); !(math.Abs(row[3]-want) <= 1e-9*want) {
			return fmt.Errorf("%v for the time in state %v at %v of %v, which is %v", row[3], state, step.From, line, want)
		}
		if want := meaning.LowerMedian(own); !(math.Abs(row[4]-want) <= want/100) {
			return fmt.Errorf("%v for the percentile of %v, which is %v", row[4], own, want)
		}
		counted += row[2]
		if len(own) > 2 {
			p.Reached["a rollup shows details"] = true
		}
	}
	if want := meaning.Area(line, meaning.Span{From: meaning.Always, To: meaning.Never}); !(math.Abs(counted-want) <= 1e-9*want) {
		return fmt.Errorf("%v for the integral in all of %v, which is %v", counted, line, want)
	}
	return nil
}
