package tables

import (
	"iter"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// level2Stretches is the count of dirty stretches from which a new one is joined to its neighbours.
const level2Stretches = 16_384

// markDirty raises the input index of the windows that a span touches, unless they are frozen. It
// returns those windows.
func (t *level2Table) markDirty(span model.Span, index uint64, wall int64) model.Span {
	span = spans.Align(span, t.Rollup.Window)
	if t.dirty.IsHot(span) {
		t.dirty.Put(spans.Stretch{Span: span, Index: index, Since: min(wall, t.dueAt(t.dirty.Hot()))})
		return span
	}
	if t.dirty.Len() >= level2Stretches {
		span = t.dirty.JoinNeighbours(span)
	}
	for thawed := range t.frozen.Gaps(span, t.Rollup.Window) {
		since := wall
		for old := range t.dirty.Within(thawed) {
			since = min(since, t.dueAt(old))
		}
		t.dirty.Put(spans.Stretch{Span: thawed, Index: index, Since: since})
	}
	return span
}

// dueAt is when the first window of a dirty stretch became due, or will.
func (t *level2Table) dueAt(s spans.Stretch) int64 {
	return max(s.Since, spans.Plus(spans.Plus(spans.Window(s.Min, t.Rollup.Window).Max, 1), t.Rollup.Delay))
}

// InputIndex is the last change to the windows of a span that no rollup has read. It is zero if
// their rollups are current.
func (t *level2Table) InputIndex(span model.Span) (index uint64) {
	for s := range t.dirty.Within(span) {
		index = max(index, s.Index)
	}
	return index
}

// feeder returns the table that is rolled up into this one, or nil.
func (s level2) feeder(t *level2Table) *level2Table {
	if source := s.Table(t.source); source.Rollup != nil && source.Rollup.Into == t.Name {
		return source
	}
	return nil
}

// current yields the parts of a span in which a table's rollup has nothing left to read. In a chain
// that includes the rows which the rollups before it have yet to deliver.
func (s level2) current(t *level2Table, span model.Span) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		if t.Rollup == nil {
			yield(span)
		} else {
			s.yieldClean(t, span, t.Rollup.Window, yield)
		}
	}
}

func (s level2) yieldClean(t *level2Table, span model.Span, window int64, yield func(model.Span) bool) bool {
	if t == nil {
		return yield(span)
	}
	for clean := range t.dirty.Gaps(span, window) {
		if !s.yieldClean(s.feeder(t), clean, window, yield) {
			return false
		}
	}
	return true
}

// markData makes a span dirty, as far as there are rows to roll up or rollups to revise.
func (t *level2Table) markData(span model.Span, env jobs.Env) {
	for _, name := range []string{t.Name, t.Rollup.Into} {
		if extent, found := env.Catalog.Extent(name); found && extent.Overlaps(span) {
			t.markDirty(spans.Clip(extent, span), env.At.Index, env.Clock.Wall)
		}
	}
}

// currentAround returns the stretch of current rollups that ends with a span and covers it.
func (s level2) currentAround(t *level2Table, span model.Span) (model.Span, bool) {
	for current := range s.current(t, spans.Through(span.Max)) {
		if current.Covers(span) {
			return current, true
		}
	}
	return model.Span{}, false
}

// expire joins a span to those that expired before it, so that there is seldom more than one. All
// that lies between is past the cutoff too, and it goes back no further than rollups are current.
func (t *level2Table) expire(span model.Span, currentFrom int64, index uint64) {
	if oldest, found := t.expired.First(spans.Through(span.Min)); found {
		span.Min = max(oldest.Min, currentFrom)
	}
	t.expired.Put(spans.Stretch{Span: span, Index: index})
	if t.Rollup != nil {
		t.frozen.Put(spans.Stretch{Span: span, Index: index})
	}
}
