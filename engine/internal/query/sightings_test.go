package query

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSightingsMissNoTimeThatComesTwice(t *testing.T) {
	t.Parallel()
	anyTime := rapid.OneOf(rapid.Int64Range(0, 300), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64}))
	rapid.Check(t, func(t *rapid.T) {
		var s sightings
		seen := map[int64]bool{}
		for range 20 {
			times := rapid.SliceOfNDistinct(anyTime, 1, 40, rapid.ID).Draw(t, "times")
			slices.Sort(times)
			again := s.add(times)
			for _, at := range times {
				if seen[at] && !again.Holds(at) {
					t.Fatalf("%d came twice, and is not in %v", at, again)
				}
				seen[at] = true
			}
		}
	})
}

func TestSightingsDoubtNoTimeThatFillsAGap(t *testing.T) {
	t.Parallel()
	whole, late := []int64{10, 20, 30, 60, 70, 80, 90, 110}, []int64{40, 50, 100}
	for _, runs := range [][2][]int64{{whole, late}, {late, whole}} {
		var s sightings
		if s.add(runs[0]); s.add(runs[1]) != noTime {
			t.Errorf("%v is doubted after %v", runs[1], runs[0])
		}
	}
}
