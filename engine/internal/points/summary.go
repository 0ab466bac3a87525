package points

import (
	"cmp"
	"math"
	"math/big"
)

// ExactBelow is the magnitude under which a double holds every integer.
const ExactBelow = 1 << 53

// Summary aggregates points. A Boolean is the integer 0 or 1, and a Text is only counted.
//
// Total, Min and Max are the nearest doubles, and zero if no point was a number. What rounding took
// is kept beside each, so that an integer can be told exactly, and no sum depends on the order of its terms.
type Summary struct {
	// Count includes the Texts and the Integers.
	Count, Texts, Integers uint64
	Min, Max               float64
	// Sum leaves out the huge numbers.
	Sum  float64
	huge hugeSum

	sumRest          float64
	minRest, maxRest int16
	hasMin, hasMax   bool
}

// AddAll takes in cells of one kind.
func (s *Summary) AddAll(kind Kind, cells []uint64) {
	switch {
	case len(cells) == 1:
		s.Add(kind, cells[0])
	case kind == Float:
		sum, rest, least, most := AddFloats(cells, math.Inf(1), math.Inf(-1))
		if IsHuge(sum) {
			s.addEach(kind, cells)
			return
		}
		s.Count += uint64(len(cells))
		s.Sum, s.sumRest = AddSums(s.Sum, s.sumRest, sum, rest)
		s.addMin(least, 0)
		s.addMax(most, 0)
	case kind == Count:
		for _, count := range cells {
			s.Count += count
		}
	case kind == Sum || kind == SumRest:
		if sum, rest, least, most := AddFloats(cells, 0, 0); max(-least, most) < ExactBelow {
			s.Sum, s.sumRest = AddSums(s.Sum, s.sumRest, sum, rest)
		} else {
			s.addEach(kind, cells)
		}
	case (kind == Min || kind == Max) && len(cells) > 0:
		if _, _, least, most := AddFloats(cells, math.Inf(1), math.Inf(-1)); kind == Min {
			s.addMin(least, 0)
		} else {
			s.addMax(most, 0)
		}
	case kind >= Text || !s.addSmallIntegers(cells, kind == Integer):
		s.addEach(kind, cells)
	}
}

func (s *Summary) addEach(kind Kind, cells []uint64) {
	for _, bits := range cells {
		s.Add(kind, bits)
	}
}

// AddFloats returns the sum of some Floats, what rounding took from it, and two bounds widened to hold them.
func AddFloats(cells []uint64, least, most float64) (sum, rest, newLeast, newMost float64) {
	for _, bits := range cells {
		number := math.Float64frombits(bits)
		next, lost := twoSum(sum, number)
		sum, rest = next, rest+lost
		if number < least {
			least = number
		}
		if number > most {
			most = number
		}
	}
	return sum, rest, least, most
}

// addSmallIntegers does nothing unless a double holds every sum of some of them.
func (s *Summary) addSmallIntegers(cells []uint64, signed bool) bool {
	var sum, least, most int64 = 0, math.MaxInt64, math.MinInt64
	for _, bits := range cells {
		sum, least, most = sum+int64(bits), min(least, int64(bits)), max(most, int64(bits))
	}
	if limit := ExactBelow / int64(len(cells)); most >= limit || least <= -limit || least < 0 && !signed {
		return false
	}
	s.Count, s.Integers = s.Count+uint64(len(cells)), s.Integers+uint64(len(cells))
	s.addSum(float64(sum))
	s.addMin(float64(least), 0)
	s.addMax(float64(most), 0)
	return true
}

