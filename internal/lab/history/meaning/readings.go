package meaning

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"
)

// Reading is a point with its value.
type Reading struct {
	Point
	Value float64
}

// Deviation returns the standard deviation of a sample, or zero if it has one reading.
func Deviation(readings []Reading) float64 {
	var squares float64
	for i, a := range readings {
		for _, b := range readings[:i] {
			squares += (a.Value - b.Value) * (a.Value - b.Value)
		}
	}
	return math.Sqrt(squares / float64(max(len(readings)*(len(readings)-1), 1)))
}

// lines yields each two readings that follow each other, with the part of a span that lies between them, if there is one.
func lines(inOrder []Reading, span Span) iter.Seq2[[2]Reading, Span] {
	return func(yield func([2]Reading, Span) bool) {
		for i := 1; i < len(inOrder); i++ {
			a, b := inOrder[i-1], inOrder[i]
			if part := (Span{max(a.Time, span.From), min(b.Time, span.To)}); part.From < part.To && !yield([2]Reading{a, b}, part) {
				return
			}
		}
	}
}

// Area returns that within a span under the straight lines through the readings of a series, by the second.
func Area(inOrder []Reading, span Span) (area float64) {
	for line, part := range lines(inOrder, span) {
		a, b, middle := line[0], line[1], float64(part.From+part.To)/2
		height := (a.Value*(float64(b.Time)-middle) + b.Value*(middle-float64(a.Time))) / float64(b.Time-a.Time)
		area += height * (part.To - part.From).Seconds()
	}
	return area
}

// TimeIn returns how much of a span lies between a reading of a value and the next reading.
func TimeIn(inOrder []Reading, value float64, span Span) (total time.Duration) {
	for line, part := range lines(inOrder, span) {
		if line[0].Value == value {
			total += part.To - part.From
		}
	}
	return total
}

// LowerMedian returns the 50th percentile by nearest rank, or zero for no reading.
func LowerMedian(readings []Reading) float64 {
	if len(readings) == 0 {
		return 0
	}
	rising := slices.SortedFunc(slices.Values(readings), func(a, b Reading) int { return cmp.Compare(a.Value, b.Value) })
	return rising[(len(rising)-1)/2].Value
}
