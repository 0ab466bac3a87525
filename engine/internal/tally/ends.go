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

// addEnds takes a block that lies within the page. It may be given the columns of a summary in any order, since each
// is judged by the time of its own row.
func (f *fieldSums) addEnds(page *runningPage, c *Cells, b block) {
	slots, firsts := page.slots[b.slot%pageSlots:][:b.count], page.firsts[b.slot%pageSlots:][:b.count]
	switch kind := c.Kind; {
	case !kind.Summarises():
		keepEnds(slots, firsts, c, b)
	case kind == points.Count || kind == points.FirstOffset || kind == points.LastOffset:
		windows := f.windows.page(b.slot/pageSlots, &noWindows)
		for i := range b.count {
			p := b.piece(i)
			windows[p.Slot%pageSlots].add(c, p.From, p.To-1)
		}
	case kind.IsFirst():
		for i := range slots {
			slots[i].keepFirst(&firsts[i], c, b.piece(uint32(i)).From)
		}
	case kind.IsLast():
		for i := range slots {
			slots[i].keepLast(c, b.piece(uint32(i)).To-1)
		}
	}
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

// add takes the first and last cell of a piece.
func (w *sourceWindows) add(c *Cells, first, last uint32) {
	switch c.Kind {
	case points.FirstOffset:
		w.firstPoint = min(w.firstPoint, c.Times[first]+int64(c.Bits[first]))
	case points.LastOffset:
		w.lastPoint = max(w.lastPoint, c.Times[last]+int64(c.Bits[last]))
	default:
		w.first, w.last = min(w.first, c.Times[first]), max(w.last, c.Times[last])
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
