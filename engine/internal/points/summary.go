package points

import (
	"math"
	"math/big"
)

// exactBelow is the magnitude under which a double holds every integer.
const exactBelow = 1 << 53

// Summary aggregates points. A Boolean is the integer 0 or 1, and a Text is only counted.
//
// Sum, Min and Max are the nearest doubles, and zero if no point was a number. What rounding took
// from an integer is kept beside each, so that the exact values can be told.
type Summary struct {
	// Count includes the Texts and the Integers.
	Count, Texts, Integers uint64
	Sum, Min, Max          float64

	sumRest          float64
	minRest, maxRest int16
	hasMin, hasMax   bool
}

// Add takes in a point, or a part of another summary.
func (s *Summary) Add(cell Cell) {
	number := math.Float64frombits(cell.Bits)
	switch cell.Kind {
	case Float:
		s.Count++
		s.Sum += number
		s.addMin(number, 0)
		s.addMax(number, 0)
	case Integer, Unsigned, Boolean:
		s.addInteger(nearest(cell.Bits, cell.Kind == Integer))
	case Text:
		s.Count++
		s.Texts++
	case Count:
		s.Count += cell.Bits
	case TextCount:
		s.Texts += cell.Bits
	case IntegerCount:
		s.Integers += cell.Bits
	case Sum, SumRest:
		s.addSum(number)
	case Min:
		s.addMin(number, 0)
	case Max:
		s.addMax(number, 0)
	case MinInteger, MinUnsigned:
		s.addMin(nearest(cell.Bits, cell.Kind == MinInteger))
	case MaxInteger, MaxUnsigned:
		s.addMax(nearest(cell.Bits, cell.Kind == MaxInteger))
	}
}

func (s *Summary) addInteger(near float64, rest int16) {
	s.Count++
	s.Integers++
	s.addSum(near)
	if rest != 0 {
		s.addSum(float64(rest))
	}
	s.addMin(near, rest)
	s.addMax(near, rest)
}

// addSum loses nothing of a sum of integers that is under 2^105.
func (s *Summary) addSum(number float64) {
	if sum := s.Sum + number; s.sumRest == 0 && math.Abs(sum) < exactBelow || math.IsInf(sum, 0) {
		s.Sum = sum
		return
	}
	sum, lost := twoSum(s.Sum, number)
	s.Sum, s.sumRest = twoSum(sum, s.sumRest+lost)
}

func (s *Summary) addMin(near float64, rest int16) {
	if !s.hasMin || near < s.Min || near == s.Min && rest < s.minRest {
		s.Min, s.minRest, s.hasMin = near, rest, true
	}
}

func (s *Summary) addMax(near float64, rest int16) {
	if !s.hasMax || near > s.Max || near == s.Max && rest > s.maxRest {
		s.Max, s.maxRest, s.hasMax = near, rest, true
	}
}

// twoSum returns the rounded sum, and exactly what the rounding took (Knuth's method).
func twoSum(a, b float64) (sum, rest float64) {
	sum = a + b
	part := sum - a
	return sum, (a - (sum - part)) + (b - part)
}

// nearest returns the double that is nearest to an integer, and the difference.
func nearest(bits uint64, signed bool) (float64, int16) {
	high := float64(bits >> 32)
	if signed {
		high = float64(int64(bits) >> 32)
	}
	near, rest := twoSum(high*(1<<32), float64(uint32(bits)))
	return near, int16(rest)
}

// Exact returns each of Sum, Min and Max in full where it is an integer that no double holds, and
// otherwise nil. A sum that includes a Float is a double by nature.
func (s *Summary) Exact() (sum, least, most *big.Int) {
	return exact(s.Sum, s.restOfSum()), exact(s.Min, float64(s.minRest)), exact(s.Max, float64(s.maxRest))
}

func (s *Summary) restOfSum() float64 {
	if s.Integers+s.Texts != s.Count {
		return 0
	}
	return s.sumRest
}

func exact(near, rest float64) *big.Int {
	if rest == 0 {
		return nil
	}
	a, _ := big.NewFloat(near).Int(nil)
	b, _ := big.NewFloat(rest).Int(nil)
	return a.Add(a, b)
}

// store appends the cells from which Add rebuilds the summary. Unless it is to be exact, they are
// only of the kinds that every release reads.
func (s Summary) store(field *Field, row uint32, exact bool) {
	if !exact {
		s.Texts, s.Integers, s.sumRest, s.minRest, s.maxRest = 0, 0, 0, 0, 0
	}
	optional := func(kind Kind, bits uint64) {
		if bits != 0 {
			field.Add(row, kind, bits)
		}
	}
	optional(Count, s.Count)
	optional(TextCount, s.Texts)
	optional(IntegerCount, s.Integers)
	if !s.hasMin {
		return
	}
	field.Add(row, Sum, math.Float64bits(s.Sum))
	optional(SumRest, math.Float64bits(s.restOfSum()))
	storeBound(field, row, s.Min, s.minRest, Min, MinInteger, MinUnsigned)
	storeBound(field, row, s.Max, s.maxRest, Max, MaxInteger, MaxUnsigned)
}

// storeBound stores a minimum or maximum as the first of the kinds that holds it.
func storeBound(field *Field, row uint32, near float64, rest int16, double, signed, unsigned Kind) {
	switch whole := exact(near, float64(rest)); {
	case whole == nil:
		field.Add(row, double, math.Float64bits(near))
	case whole.IsInt64():
		field.Add(row, signed, uint64(whole.Int64()))
	default:
		field.Add(row, unsigned, whole.Uint64())
	}
}
