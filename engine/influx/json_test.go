package influx

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestAFloatHasItsShortestSpelling(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		digits := random.Int64N(int64(math.Pow10(1 + random.IntN(17))))
		reading := float64(digits) / math.Pow10(random.IntN(6))
		for _, v := range []float64{reading, -reading, math.Nextafter(reading+1, 0)} {
			if got, want := string(appendFloat(nil, v)), strconv.FormatFloat(v, 'f', -1, 64); got != want {
				t.Fatalf("%s is spelled %s", want, got)
			}
		}
	}
}
