package engine

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// cut gathers the frames of one table into one frame for each window that has points. If there are
// over limit of those, it widens the windows. The limit must be at least four.
//
// Adding a file makes every rollup window that it spans due again. Were a late point filed with
// fresh ones, all the hours between them would be rolled up anew. And the catalog refuses a file that
// reaches across a closed span, so the frames end at those too.
func cut(frames []*points.Frame, policy model.Policy, limit int) []*points.Frame {
	window := policy.Window
	if window <= 0 || window > time.Hour {
		window = time.Hour
	}
	for !fitsWindows(frames, window, limit) {
		window = min(window, widestWindow/2) * 2
	}
	edges := closedEdges(nil, policy.Door, hullOf(frames))
	pieces := map[int64]*points.Frame{} // by where they may begin
	for _, frame := range frames {
		frame.Scatter(func(row points.Row) *points.Frame {
			start := points.WindowStart(row.Time, window)
			if i, _ := slices.BinarySearch(edges, row.Time+1); i > 0 {
				start = max(start, edges[i-1])
			}
			if pieces[start] == nil {
				pieces[start] = new(points.Frame)
			}
			return pieces[start]
		})
	}
	return slices.Collect(maps.Values(pieces))
}

// widestWindow cuts all of time into four.
const widestWindow = time.Duration(1 << 62)

func fitsWindows(frames []*points.Frame, window time.Duration, limit int) bool {
	starts := map[int64]bool{}
	for _, frame := range frames {
		for _, row := range frame.Rows {
			if starts[points.WindowStart(row.Time, window)] = true; len(starts) > limit {
				return false
			}
		}
	}
	return true
}

func hullOf(frames []*points.Frame) model.Span {
	hull := model.Span{Min: math.MaxInt64, Max: math.MinInt64}
	for _, frame := range frames {
		for _, row := range frame.Rows {
			hull = model.Span{Min: min(hull.Min, row.Time), Max: max(hull.Max, row.Time)}
		}
	}
	return hull
}

// closedEdges appends, in order, the times within a span at which a closed part of it begins or is over.
func closedEdges(edges []int64, door model.Door, span model.Span) []int64 {
	for door != nil && span.Min <= span.Max {
		part, reason := door.Closed(span)
		if reason == nil {
			break
		}
		part = model.Span{Min: max(part.Min, span.Min), Max: min(part.Max, span.Max)}
		edges = append(closedEdges(edges, door, model.Span{Min: span.Min, Max: part.Min - 1}), part.Min, part.Max+1)
		span.Min = part.Max + 1
	}
	return edges
}
