package ingest

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// cutsFor returns the times at which a flush's rows go to another file: one for each window that has
// points. If there are over limit of those, it widens the windows.
//
// Adding a file makes every rollup window that it spans due again. Were a late point filed with
// fresh ones, all the hours between them would be rolled up anew. And the catalog refuses a file that
// reaches across a closed span, so the files end at those too.
func cutsFor(times []int64, policy model.Policy, limit int) []int64 {
	window := policy.Window
	if window <= 0 || window > time.Hour {
		window = time.Hour
	}
	starts := points.WindowStarts(times, window, limit)
	for starts == nil && window < widestWindow {
		window = min(window, widestWindow/2) * 2
		starts = points.WindowStarts(times, window, limit)
	}
	cuts := closedEdges(starts[min(1, len(starts)):], policy.Door, model.Span{Min: slices.Min(times), Max: slices.Max(times)})
	slices.Sort(cuts)
	return slices.Compact(cuts)
}

// widestWindow cuts all of time into four.
const widestWindow = time.Duration(1 << 62)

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
