package influx

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// The functions of many points compute with integers exactly. A result that passes 64 bits becomes a float, and never wraps around.

// whole is an integer of 128 bits.
type whole struct {
	high int64
	low  uint64
}

func wholeOf(p points.Point) whole {
	if p.Kind == points.Integer && int64(p.Bits) < 0 {
		return whole{-1, p.Bits}
	}
	return whole{0, p.Bits}
}

// point prefers the kind of the operands.
func (w whole) point(kind points.Kind) points.Point {
	switch signed := w.high == int64(w.low)>>63; {
	case w.high == 0 && (kind == points.Unsigned || !signed):
		return points.Point{Kind: points.Unsigned, Bits: w.low}
	case signed:
		return points.Point{Kind: points.Integer, Bits: w.low}
	}
	return floatAt(0, math.Ldexp(float64(w.high), 64)+float64(w.low))
}

// runningTotal adds up as the planner does, so that a sum is the same whichever of the two computes it.
type runningTotal struct {
	first points.Point
	points.Summary
}

func (t *runningTotal) add(p points.Point) {
	if t.Count == 0 {
		t.first = p
	}
	t.Add(p.Kind, p.Bits)
}

func (t *runningTotal) value() points.Point {
	switch exact, _, _ := t.Exact(); {
	case t.Count <= 1:
		return t.first
	case t.Integers != t.Count:
		return floatAt(0, t.Total())
	case exact != nil:
		return longInteger(exact, t.first.Kind)
	}
	return wholeOf(pointOf(int64(t.Total()))).point(t.first.Kind)
}

// longInteger prefers a kind. What passes 64 bits becomes the nearest float, with its digits as its Text for the answer to show.
func longInteger(n *big.Int, kind points.Kind) points.Point {
	switch {
	case n.IsInt64():
		return wholeOf(pointOf(n.Int64())).point(kind)
	case n.IsUint64():
		return pointOf(n.Uint64())
	}
	near, _ := n.Float64()
	return points.Point{Kind: points.Float, Bits: math.Float64bits(near), Text: n.String()}
}

// digitsOf is empty unless a point is a longInteger that has become a float.
func digitsOf(p points.Point) string {
	if p.Kind != points.Float {
		return ""
	}
	return p.Text
}

func subtract(a, b points.Point) points.Point {
	if a.Kind == points.Float || b.Kind == points.Float {
		return floatAt(0, asNumber[float64](a)-asNumber[float64](b))
	}
	x, y := wholeOf(a), wholeOf(b)
	low, borrow := bits.Sub64(x.low, y.low, 0)
	return whole{x.high - y.high - int64(borrow), low}.point(a.Kind)
}

// compare orders values of any kinds, with strings after numbers.
func compare(a, b points.Point) int {
	switch {
	case a.Kind == points.Text || b.Kind == points.Text:
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Text, b.Text))
	case a.Kind == points.Float || b.Kind == points.Float:
		return cmp.Compare(asNumber[float64](a), asNumber[float64](b))
	}
	x, y := wholeOf(a), wholeOf(b)
	return cmp.Or(cmp.Compare(x.high, y.high), cmp.Compare(x.low, y.low))
}

// compareQuickly is compare, with a short cut for two floats.
func compareQuickly(a, b *points.Point) int {
	if a.Kind == points.Float && b.Kind == points.Float {
		return cmp.Compare(math.Float64frombits(a.Bits), math.Float64frombits(b.Bits))
	}
	return compare(*a, *b)
}

// distance returns the nanoseconds between two times, in either order.
func distance(a, b int64) float64 { return float64(uint64(max(a, b) - min(a, b))) }
