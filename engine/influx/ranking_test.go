package influx

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestARankingFindsWhatSortingWould(t *testing.T) {
	t.Parallel()
	values := [][]any{
		{-2.5, -1e300, 0.0, 1.0, math.Inf(1)}, {0.0, math.Copysign(0, -1)}, {int64(math.MinInt64), int64(-1), int64(0), int64(7)},
		{uint64(0), uint64(1 << 63), uint64(5)}, {true, false}, {"", "a", "b"}, {1.5, int64(1), uint64(2)},
	}
	rapid.Check(t, func(t *rapid.T) {
		var r ranking
		var all []sample
		anyValue := rapid.SampledFrom(rapid.SampledFrom(values).Draw(t, "values"))
		for range rapid.IntRange(1, 60).Draw(t, "count") {
			p := pointOf(anyValue.Draw(t, "value"))
			p.Time = rapid.Int64Range(-5, 5).Draw(t, "time")
			all = append(all, sample{Point: p})
			r.add(sample{Point: p})
		}
		order := orders["min"]
		for place, want := range slices.Backward(order.sort(all)) {
			if got := r.at(place); order(&got.Point, &want.Point) != 0 || got.Kind != want.Kind {
				t.Fatalf("at %d it has %v, want %v", place, got, want)
			}
		}
	})
}
