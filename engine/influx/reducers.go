package influx

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// reducer computes a function of the points of one step, of which it is given at least one.
type reducer interface {
	// add returns how many samples it keeps in a list.
	add(sample) (kept int)
	values() []sample
}

// newReducer takes the function's other arguments from the call.
func (e *evaluation) newReducer(name string, c *influxql.Call) reducer {
	switch name {
	case "count", "sum", "mean", "spread":
		return &totals{function: name}
	case "min", "max":
		return &picker{order: orders[name]}
	case "first", "last":
		return &endPicker{keep: keepers[name]}
	case "top", "bottom":
		return &ranker{order: orders[extremeOf[name]], count: countOf(c)}
	case "sample":
		return &sampler{random: e.random, count: countOf(c)}
	case "distinct":
		return &distinct{seen: map[points.Point]bool{}}
	case "percentile":
		percent := asNumber[float64](pointOf(influxql.Eval(c.Args[1], nil)))
		return &holder{compute: func(all []sample) []sample { return percentile(all, percent) }}
	case "median":
		return &holder{compute: median}
	case "mode":
		return &holder{compute: mode}
	}
	return &holder{compute: deviation}
}

// order is negative if it prefers the first of two samples.
type order func(a, b sample) int

// Of equal values the earlier is preferred.
var orders = map[string]order{
	"min": func(a, b sample) int { return cmp.Or(compare(a.Point, b.Point), cmp.Compare(a.Time, b.Time)) },
	"max": func(a, b sample) int { return cmp.Or(compare(b.Point, a.Point), cmp.Compare(a.Time, b.Time)) },
}

// keepers are the planner's own, since a rollup has stored their choice among the points of one instant.
var keepers = map[string]func(kept *points.Point, other points.Point){"first": (*points.Point).KeepFirst, "last": (*points.Point).KeepLast}

func only(p points.Point, at int64) []sample {
	p.Time = at
	return []sample{{Point: p}}
}

type totals struct {
	function    string
	count       int64
	least, most points.Point
	sum         runningTotal
}

func (t *totals) add(s sample) int {
	t.count++
	if t.function == "sum" || t.function == "mean" {
		t.sum.add(s.Point)
	}
	switch {
	case t.count == 1:
		t.least, t.most = s.Point, s.Point
	case t.function != "spread":
	case compare(s.Point, t.least) < 0:
		t.least = s.Point
	case compare(s.Point, t.most) > 0:
		t.most = s.Point
	}
	return 0
}

func (t *totals) values() []sample {
	value := t.sum.value()
	switch t.function {
	case "count":
		value = pointOf(t.count)
	case "mean":
		value = pointOf(asNumber[float64](value) / float64(t.count))
	case "spread":
		value = subtract(t.most, t.least)
	}
	return only(value, t.least.Time)
}

type picker struct {
	order order
	best  [1]sample
}

func (p *picker) add(s sample) int {
	if p.best[0].Kind == 0 || p.order(s, p.best[0]) < 0 {
		p.best[0] = s
	}
	return 0
}

func (p *picker) values() []sample { return p.best[:] }

// endPicker is given its samples in their own types, and converts only the one that it picks.
type endPicker struct {
	keep func(kept *points.Point, other points.Point)
	best sample
}

func (p *endPicker) add(s sample) int {
	kept := p.best.Point
	p.keep(&kept, s.Point)
	if kept != p.best.Point {
		p.best = s
	}
	return 0
}

func (p *endPicker) values() []sample { return []sample{p.best.converted()} }

// ranker keeps up to twice as many samples as it is to give, so that it seldom sorts.
type ranker struct {
	order order
	count int
	best  []sample
}

func (r *ranker) add(s sample) int {
	if len(r.best) == 2*r.count {
		r.best = r.values()
	}
	r.best = append(r.best, s)
	return len(r.best)
}

func (r *ranker) values() []sample {
	slices.SortStableFunc(r.best, r.order)
	return r.best[:min(len(r.best), r.count)]
}

// sampler keeps each sample with the same chance.
type sampler struct {
	random      *rand.Rand
	count, seen int
	kept        []sample
}

func (r *sampler) add(s sample) int {
	r.seen++
	if len(r.kept) < r.count {
		r.kept = append(r.kept, s)
	} else if place := r.random.IntN(r.seen); place < r.count {
		r.kept[place] = s
	}
	return len(r.kept)
}

func (r *sampler) values() []sample { return r.kept }

// distinct keeps the first sample of each value.
type distinct struct {
	seen map[points.Point]bool
	kept []sample
}

func (d *distinct) add(s sample) int {
	if value := identityOf(s.Point); !d.seen[value] {
		d.seen[value], d.kept = true, append(d.kept, s)
	}
	return len(d.kept)
}

func (d *distinct) values() []sample { return sorted(d.kept) }

// holder serves the functions that need all samples at once.
type holder struct {
	compute func([]sample) []sample
	all     []sample
}

func (h *holder) add(s sample) int {
	h.all = append(h.all, s)
	return len(h.all)
}

func (h *holder) values() []sample { return h.compute(h.all) }

func sorted(all []sample) []sample {
	slices.SortFunc(all, orders["min"])
	return all
}

func median(all []sample) []sample {
	all = sorted(all)
	low, high := asNumber[float64](all[(len(all)-1)/2].Point), asNumber[float64](all[len(all)/2].Point)
	return only(pointOf(low+(high-low)/2), all[0].Time)
}

// percentile picks the sample of the nearest rank, if there is one.
func percentile(all []sample, percent float64) []sample {
	rank := math.Round(float64(len(all)) * percent / 100)
	if rank >= 1 && rank <= float64(len(all)) {
		return sorted(all)[int(rank)-1 : int(rank)]
	}
	return nil
}

// mode gives the most frequent value, and of several the one that came first.
func mode(all []sample) []sample {
	var best []sample
	for left := sorted(all); len(left) > 0; {
		same := 1
		for same < len(left) && compare(left[same].Point, left[0].Point) == 0 {
			same++
		}
		if same > len(best) || same == len(best) && left[0].Time < best[0].Time {
			best = left[:same]
		}
		left = left[same:]
	}
	return best[:1]
}

// deviation gives the standard deviation of a sample. That of one point is no number, which is shown as null and not filled.
func deviation(all []sample) []sample {
	var mean, squares float64
	for i, s := range all { // Welford's method
		value := asNumber[float64](s.Point)
		away := value - mean
		mean += away / float64(i+1)
		squares += away * (value - mean)
	}
	return only(pointOf(math.Sqrt(squares/float64(len(all)-1))), all[0].Time)
}
