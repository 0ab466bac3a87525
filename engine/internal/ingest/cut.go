package ingest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Narrow files are cheap to revise, merge and expire, but each costs an upload however few rows it has. A small flush
// can afford one for each window. A bulk load cannot, so unless its rows fill those files it uses the wider slots of compaction.
const (
	// From rowsPerFile on a flush is in bulk, and gets a file for each so many rows, or minFilesPerTable.
	rowsPerFile = 1000
	// Up to maxRuns of neighbouring windows are filed apart, so that late points do not widen the file of fresh ones.
	maxRuns = 128
	// widestWindow cuts all of time into four.
	widestWindow = time.Duration(1 << 62)
)

// layout decides which of one table's rows share a file.
type layout struct {
	policy model.Policy
	now    time.Time
	// files is the most that the flush has time to upload for the table.
	files int
}

// occupied holds, in order, the first and last time of the rows in each window that has some.
type occupied []model.Span

func (l layout) window() time.Duration { return min(cmp.Or(l.policy.Window, time.Hour), time.Hour) }

func (l layout) occupiedBy(times []int64) occupied {
	windows, window := map[int64]*model.Span{}, model.Span{Min: 1}
	var rows *model.Span
	for _, at := range times {
		if !window.Holds(at) {
			window = model.Span{Min: points.WindowStart(at, l.window()), Max: points.WindowEnd(at, l.window())}
			if rows = windows[window.Min]; rows == nil {
				rows = &model.Span{Min: at, Max: at}
				windows[window.Min] = rows
			}
		}
		rows.Min, rows.Max = min(rows.Min, at), max(rows.Max, at)
	}
	all := make(occupied, 0, len(windows))
	for _, start := range slices.Sorted(maps.Keys(windows)) {
		all = append(all, *windows[start])
	}
	return all
}

// cuts returns the times at which so many rows go to another file. The catalog refuses a file that reaches across
// a closed span, so the files end at those too.
func (l layout) cuts(o occupied, rows int) []int64 {
	wanted, apart := max(minFilesPerTable, rows/rowsPerFile), min(l.files, maxRuns)
	if rows < rowsPerFile {
		wanted = l.files
	}
	cuts := o.runEdges(l.window())
	if len(cuts) >= apart {
		cuts = nil
	}
	most := l.files - len(cuts)
	cuts = append(cuts, l.slotEdges(o, min(wanted, most), most)...)
	cuts = closedEdges(cuts, l.policy.Door, model.Span{Min: o[0].Min, Max: o[len(o)-1].Max})
	slices.Sort(cuts)
	return slices.Compact(cuts)
}

// slotEdges cuts by the narrowest slot that gives no more files than are wanted. It goes beyond the widest slot
// only as far as it must to keep to the most.
func (l layout) slotEdges(o occupied, wanted, most int) []int64 {
	width := l.window()
	edges := o.edges(width)
	for _, slot := range host.SlotWidths(l.now, l.policy.Cutoff) {
		if len(edges) >= wanted && slot > width {
			width, edges = slot, o.edges(slot)
		}
	}
	for len(edges) >= most && width < widestWindow {
		width = min(width, widestWindow/2) * 2
		edges = o.edges(width)
	}
	if len(edges) >= most {
		return nil
	}
	return edges
}

// edges returns the start of each slot that has rows, but for the first.
func (o occupied) edges(width time.Duration) (edges []int64) {
	for i := 1; i < len(o); i++ {
		if start := points.WindowStart(o[i].Min, width); start > o[i-1].Min {
			edges = append(edges, start)
		}
	}
	return edges
}

// runEdges returns the start of each window that has rows and follows an empty one.
func (o occupied) runEdges(window time.Duration) (edges []int64) {
	for i := 1; i < len(o); i++ {
		if start := points.WindowStart(o[i].Min, window); start-1 > points.WindowEnd(o[i-1].Min, window) {
			edges = append(edges, start)
		}
	}
	return edges
}

// gaps returns the parts of a file's span that have no row, and are long enough to hold a rollup's window.
func (l layout) gaps(o occupied, file model.Span) (gaps []model.Span) {
	if l.policy.Window == 0 {
		return nil
	}
	first, _ := slices.BinarySearchFunc(o, file.Min, func(rows model.Span, at int64) int { return cmp.Compare(rows.Max, at) })
	for i := first + 1; i < len(o) && o[i].Min <= file.Max; i++ {
		if uint64(o[i].Min-o[i-1].Max) > uint64(l.policy.Window) {
			gaps = append(gaps, model.Span{Min: o[i-1].Max + 1, Max: o[i].Min - 1})
		}
	}
	return gaps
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
