package points

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

// exactDeviation computes with fractions.
func exactDeviation(kind Kind, cells []uint64) float64 {
	count, sum, squares := big.NewRat(int64(len(cells)), 1), new(big.Rat), new(big.Rat)
	for _, bits := range cells {
		number := big.NewRat(int64(bits), 1)
		if kind == Float {
			number.SetFloat64(math.Float64frombits(bits))
		}
		sum.Add(sum, number)
		squares.Add(squares, number.Mul(number, number))
	}
	squares.Sub(squares, sum.Quo(sum.Mul(sum, sum), count))
	variance, _ := squares.Float64()
	return math.Sqrt(variance / float64(len(cells)-1))
}

func TestADeviationKeepsItsDigitsHoweverItsNumbersAreParted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, numbers := range map[string]struct {
		kind Kind
		draw func(i int) uint64
	}{
		"usual":              {Float, func(int) uint64 { return math.Float64bits(random.NormFloat64()) }},
		"large and close":    {Float, func(int) uint64 { return math.Float64bits(1e15 + float64(random.IntN(8))/8) }},
		"after an outlier":   {Float, func(i int) uint64 { return math.Float64bits(float64(min(i, 1)) * 1000.1) }},
		"equal":              {Float, func(int) uint64 { return math.Float64bits(0.1) }},
		"equal and vast":     {Float, func(int) uint64 { return math.Float64bits(1.1e200) }},
		"beyond any doubles": {Integer, func(int) uint64 { return 1<<62 + random.Uint64N(5) }},
	} {
		cells := make([]uint64, 5000)
		for i := range cells {
			cells[i] = numbers.draw(i)
		}
		want := exactDeviation(numbers.kind, cells)
		for _, longest := range []int{1, 7, len(cells)} {
			var all Scatter
			for rest := cells; len(rest) > 0; {
				var part Scatter
				length := min(1+random.IntN(longest), len(rest))
				part.AddAll(numbers.kind, rest[:length])
				all.Merge(part)
				rest = rest[length:]
			}
			if got := all.Deviation(); !(math.Abs(got-want) <= 1e-12*want) {
				t.Errorf("%s, in parts of up to %d: got %v, want %v", name, longest, got, want)
			}
		}
	}
}
