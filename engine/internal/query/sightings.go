package query

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/model"
)

const mostSightings = 12

// noTime ends before all times and begins after them.
var noTime = model.Span{Min: math.MaxInt64, Max: math.MinInt64}

// sightings is a few spans that hold all times of a series that were seen. They leave out its gaps as far as they can,
// since a late write or a backfill lies in another file and fills just those.
type sightings []model.Span

// add notes some rising times. It returns a span that holds each of them that may have been seen before.
func (s *sightings) add(times []int64) (again model.Span) {
	again = noTime
	first, last := times[0], times[len(times)-1]
	for _, seen := range *s {
		if seen.Max < first || seen.Min > last {
			continue
		}
		if i, _ := slices.BinarySearch(times, seen.Min); times[i] <= seen.Max {
			again = planner.With(again, model.Span{Min: times[i], Max: min(seen.Max, last)})
		}
	}
	usual := uint64(last-first) / uint64(max(len(times)-1, 1))
	for i, gaps := 1, 0; i < len(times) && gaps < mostSightings; i++ {
		if uint64(times[i]-times[i-1]) > usual+usual/4 {
			s.note(model.Span{Min: first, Max: times[i-1]})
			first, gaps = times[i], gaps+1
		}
	}
	s.note(model.Span{Min: first, Max: last})
	return again
}

// note makes room by joining the earlier half, since files are read in order of their start.
func (s *sightings) note(span model.Span) {
	if all := *s; len(all) == mostSightings {
		slices.SortFunc(all, func(a, b model.Span) int { return cmp.Compare(a.Min, b.Min) })
		for _, joined := range all[1 : mostSightings/2] {
			all[0].Max = max(all[0].Max, joined.Max)
		}
		*s = slices.Delete(all, 1, mostSightings/2)
	}
	*s = append(*s, span)
}
