package jobs

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/tidewell-grid/keelson/model"
)

// Stretch is a span of time that one log entry marked.
type Stretch struct {
	model.Span
	Index uint64
	// since is when the stretch began to wait for a rollup.
	since int64
	// Striping covers the series that have changed.
	Striping model.Striping
	// owed is set while the stretch's rollup rows are wrong, and not only old: they count deleted rows, or
	// a file of them is lost. It is the index that a job must have read to put that right.
	owed uint64
}

func (s Stretch) isOwed() bool { return s.owed != 0 }

// with adds another change to a dirty stretch.
func (s Stretch) with(o Stretch) Stretch {
	return Stretch{s.Span, max(s.Index, o.Index), min(s.since, o.since), s.Striping.Union(o.Striping), max(s.owed, o.owed)}
}

// timeline is a set of disjoint stretches. It holds spans and not windows, so a file that reaches
// from 1970 to today costs as little as any other. The zero value is empty.
type timeline struct {
	byEnd *btree.Map[int64, Stretch]
	// shared is set while a view holds byEnd too.
	shared bool
	// hot is the stretch that was put last, and overrides its entry in byEnd. Most changes mark the
	// same window as the one before, and then the tree need not be copied. Its Index is zero for none.
	hot Stretch
}

func (t *timeline) isHot(span model.Span) bool { return t.hot.Index != 0 && t.hot.Span == span }

func (t *timeline) current(s Stretch) Stretch {
	if t.isHot(s.Span) {
		return t.hot
	}
	return s
}

// own returns the tree, up to date and ready to be changed.
func (t *timeline) own() *btree.Map[int64, Stretch] {
	if t.byEnd == nil {
		t.byEnd = btree.NewMap[int64, Stretch](treeDegree)
	} else if t.shared {
		t.byEnd = t.byEnd.Copy()
	}
	t.shared = false
	if t.hot.Index != 0 {
		t.byEnd.Set(t.hot.Max, t.hot)
		t.hot = Stretch{}
	}
	return t.byEnd
}

func (t *timeline) len() int {
	if t.byEnd == nil {
		return 0
	}
	return t.byEnd.Len()
}

// within yields, in order and uncut, the stretches that overlap a span.
func (t *timeline) within(span model.Span) iter.Seq[Stretch] {
	return func(yield func(Stretch) bool) {
		if t.byEnd == nil {
			return
		}
		t.byEnd.Ascend(span.Min, func(_ int64, s Stretch) bool { return s.Min <= span.Max && yield(t.current(s)) })
	}
}

// spans yields, in order, the parts of a span that the timeline holds.
func (t *timeline) spans(span model.Span) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		for s := range t.within(span) {
			if !yield(Clip(s.Span, span)) {
				return
			}
		}
	}
}

// covers is for a timeline that add has made, in which no two stretches meet.
func (t *timeline) covers(span model.Span) bool {
	s, found := t.first(span)
	return found && s.Covers(span)
}

// first returns the earliest stretch that overlaps a span.
func (t *timeline) first(span model.Span) (Stretch, bool) {
	for s := range t.within(span) {
		return s, true
	}
	return Stretch{}, false
}

func (t *timeline) overlaps(span model.Span) bool {
	_, found := t.first(span)
	return found
}

// last returns the latest stretch that begins at or before an instant.
func (t *timeline) last(instant int64) (Stretch, bool) {
	last, found := t.first(model.Span{Min: instant, Max: instant})
	if !found && t.byEnd != nil {
		t.byEnd.Descend(instant, func(_ int64, s Stretch) bool {
			last, found = t.current(s), true
			return false
		})
	}
	return last, found
}

// gaps yields the parts of a span that share no window of the given size with any stretch.
func (t *timeline) gaps(span model.Span, window int64) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		rest := span
		for s := range t.within(align(span, window)) {
			taken := align(s.Span, window)
			if taken.Min > rest.Min && !yield(model.Span{Min: rest.Min, Max: taken.Min - 1}) {
				return
			}
			if taken.Max >= rest.Max {
				return
			}
			rest.Min = taken.Max + 1
		}
		yield(rest)
	}
}

// put adds a stretch in place of whatever it overlaps.
func (t *timeline) put(s Stretch) {
	if !t.isHot(s.Span) {
		if old, found := t.first(s.Span); found && old.Span != s.Span {
			t.cut(s.Span)
		}
		t.own().Set(s.Max, s)
	}
	t.hot = s
}

// add puts a span into a timeline that only tells what is in it, joined to those that it meets.
func (t *timeline) add(span model.Span) {
	if t.covers(span) {
		return
	}
	for s := range t.within(model.Span{Min: plus(span.Min, -1), Max: plus(span.Max, 1)}) {
		span = Hull(span, s.Span)
	}
	t.put(Stretch{Span: span, Index: 1})
}

func (t *timeline) addAll(spans iter.Seq[model.Span]) {
	for span := range spans {
		t.add(span)
	}
}

func timelineOf(spans iter.Seq[model.Span]) (t timeline) {
	t.addAll(spans)
	return t
}

// blend adds a change to the stretches that it overlaps, and fills the gaps between them.
func (t *timeline) blend(change Stretch) {
	if t.isHot(change.Span) {
		t.hot = t.hot.with(change)
		return
	}
	held := t.cut(change.Span)
	t.put(change)
	for _, old := range held {
		t.put(old.with(change))
	}
}

// joinNeighbours widens a span until marking it adds no stretch. The clean windows that it takes
// in are rolled up once more, which costs time and nothing else.
func (t *timeline) joinNeighbours(span model.Span) model.Span {
	for _, end := range []int64{span.Min, span.Max} {
		neighbour, found := t.last(end)
		if !found {
			neighbour, _ = t.first(model.AllTime())
		}
		span = Hull(span, neighbour.Span)
	}
	return span
}

// cut empties a span, and returns what it held.
func (t *timeline) cut(span model.Span) []Stretch {
	held := slices.Collect(t.within(span))
	for i, s := range held {
		t.own().Delete(s.Max)
		if before := s; s.Min < span.Min {
			before.Max = span.Min - 1
			t.own().Set(before.Max, before)
		}
		if after := s; s.Max > span.Max {
			after.Min = span.Max + 1
			t.own().Set(after.Max, after)
		}
		held[i].Span = Clip(s.Span, span)
	}
	return held
}