// Add takes in a point, or a part of another summary.
func (s *Summary) Add(kind Kind, bits uint64) {
	number := math.Float64frombits(bits)
	switch kind {
	case Float:
		if s.Count++; IsHuge(number) {
			s.huge.add(number)
		} else {
			s.addSum(number)
		}
		s.addMin(number, 0)
		s.addMax(number, 0)
	case Integer, Unsigned, Boolean:
		s.addInteger(nearest(bits, kind == Integer))
	case Text:
		s.Count++
		s.Texts++
	case Count:
		s.Count += bits
	case TextCount:
		s.Texts += bits
	case IntegerCount:
		s.Integers += bits
	case Sum, SumRest:
		switch {
		case !IsHuge(number):
			s.addSum(number)
		case kind == Sum:
			s.huge.add(number)
		default:
			s.huge.resolve(number)
		}
	case Min:
		s.addMin(number, 0)
	case Max:
		s.addMax(number, 0)
	case MinInteger, MinUnsigned:
		s.addMin(nearest(bits, kind == MinInteger))
	case MaxInteger, MaxUnsigned:
		s.addMax(nearest(bits, kind == MaxInteger))
	}
}

// Remove takes a number out of the counts and the sum, and leaves the bounds. It reports whether the sum is still precise:
// one of floats may have been stored rounded, and then has no digits to spare for a far smaller remainder.
func (s *Summary) Remove(kind Kind, bits uint64) (precise bool) {
	const mostShrinkage = 1 << 10
	var one Summary
	one.Add(kind, bits)
	s.Count, s.Integers = s.Count-1, s.Integers-one.Integers
	s.addSum(-one.Sum)
	s.addSum(-one.sumRest)
	if kind == Float && s.Integers+s.Texts == s.Count { // Only integers are left, so any fraction is from that rounding.
		s.Sum, s.sumRest = math.Round(s.Sum), 0
		return s.huge == hugeSum{} && math.Abs(s.Sum)+math.Abs(one.Sum) < ExactBelow/mostShrinkage
	}
	exact := kind != Float && s.Integers+s.Texts == s.Count
	return s.huge == hugeSum{} && one.huge == hugeSum{} && (exact || math.Abs(one.Sum) <= mostShrinkage*math.Abs(s.Sum))
}

// OmitBounds stands for the bounds that go with a Sum, for a caller that has no use for them.
func (s *Summary) OmitBounds() { s.hasMin, s.hasMax = true, true }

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

func (s *Summary) addSum(number float64) { s.Sum, s.sumRest = AddSums(s.Sum, s.sumRest, number, 0) }

