package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// cut gathers the frames of one table into at most limit frames, one for each window that has
// points. If there are more, it widens the windows. The limit must be at least four.
//
// Adding a file makes every rollup window that it spans due again. Were a late point filed with
// fresh ones, all the hours between them would be rolled up anew.
func cut(frames []*points.Frame, window time.Duration, limit int) []*points.Frame {
	if window <= 0 || window > time.Hour {
		window = time.Hour
	}
	pieces := map[int64]*points.Frame{}
	for !fillWindows(pieces, frames, window, limit) {
		clear(pieces)
		window = min(window, widestWindow/2) * 2
	}
	for _, frame := range frames {
		frame.Scatter(func(row points.Row) *points.Frame { return pieces[points.WindowStart(row.Time, window)] })
	}
	return slices.Collect(maps.Values(pieces))
}

// widestWindow cuts all of time into four.
const widestWindow = time.Duration(1 << 62)

// fillWindows adds an empty frame for each window that has points, and reports whether they fit.
func fillWindows(pieces map[int64]*points.Frame, frames []*points.Frame, window time.Duration, limit int) bool {
	for _, frame := range frames {
		for _, row := range frame.Rows {
			if start := points.WindowStart(row.Time, window); pieces[start] == nil {
				if len(pieces) == limit {
					return false
				}
				pieces[start] = new(points.Frame)
			}
		}
	}
	return true
}
