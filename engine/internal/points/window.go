package points

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// WindowStart returns the start of the window, aligned to the Unix epoch, that holds the time.
func WindowStart(at int64, window time.Duration) int64 {
	into := intoWindow(at, window)
	return max(at, math.MinInt64+into) - into
}

// WindowEnd returns the last instant of that window.
func WindowEnd(at int64, window time.Duration) int64 {
	left := int64(window) - 1 - intoWindow(at, window)
	return min(at, math.MaxInt64-left) + left
}

// Window returns all of that window.
func Window(at int64, window time.Duration) model.Span {
	return model.Span{Min: WindowStart(at, window), Max: WindowEnd(at, window)}
}

func intoWindow(at int64, window time.Duration) int64 {
	into := at % int64(window)
	if into < 0 {
		into += int64(window)
	}
	return into
}
