package influx

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// reducer computes a function of the points of one step, of which it is given at least one.
type reducer interface {
	// add is given them in no order of time. It returns the memory of those that it keeps.
	add(sample) (bytes int)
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
		return &ranker{order: orders[extremeOf[name]], count: countOf(c), each: e.sampleBytes()}
	case "sample":
		return &sampler{random: e.random, count: countOf(c), each: e.sampleBytes()}
	case "distinct":
		return &distinct{positions: map[points.Point]int{}, precedes: e.precedes}
	case "percentile":
		percent := percentOf(c)
		return &holder{compute: func(all *ranking) []sample { return percentile(all, percent) }}
	case "median":
		return &holder{compute: median}
	case "mode":
		return &holder{compute: mode}
	}
	return &deviation{}
}

// order is negative if it prefers the first of two samples.
type order func(a, b *points.Point) int

// Of equal values the earlier is preferred.
var orders = map[string]order{
	"min": func(a, b *points.Point) int { return cmp.Or(compareQuickly(a, b), cmp.Compare(a.Time, b.Time)) },
	"max": func(a, b *points.Point) int { return cmp.Or(compareQuickly(b, a), cmp.Compare(a.Time, b.Time)) },
}

func (o order) sort(all []sample) []sample {
	slices.SortStableFunc(all, func(a, b sample) int { return o(&a.Point, &b.Point) })
	return all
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
	if p.best[0].Kind == 0 || p.order(&s.Point, &p.best[0].Point) < 0 {
		p.best[0] = s.kept()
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
		p.best = s.kept()
	}
	return 0
}

func (p *endPicker) values() []sample { return []sample{p.best.converted()} }

// ranker keeps up to twice as many samples as it is to give, so that it seldom sorts.
type ranker struct {
	order       order
	count, each int
	best        []sample
	// worst is the last of as many as it gives, once it has had to sort.
	worst points.Point
}

func (r *ranker) add(s sample) int {
	if len(r.best) == 2*r.count {
		r.best = r.values()
		r.worst = r.best[r.count-1].Point
	}
	if r.worst.Kind == 0 || r.order(&s.Point, &r.worst) < 0 {
		r.best = append(r.best, s.kept())
	}
	return len(r.best) * r.each
}

func (r *ranker) values() []sample { return r.order.sort(r.best)[:min(len(r.best), r.count)] }

// sampler keeps each sample with the same chance.
type sampler struct {
	random            *rand.Rand
	count, seen, each int
	kept              []sample
}

func (r *sampler) add(s sample) int {
	r.seen++
	if len(r.kept) < r.count {
		r.kept = append(r.kept, s.kept())
	} else if place := r.random.IntN(r.seen); place < r.count {
		r.kept[place] = s.kept()
	}
	return len(r.kept) * r.each
}

func (r *sampler) values() []sample { return r.kept }

// distinct keeps the sample of each value that comes first in the order of the answer.
type distinct struct {
	precedes  func(a, b int64) bool
	positions map[points.Point]int
	kept      []sample
	// recent is the position of the last value that it was given, which the next one mostly repeats.
	recent int
}

func (d *distinct) add(s sample) int {
	if len(d.kept) == 0 || s.Kind != d.kept[d.recent].Kind || s.Bits != d.kept[d.recent].Bits || s.Text != d.kept[d.recent].Text {
		value, known := s.Identity(), false
		if d.recent, known = d.positions[value]; !known {
			d.recent, d.positions[value], d.kept = len(d.kept), len(d.kept), append(d.kept, sample{Point: s.Point})
		}
	}
	if d.precedes(s.Time, d.kept[d.recent].Time) {
		d.kept[d.recent].Point = s.Point
	}
	return len(d.kept) * heldPointBytes
}

func (d *distinct) values() []sample { return orders["min"].sort(d.kept) }

// holder serves the functions that need all samples at once.
type holder struct {
	compute func(*ranking) []sample
	all     ranking
}

func (h *holder) add(s sample) int { return h.all.add(s) }

func (h *holder) values() []sample { return h.compute(&h.all) }

func median(all *ranking) []sample {
	lower, upper := all.at((all.Len()-1)/2), all.at(all.Len()/2)
	low, high := asNumber[float64](lower.Point), asNumber[float64](upper.Point)
	return only(pointOf(low+(high-low)/2), lower.Time)
}

// percentile picks the sample of the nearest rank, if there is one.
func percentile(all *ranking, percent float64) []sample {
	if rank, exists := rankOf(percent, uint64(all.Len())); exists {
		return []sample{all.at(int(rank))}
	}
	return nil
}

// mode gives the most frequent value, and of several the one that came first.
func mode(all *ranking) []sample {
	all.sort()
	best, most := all.at(0), 0
	for from, to := 0, 0; from < all.Len(); from = to {
		first := all.at(from)
		for to = from + 1; to < all.Len() && compare(all.at(to).Point, first.Point) == 0; {
			to++
		}
		if to-from > most || to-from == most && first.Time < best.Time {
			best, most = first, to-from
		}
	}
	return []sample{best}
}

// deviation gives the standard deviation of a sample, as the planner does. That of one point is no number, which is shown as null and not filled.
type deviation struct {
	points.Scatter
	at int64
}

func (d *deviation) add(s sample) int {
	d.AddAll(s.Kind, []uint64{s.Bits})
	d.at = s.Time
	return 0
}

func (d *deviation) values() []sample { return only(pointOf(d.Deviation()), d.at) }
