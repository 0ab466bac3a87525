package planner

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// spanSet is a set of instants, as spans that are in order and do not overlap. No method changes it.
// The spans that a method is given may be in any order.
type spanSet []model.Span

func spansOf(spans []model.Span) spanSet { return spanSet(spans).union(nil) }

// String gives the first and last instants of a set that is not empty.
func (s spanSet) String() string {
	return "from " + points.FormatTime(s[0].Min) + " to " + points.FormatTime(s[len(s)-1].Max)
}

// overlapping returns its spans that share an instant with another.
func (s spanSet) overlapping(span model.Span) spanSet {
	s = s[sort.Search(len(s), func(i int) bool { return s[i].Max >= span.Min }):]
	return s[:sort.Search(len(s), func(i int) bool { return s[i].Min > span.Max })]
}

func (s spanSet) holds(at int64) bool { return len(s.overlapping(model.Span{Min: at, Max: at})) > 0 }

// union also joins spans that touch.
func (s spanSet) union(other spanSet) (joined spanSet) {
	all := slices.Concat(s, other)
	slices.SortFunc(all, func(a, b model.Span) int { return cmp.Compare(a.Min, b.Min) })
	for _, span := range all {
		if last := len(joined) - 1; last >= 0 && span.Min <= plus(joined[last].Max, 1) {
			joined[last].Max = max(joined[last].Max, span.Max)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

func (s spanSet) complement() (gaps spanSet) {
	from := int64(math.MinInt64)
	for _, span := range s {
		if span.Min > from {
			gaps = append(gaps, model.Span{Min: from, Max: span.Min - 1})
		}
		if span.Max == math.MaxInt64 {
			return gaps
		}
		from = span.Max + 1
	}
	return append(gaps, model.Span{Min: from, Max: math.MaxInt64})
}

func (s spanSet) minus(other spanSet) spanSet { return s.complement().union(other).complement() }

func (s spanSet) intersect(other spanSet) spanSet { return s.minus(s.minus(other)) }

// widened returns the windows that the set touches.
func (s spanSet) widened(window time.Duration) spanSet {
	wide := make(spanSet, len(s))
	for i, span := range s {
		wide[i] = model.Span{Min: points.WindowStart(span.Min, window), Max: points.WindowEnd(span.Max, window)}
	}
	return wide.union(nil)
}

// narrowed returns the windows that the set covers.
func (s spanSet) narrowed(window time.Duration) spanSet {
	return s.complement().widened(window).complement()
}
