package planner

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// tiling divides a span among tables, and cuts no window. It has a layer for each table, from the finest.
type tiling []layer

type layer struct {
	// A leg begins and ends at multiples of edge.
	edge time.Duration
	// taken is the part of usable that the table answers for.
	usable, taken spanSet
}

// edgeOf lets a leg of the named table end anywhere. If that is a rollup, the read refuses a window with points that it cuts.
func edgeOf(place int, t Tier) time.Duration {
	if place == 0 {
		return 1
	}
	return t.Grain
}

// tile covers a span with usable parts of the tiers, if that is possible. Taking the widest windows first would not do:
// where windows do not divide each other, those may leave half of a narrower one. So it finds any way, and then widens that.
func tile(span model.Span, tiers []Tier, usable []spanSet) (legs []Leg, found bool) {
	t := make(tiling, len(tiers))
	for i := range t {
		t[i].edge = edgeOf(i, tiers[i])
		t[i].usable = usable[i].intersect(spanSet{span}).narrowed(t[i].edge)
	}
	if !t.cross(span) {
		return nil, false
	}
	for i := range t {
		t.prefer(&t[i])
	}
	for i := range t {
		legs = append(legs, tiers[i].legs(t[i].taken)...)
	}
	slices.SortFunc(legs, func(a, b Leg) int { return cmp.Compare(a.Span.Min, b.Span.Min) })
	return legs, true
}

// stretch is one usable span of a layer.
type stretch struct {
	layer int
	model.Span
}

// way is a sequence of legs from the start of the span, the last of which enters a stretch at some instant.
type way struct {
	stretch
	enters int64
	before *way
}

// cross takes some way from the start of the span to its end. To enter a stretch earlier is never worse, so it keeps only the earliest.
func (t tiling) cross(span model.Span) bool {
	var ways []*way
	earliest := map[stretch]int64{}
	// branch goes on from a way, whose last leg can end before any multiple of an edge within some instants.
	branch := func(from *way, edge time.Duration, instants model.Span) {
		for i, l := range t {
			common := commonMultiple(edge, l.edge)
			for _, part := range l.usable.overlapping(instants) {
				next, at := stretch{i, part}, nextEdge(max(instants.Min, part.Min), common)
				if known, reached := earliest[next]; at <= min(instants.Max, part.Max) && (!reached || at < known) {
					earliest[next], ways = at, append(ways, &way{next, at, from})
				}
			}
		}
	}
	branch(nil, 1, model.Span{Min: span.Min, Max: span.Min})
	for ; len(ways) > 0; ways = ways[1:] {
		w := ways[0]
		if w.Max == span.Max {
			t.take(w)
			return true
		}
		branch(w, t[w.layer].edge, model.Span{Min: w.enters, Max: w.Max + 1})
	}
	return false
}

func (t tiling) take(w *way) {
	for last := w.Max; w != nil; w = w.before {
		if w.enters <= last {
			t[w.layer].taken = append(t[w.layer].taken, model.Span{Min: w.enters, Max: last})
		}
		last = w.enters - 1
	}
	for i := range t {
		t[i].taken = spansOf(t[i].taken)
	}
}

// prefer gives a layer all of its usable windows, but for those that would cut one of another.
func (t tiling) prefer(l *layer) {
	wanted := l.usable
	for settled := false; !settled; {
		settled = true
		for _, other := range t {
			if cut := other.taken.minus(wanted).widened(other.edge).intersect(wanted); len(cut) > 0 {
				wanted, settled = wanted.minus(cut.widened(l.edge)), false
			}
		}
	}
	for i := range t {
		t[i].taken = t[i].taken.minus(wanted)
	}
	l.taken = l.taken.union(wanted)
}

// nextEdge returns the first instant from some time on at which a window begins.
func nextEdge(from int64, window time.Duration) int64 {
	if points.WindowStart(from, window) == from {
		return from
	}
	return plus(points.WindowEnd(from, window), 1)
}

// commonMultiple returns the least one, or the longest duration if that is less.
func commonMultiple(a, b time.Duration) time.Duration {
	factor := a / time.Duration(new(big.Int).GCD(nil, nil, big.NewInt(int64(a)), big.NewInt(int64(b))).Int64())
	if factor > math.MaxInt64/b {
		return math.MaxInt64
	}
	return factor * b
}
