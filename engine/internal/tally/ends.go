package tally

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// end is the first or last value of a slot. One that came from a summary keeps that cell's kind, and is timed at the start of its window.
type end struct {
	time int64
	bits uint64
}

// sourceWindows bounds the summaries of a slot: the starts of their windows, and the times of their points.
type sourceWindows struct{ first, last, firstPoint, lastPoint int64 }

var (
	noFirst, noLast = end{time: math.MaxInt64}, end{time: math.MinInt64}
	noWindows       = filled(sourceWindows{math.MaxInt64, math.MinInt64, math.MaxInt64, math.MinInt64})
)

// addEnds takes a block that lies within the page. It may be given the columns of a summary in any order, and several
// summaries of one window, since each value is judged by the time of its own point.
func (f *fieldSums) addEnds(page *runningPage, c *Cells, b block) {
	slots, firsts := page.slots[b.slot%pageSlots:][:b.count], page.firsts[b.slot%pageSlots:][:b.count]
	switch kind := c.Kind; {
	case !kind.Summarises():
		keepEnds(slots, firsts, c, b)
	case kind == points.Count:
		windows := f.windowsOf(b)
		for i := range windows {
			w, p := &windows[i], b.piece(uint32(i))
			w.first, w.last = min(w.first, c.Times[p.From]), max(w.last, c.Times[p.To-1])
		}
	case len(c.offsets) == 0:
	case kind.IsFirst():
		windows := f.windowsOf(b)
		for i := range windows {
			if cell := b.piece(uint32(i)).From; c.pointTime(cell) <= windows[i].firstPoint {
				windows[i].firstPoint = c.pointTime(cell)
				slots[i].keepFirst(&firsts[i], c, cell)
			}
		}
	case kind.IsLast():
		windows := f.windowsOf(b)
		for i := range windows {
			if cell := b.piece(uint32(i)).To - 1; c.pointTime(cell) >= windows[i].lastPoint {
				windows[i].lastPoint = c.pointTime(cell)
				slots[i].keepLast(c, cell)
			}
		}
	}
}

func (f *fieldSums) windowsOf(b block) []sourceWindows {
	return f.windows.page(b.slot/pageSlots, &noWindows)[b.slot%pageSlots:][:b.count]
}

// pointTime returns that of a summary's first or last value.
func (c *Cells) pointTime(cell uint32) int64 { return c.Times[cell] + int64(c.offsets[cell]) }

// offsetOf returns the kind that times a summary's first or last value, and zero for any other.
func offsetOf(kind points.Kind) points.Kind {
	if (kind.IsFirst() || kind.IsLast()) && kind.Value() != 0 {
		return kind - kind.Value()
	}
	return 0
}

// pairOffsets gives each column of first or last values the offsets of its cells.
func (g *group) pairOffsets() {
	type name struct {
		field string
		kind  points.Kind
	}
	var stored map[name]*points.Column
	for i := range g.Columns {
		if c := &g.Columns[i]; c.Kind == points.FirstOffset || c.Kind == points.LastOffset {
			if stored == nil {
				stored = map[name]*points.Column{}
			}
			stored[name{c.Field, c.Kind}] = c
		}
	}
	g.offsets = points.Resize(g.offsets, len(g.Columns))
	clear(g.offsets)
	for i := 0; i < len(g.Columns) && stored != nil; i++ {
		if c := &g.Columns[i]; offsetOf(c.Kind) != 0 {
			g.offsets[i] = cellsBeside(c, stored[name{c.Field, offsetOf(c.Kind)}])
		}
	}
}

// cellsBeside returns a column's cells in the rows of some values. It returns nil if it lacks one.
func cellsBeside(values, column *points.Column) []uint64 {
	if column == nil {
		return nil
	}
	if len(values.Bits) == len(column.Bits) {
		return column.Bits
	}
	beside := make([]uint64, len(values.Bits))
	for i := range beside {
		cell := column.CellAt(values.Row(i))
		if cell == len(column.Bits) {
			return nil
		}
		beside[i] = column.Bits[cell]
	}
	return beside
}

// keepEnds takes points. It leaves the first values alone while they come in order.
func keepEnds(slots []running, firsts []end, c *Cells, b block) {
	from := b.from
	for i := range slots {
		r := &slots[i]
		if r.lastKind == 0 || c.Times[from] <= r.last.time {
			r.keepFirst(&firsts[i], c, from)
		}
		from += b.each
		r.keepLast(c, from-1)
	}
}

func (r *running) keepFirst(first *end, c *Cells, cell uint32) {
	if c.Times[cell] <= first.time {
		*first, r.firstKind = end{c.Times[cell], c.Bits[cell]}, c.Kind
	}
}

func (r *running) keepLast(c *Cells, cell uint32) {
	if c.Times[cell] >= r.last.time {
		r.last, r.lastKind = end{c.Times[cell], c.Bits[cell]}, c.Kind
	}
}

// pageEnds is the first or the last values of a page.
type pageEnds struct {
	ends  [pageSlots]end
	kinds [pageSlots]points.Kind
}

// endCells leaves out a string, and an end that lies in a source window which did not record it: the value of the next
// window would be a guess.
func (page *runningPage) endCells(windows *[pageSlots]sourceWindows, width time.Duration, c *pageCells) {
	firsts, lasts := pageEnds{ends: page.firsts}, pageEnds{}
	for i := range page.slots {
		r := &page.slots[i]
		firsts.kinds[i], lasts.kinds[i], lasts.ends[i] = r.firstKind, r.lastKind, r.last
	}
	firsts.cells(points.FirstOffset, windows, width, c)
	lasts.cells(points.LastOffset, windows, width, c)
}

func (e *pageEnds) cells(offset points.Kind, windows *[pageSlots]sourceWindows, width time.Duration, c *pageCells) {
	for i := 0; windows != nil && i < pageSlots; i++ {
		e.kinds[i], e.ends[i].time = windows[i].pointOf(offset, e.kinds[i], e.ends[i].time)
	}
	// Neighbours mostly have one kind and one window, and are then taken together.
	for from, to, window := 0, 0, (model.Span{Min: 1}); from < pageSlots; from = to {
		kind, stored := e.kinds[from], offset.Storing(e.kinds[from])
		if stored == 0 {
			to++
			continue
		}
		if !window.Holds(e.ends[from].time) {
			window = windowOf(e.ends[from].time, width)
		}
		for ; to < pageSlots && e.kinds[to] == kind && window.Holds(e.ends[to].time); to++ {
			c.bits[offset][to], c.bits[stored][to] = uint64(e.ends[to].time-window.Min), e.ends[to].bits
		}
		run := slotSet(uint64(1)<<to - uint64(1)<<from)
		c.slots[offset], c.slots[stored] = c.slots[offset]|run, c.slots[stored]|run
	}
}

// pointOf returns the kind and the time of the point that an end stands for. The kind is zero if that is unknown.
func (w *sourceWindows) pointOf(offset, kind points.Kind, at int64) (points.Kind, int64) {
	switch {
	case w.first > w.last:
		return kind, at
	case kind.IsFirst() && at == w.first:
		return kind - offset, w.firstPoint
	case kind.IsLast() && at == w.last:
		return kind - offset, w.lastPoint
	}
	return 0, 0
}
