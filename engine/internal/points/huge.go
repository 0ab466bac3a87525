package points

import "math"

const (
	// No sum of 2^64 numbers below hugeFrom overflows, nor one of any doubles that have been multiplied by hugeScale.
	hugeFrom  = 0x1p900
	hugeScale = 0x1p-64
)

// IsHuge reports whether a sum of such numbers may overflow on its way, or has.
func IsHuge(number float64) bool { return !(math.Abs(number) < hugeFrom) }

// hugeSum adds up huge numbers.
//
// A stored sum that no double holds is infinite, and has its scaled value beside it as its SumRest, which is
// otherwise never huge. Earlier releases wrote no such value, and in them it leaves the sum infinite.
type hugeSum struct {
	scaled float64
	// above and below count the infinite sums whose scaled values have not come.
	above, below int32
}

func (h *hugeSum) add(number float64) {
	if math.IsInf(number, 0) {
		*h.infinities(number)++
	} else {
		h.scaled += number * hugeScale
	}
}

// resolve takes the scaled value of an infinite sum, before or after that.
func (h *hugeSum) resolve(scaled float64) {
	*h.infinities(scaled)--
	h.scaled += scaled
}

func (h *hugeSum) infinities(sign float64) *int32 {
	if sign > 0 {
		return &h.above
	}
	return &h.below
}

// plus returns the total with the sum of the other numbers.
func (h *hugeSum) plus(sum float64) float64 {
	if h.scaled != 0 {
		sum = (h.scaled + sum*hugeScale) / hugeScale
	}
	if h.above > 0 {
		sum += math.Inf(1)
	}
	if h.below > 0 {
		sum += math.Inf(-1)
	}
	return sum
}

// beside returns what to store beside an infinite total, which is zero if its value is not known.
func (h *hugeSum) beside() float64 {
	if h.above > 0 || h.below > 0 {
		return 0
	}
	return h.scaled
}