// AddSums adds two numbers, each of which is a double and what rounding took from that. It loses nothing as long as the
// sums stay under 2^105 times the lowest bit of any term. The first result is then the nearest double to the true sum.
func AddSums(a, aRest, b, bRest float64) (sum, rest float64) {
	sum, lost := twoSum(a, b)
	return twoSum(sum, aRest+bRest+lost)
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

// CompareBounds compares its minimum with another's, and then its maximum. A result is positive if its own is the further
// out, and negative if it is less so or if it has none.
func (s *Summary) CompareBounds(other *Summary) [2]int {
	compare := func(has, otherHas bool, order int) int {
		switch {
		case !has:
			return -1
		case !otherHas:
			return 1
		}
		return order
	}
	return [2]int{
		compare(s.hasMin, other.hasMin, cmp.Or(cmp.Compare(other.Min, s.Min), cmp.Compare(other.minRest, s.minRest))),
		compare(s.hasMax, other.hasMax, cmp.Or(cmp.Compare(s.Max, other.Max), cmp.Compare(s.maxRest, other.maxRest))),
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

// Total returns the sum of all the numbers. It is infinite only if no double holds it.
func (s *Summary) Total() float64 { return s.huge.plus(s.Sum) }

// Strings counts the Texts. A summary from below level 3 does not, but one with no bounds can have had nothing else.
func (s *Summary) Strings() uint64 {
	if !s.hasMin {
		return s.Count
	}
	return s.Texts
}

// MayHideTexts reports whether it has points that are not known for integers or Texts. Those of a summary from below
// level 3 may be Texts too, unless there is no number at all.
func (s *Summary) MayHideTexts() bool { return s.hasMin && s.Integers+s.Texts != s.Count }

// Exact returns each of Sum, Min and Max in full where it is an integer of ExactBelow or more, and otherwise
// nil. A double may happen to hold such a one, but its shortest decimal form, as in JSON, is then another integer.
// A sum that includes a Float is a double by nature.
func (s *Summary) Exact() (sum, least, most *big.Int) {
	mayBeInteger := func(bound float64) bool { return s.Integers > 0 && math.Abs(bound) <= 1<<64 }
	return exact(s.Sum, s.restOfSum(), s.Integers+s.Texts == s.Count),
		exact(s.Min, float64(s.minRest), mayBeInteger(s.Min)), exact(s.Max, float64(s.maxRest), mayBeInteger(s.Max))
}

// MayBeRounded reports whether digits would be lost if the numbers that are not known for integers were some.
func (s *Summary) MayBeRounded() bool {
	mayBeInteger := func(bound float64) bool { return bound == math.Trunc(bound) && math.Abs(bound) <= 1<<64 }
	isLong := func(bound float64) bool { return mayBeInteger(bound) && math.Abs(bound) >= ExactBelow }
	// No sum on the way was further from zero.
	reach := math.Abs(s.Sum) + float64(s.Count)*max(0, min(-s.Min, s.Max))
	return s.Integers+s.Texts != s.Count && (isLong(s.Min) || isLong(s.Max) || mayBeInteger(s.Min) && mayBeInteger(s.Max) && reach >= ExactBelow)
}

// HidesTexts reports whether the mean is outside the bounds, which shows that some of the supposed numbers were strings.
func (s *Summary) HidesTexts() bool {
	mean, slack := s.Total()/float64(s.Count-s.Texts), sumRounding*max(-s.Min, s.Max)
	return !math.IsInf(mean, 0) && (mean < s.Min-slack || mean > s.Max+slack)
}

// ShowsTexts reports whether one window is proved to have strings that it has not counted. It has no number at all, or
// its sum is beyond the reach of so many numbers, of which one is its Min and one its Max.
func (s *Summary) ShowsTexts() bool {
	numbers := float64(s.Count - s.Texts)
	if !s.hasMin || numbers == 0 {
		return numbers > 0
	}
	mean, slack := s.Total()/numbers, sumRounding*max(-s.Min, s.Max)
	pull := s.Max/numbers - s.Min/numbers
	return !math.IsInf(mean, 0) && slack >= leastNormal && (mean < s.Min+pull-slack || mean > s.Max-pull+slack)
}

const (
	// sumRounding is that of a plain sum of billions.
	sumRounding = 1e-6
	// Below leastNormal a double has too few digits for that.
	leastNormal = 0x1p-1022
)

func (s *Summary) restOfSum() float64 {
	if s.Integers+s.Texts != s.Count {
		return 0
	}
	return s.sumRest
}

func exact(near, rest float64, integer bool) *big.Int {
	if rest == 0 && (!integer || math.Abs(near) < ExactBelow) {
		return nil
	}
	a, _ := big.NewFloat(near).Int(nil)
	b, _ := big.NewFloat(rest).Int(nil)
	return a.Add(a, b)
}

// Parts yields the cells from which Add rebuilds the summary.
func (s Summary) Parts(yield func(Kind, uint64)) {
	optional := func(kind Kind, bits uint64) {
		if bits != 0 {
			yield(kind, bits)
		}
	}
	optional(Count, s.Count)
	optional(TextCount, s.Texts)
	optional(IntegerCount, s.Integers)
	if !s.hasMin {
		return
	}
	total, rest := s.Total(), s.sumRest
	if math.IsInf(total, 0) {
		rest = s.huge.beside()
	}
	yield(Sum, math.Float64bits(total))
	optional(SumRest, math.Float64bits(rest))
	yield(bound(s.Min, s.minRest, Min, MinInteger, MinUnsigned))
	yield(bound(s.Max, s.maxRest, Max, MaxInteger, MaxUnsigned))
}

// bound returns a minimum or maximum as the first of the kinds that holds it.
func bound(near float64, rest int16, double, signed, unsigned Kind) (Kind, uint64) {
	switch whole := exact(near, float64(rest), false); {
	case whole == nil:
		return double, math.Float64bits(near)
	case whole.IsInt64():
		return signed, uint64(whole.Int64())
	default:
		return unsigned, whole.Uint64()
	}
}
