package tables

import (
	"iter"
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// feedPatience is how long after a window fell due a late point may reach the rollups below it, and
// still be waited for. Without a bound, a trickle of late points would keep a wide window from ever
// landing. One that is not waited for makes the window dirty again, and holds WholeUntil back.
const feedPatience = 10 * time.Second

// schedule says when a rollup's windows fall due: after the longest delay of its chain.
type schedule struct{ window, delay int64 }

func (v *View) scheduleOf(r *Tier) schedule {
	s := schedule{r.Window, r.Delay}
	for below := range v.feeders(r.Source) {
		s.delay = max(s.delay, below.Delay)
	}
	return s
}

// at is when the window that holds an instant fell due, or will, if it has waited since then.
func (s schedule) at(instant, since int64) int64 {
	return max(since, spans.Plus(spans.Plus(spans.Window(instant, s.window).Max, 1), s.delay))
}

// through is the end of the last window that has closed.
func (s schedule) through(wall int64) int64 {
	return spans.Plus(spans.Window(spans.Plus(wall, -s.delay), s.window).Min, -1)
}

// Due yields, in order, the windows from an instant on that are to be made now, with the series that have
// changed. A window is due once it has closed and the rollups below have delivered what it is to count.
func (v *View) Due(r *Tier, from, wall int64) iter.Seq2[model.Span, model.Striping] {
	return func(yield func(model.Span, model.Striping) bool) {
		schedule := v.scheduleOf(r)
		closed := model.Span{Min: spans.Window(from, r.Window).Min, Max: schedule.through(wall)}
		if closed.Min > closed.Max {
			return
		}
		for waiting := range r.windows.Dirty().Within(closed) {
			waiting.Span = spans.Clip(waiting.Span, closed)
			unfed := v.unfed(r, waiting, schedule)
			for fed := range unfed.Gaps(waiting.Span, r.Window) {
				if !yield(fed, waiting.Striping) {
					return
				}
			}
		}
	}
}

// unfed returns the windows of a dirty stretch that wait for a rollup below.
func (v *View) unfed(r *Tier, waiting spans.Stretch, schedule schedule) (unfed spans.Timeline) {
	for below := range v.feeders(r.Source) {
		for input := range below.windows.Dirty().Within(waiting.Span) {
			span := spans.Clip(input.Span, waiting.Span)
			if input.IsOwed() || input.Since <= spans.Plus(schedule.at(span.Max, waiting.Since), int64(feedPatience)) {
				unfed.Add(r.align(span))
			}
		}
	}
	return unfed
}

// LatestDue returns the newest closed window that is dirty, if it is due.
func (v *View) LatestDue(r *Tier, wall int64) (model.Span, bool) {
	through := v.scheduleOf(r).through(wall)
	if last, found := r.windows.Dirty().Last(through); found {
		for window := range v.Due(r, min(last.Max, through), wall) {
			return window, true
		}
	}
	return model.Span{}, false
}

// FirstMissed returns the start of the earliest window before an instant that had its points in time, and still waits.
// It looks back over at most so many dirty stretches.
func (v *View) FirstMissed(r *Tier, before int64, stretches int) (first int64, found bool) {
	schedule := v.scheduleOf(r)
	for ; stretches > 0 && before > math.MinInt64; stretches-- {
		waiting, more := r.windows.Dirty().Last(before - 1)
		if !more {
			break
		}
		inTime := max(waiting.Min, spans.Plus(schedule.through(waiting.Since), 1))
		if inTime <= min(waiting.Max, before-1) {
			first, found = inTime, true
		}
		before = waiting.Min
	}
	return first, found
}

// NextDue returns when the next dirty window closes. Nothing else falls due without a change to the
// target or to a table of its chain.
func (v *View) NextDue(r *Tier, wall int64) (int64, bool) {
	schedule := v.scheduleOf(r)
	open := model.Span{Min: spans.Plus(schedule.through(wall), 1), Max: math.MaxInt64}
	next, found := r.windows.Dirty().First(open)
	return schedule.at(max(next.Min, open.Min), math.MinInt64), found
}

// Filling yields, in order, the dirty windows that have begun, from the last one that has closed on, with when
// each closes.
func (v *View) Filling(r *Tier, wall int64) iter.Seq2[model.Span, int64] {
	return func(yield func(model.Span, int64) bool) {
		schedule := v.scheduleOf(r)
		for open := (model.Span{Min: spans.Window(schedule.through(wall), r.Window).Min, Max: wall}); open.Min <= open.Max; {
			next, found := r.windows.Dirty().First(open)
			window := spans.Window(max(next.Min, open.Min), r.Window)
			if !found || !yield(window, schedule.at(window.Min, math.MinInt64)) || window.Max == math.MaxInt64 {
				return
			}
			open.Min = window.Max + 1
		}
	}
}

// RollupLate is how long the oldest closed window of a rollup has waited, or of one that feeds it, by the
// caller's clock. It needs no leader, so it rises when there is none.
func (v *View) RollupLate(r *Tier, now time.Time) time.Duration {
	oldest := now.UnixNano()
	for below := range v.feeders(r.Into) {
		schedule := v.scheduleOf(below)
		for waiting := range below.windows.Dirty().Within(spans.Through(now.UnixNano())) {
			oldest = min(oldest, schedule.at(waiting.Min, waiting.Since))
		}
	}
	return now.Sub(time.Unix(0, oldest))
}
