package points

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// FormatTime spells a time for a message.
func FormatTime(at int64) string { return time.Unix(0, at).UTC().Format(time.RFC3339Nano) }

// WindowStarts returns the starts of the windows that hold the times, in order, or nil if there are over limit.
func WindowStarts(times []int64, window time.Duration, limit int) []int64 {
	starts, last := map[int64]bool{}, model.Span{Min: 1}
	for _, at := range times {
		if last.Holds(at) {
			continue
		}
		last = model.Span{Min: WindowStart(at, window), Max: WindowEnd(at, window)}
		if starts[last.Min] = true; len(starts) > limit {
			return nil
		}
	}
	return slices.Sorted(maps.Keys(starts))
}
