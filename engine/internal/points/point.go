package points

import "math"

// Point is the value of a field at a time. The zero value, which has no Kind, is no point.
type Point struct {
	Time int64
	Kind Kind
	Bits uint64
	Text string
}

// Unrecorded is the kind of a first or last point that its window did not keep. It is timed at that edge of the window,
// and prevails over any other point of the same instant.
const Unrecorded = Kinds

// KeepFirst replaces the point with an earlier one.
func (p *Point) KeepFirst(other Point) {
	// Of two at one instant InfluxDB takes the greater, but false before true.
	if other.Kind != 0 && (p.Kind == 0 || other.Time < p.Time || other.Time == p.Time && other.exceeds(*p, -1)) {
		*p = other
	}
}

// KeepLast replaces the point with a later one, or with a greater one of the same instant.
func (p *Point) KeepLast(other Point) {
	if other.Kind != 0 && (p.Kind == 0 || other.Time > p.Time || other.Time == p.Time && other.exceeds(*p, 1)) {
		*p = other
	}
}

// exceeds orders all values, so that the choice among points of one instant does not depend on the order of reading.
// A true Boolean counts as truth.
func (p Point) exceeds(other Point, truth float64) bool {
	switch a, b := p.rank(truth), other.rank(truth); {
	case a != b:
		return a > b
	case p.Kind != other.Kind:
		return p.Kind < other.Kind
	case p.Kind == Text:
		return p.Text > other.Text
	case p.Kind == Unsigned:
		return p.Bits > other.Bits
	}
	return int64(p.Bits) > int64(other.Bits)
}

func (p Point) rank(truth float64) float64 {
	switch p.Kind {
	case Float:
		return math.Float64frombits(p.Bits)
	case Integer:
		return float64(int64(p.Bits))
	case Unsigned:
		return float64(p.Bits)
	case Boolean:
		return truth * float64(p.Bits)
	case Unrecorded:
		return math.Inf(1)
	default:
		return math.Inf(-1)
	}
}

// Number returns the nearest double to a value that is no Text. A Boolean is 0 or 1.
func (p Point) Number() float64 { return p.rank(1) }

// Identity returns the same for equal values, whatever their times and their kinds of number.
func (p Point) Identity() Point {
	switch {
	case p.Kind == Text:
		return Point{Kind: Text, Text: p.Text}
	case p.Kind == Boolean:
	case p.Number() == 0: // A float has two zeros.
		return Point{Kind: Float}
	case math.Abs(p.Number()) < ExactBelow:
		return Point{Kind: Float, Bits: math.Float64bits(p.Number())}
	}
	return Point{Kind: p.Kind, Bits: p.Bits}
}
