package meaning

import "math"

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
