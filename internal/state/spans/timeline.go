package spans

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// treeDegree is small because the first change after each view copies a path through the tree.
const treeDegree = 4

// Stretch is a span of time that one log entry marked.
type Stretch struct {
	model.Span
	Index uint64
	// Since is when the stretch began to wait for a rollup.
	Since int64
	// Striping covers the series that have changed.
	Striping model.Striping
	// Owed is set while the stretch's rollup rows are wrong, and not only old: they count deleted rows, or
	// a file of them is lost. It is the index that a job must have read to put that right.
	Owed uint64
	// Counted, unless zero, is an index as of which the stretch's rollup rows count their source, and after which that has only
	// gained files. Altered is the index of the last change that did more.
	Counted, Altered uint64
	// Precaution is set while no input is known to have changed, and the stretch is made again only in case it was made wrongly.
	Precaution bool
}

// IsOwed reports whether Owed is set.
func (s Stretch) IsOwed() bool { return s.Owed != 0 }

// With adds another change to a dirty stretch.
func (s Stretch) With(o Stretch) Stretch {
	return Stretch{
		Span: s.Span, Index: max(s.Index, o.Index), Since: min(s.Since, o.Since), Striping: s.Striping.Union(o.Striping),
		Owed: max(s.Owed, o.Owed), Counted: min(s.Counted, o.Counted), Altered: max(s.Altered, o.Altered),
		Precaution: s.Precaution && o.Precaution,
	}
}

// Timeline is a set of disjoint stretches. It holds spans and not windows, so a file that reaches
// from 1970 to today costs as little as any other. The zero value is empty.
type Timeline struct {
	byEnd *btree.Map[int64, Stretch]
	// shared is set while a view holds byEnd too.
	shared bool
	// hot is the stretch that was put last, and overrides its entry in byEnd. Most changes mark the
	// same window as the one before, and then the tree need not be copied. Its Index is zero for none.
	hot Stretch
	// last says where byEnd has lately changed, so that Diff need look nowhere else. It is nil while that is small.
	last *change
}

// IsHot reports whether the stretch that was put last has just this span.
func (t *Timeline) IsHot(span model.Span) bool { return t.hot.Index != 0 && t.hot.Span == span }

// Share tells a copy of a timeline that the original still holds its stretches, so that a change leaves those alone.
func (t *Timeline) Share() { t.shared = true }

// Hot returns the stretch that was put last.
func (t *Timeline) Hot() Stretch { return t.hot }

func (t *Timeline) current(s Stretch) Stretch {
	if t.IsHot(s.Span) {
		return t.hot
	}
	return s
}

// own returns the tree, up to date and ready to be changed within a span.
func (t *Timeline) own(span model.Span) *btree.Map[int64, Stretch] {
	if t.byEnd == nil {
		t.byEnd = btree.NewMap[int64, Stretch](treeDegree)
	} else if t.shared {
		t.byEnd = t.byEnd.Copy()
	}
	t.shared = false
	if t.hot.Index != 0 {
		t.byEnd.Set(t.hot.Max, t.hot)
		t.note(t.hot.Span)
		t.hot = Stretch{}
	}
	t.note(span)
	return t.byEnd
}

// Len counts the stretches.
func (t *Timeline) Len() int {
	if t.byEnd == nil {
		return 0
	}
	return t.byEnd.Len()
}

// Within yields, in order and uncut, the stretches that overlap a span.
func (t *Timeline) Within(span model.Span) iter.Seq[Stretch] {
	return func(yield func(Stretch) bool) {
		if t.byEnd == nil {
			return
		}
		t.byEnd.Ascend(span.Min, func(_ int64, s Stretch) bool { return s.Min <= span.Max && yield(t.current(s)) })
	}
}

// Spans yields, in order, the parts of a span that the timeline holds.
func (t *Timeline) Spans(span model.Span) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		for s := range t.Within(span) {
			if !yield(Clip(s.Span, span)) {
				return
			}
		}
	}
}

// Covers is for a timeline that Add has made, in which no two stretches meet.
func (t *Timeline) Covers(span model.Span) bool {
	s, found := t.First(span)
	return found && s.Covers(span)
}

// First returns the earliest stretch that overlaps a span.
func (t *Timeline) First(span model.Span) (Stretch, bool) {
	for s := range t.Within(span) {
		return s, true
	}
	return Stretch{}, false
}

// Overlaps reports whether any stretch shares an instant with a span.
func (t *Timeline) Overlaps(span model.Span) bool {
	_, found := t.First(span)
	return found
}

// Last returns the latest stretch that begins at or before an instant.
func (t *Timeline) Last(instant int64) (Stretch, bool) {
	last, found := t.First(model.Span{Min: instant, Max: instant})
	if !found && t.byEnd != nil {
		t.byEnd.Descend(instant, func(_ int64, s Stretch) bool {
			last, found = t.current(s), true
			return false
		})
	}
	return last, found
}

// Gaps yields the parts of a span that share no window of the given size with any stretch.
func (t *Timeline) Gaps(span model.Span, window int64) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		rest := span
		for s := range t.Within(Align(span, window)) {
			taken := Align(s.Span, window)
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

// Put adds a stretch in place of whatever it overlaps.
func (t *Timeline) Put(s Stretch) {
	if !t.IsHot(s.Span) {
		if old, found := t.First(s.Span); found && old.Span != s.Span {
			t.Cut(s.Span)
		}
		t.own(s.Span).Set(s.Max, s)
	}
	t.hot = s
}

// Add puts a span into a timeline that only tells what is in it, joined to those that it meets.
func (t *Timeline) Add(span model.Span) {
	if t.Covers(span) {
		return
	}
	for s := range t.Within(model.Span{Min: Plus(span.Min, -1), Max: Plus(span.Max, 1)}) {
		span = Hull(span, s.Span)
	}
	t.Put(Stretch{Span: span, Index: 1})
}

// AddAll is Add for each of some spans.
func (t *Timeline) AddAll(spans iter.Seq[model.Span]) {
	for span := range spans {
		t.Add(span)
	}
}

// TimelineOf returns the timeline that holds some spans.
func TimelineOf(spans iter.Seq[model.Span]) (t Timeline) {
	t.AddAll(spans)
	return t
}

// Blend adds a change to the stretches that it overlaps, and fills the gaps between them.
func (t *Timeline) Blend(change Stretch) {
	if t.IsHot(change.Span) {
		t.hot = t.hot.With(change)
		return
	}
	held := t.Cut(change.Span)
	t.Put(change)
	for _, old := range held {
		t.Put(old.With(change))
	}
}

// JoinNeighbours widens a span until marking it adds no stretch. It takes in whatever lies between them.
func (t *Timeline) JoinNeighbours(span model.Span) model.Span {
	for _, end := range []int64{span.Min, span.Max} {
		neighbour, found := t.Last(end)
		if !found {
			neighbour, _ = t.First(model.AllTime())
		}
		span = Hull(span, neighbour.Span)
	}
	return span
}

// Cut empties a span, and returns what it held.
func (t *Timeline) Cut(span model.Span) []Stretch {
	held := slices.Collect(t.Within(span))
	for i, s := range held {
		tree := t.own(s.Span)
		tree.Delete(s.Max)
		if before := s; s.Min < span.Min {
			before.Max = span.Min - 1
			tree.Set(before.Max, before)
		}
		if after := s; s.Max > span.Max {
			after.Min = span.Max + 1
			tree.Set(after.Max, after)
		}
		held[i].Span = Clip(s.Span, span)
	}
	return held
}

// Proto returns the stored form.
func (t *Timeline) Proto() (stored []*logpb.Stretch) {
	for s := range t.Within(model.AllTime()) {
		stored = append(stored, s.proto())
	}
	return stored
}

func (s Stretch) proto() *logpb.Stretch {
	return &logpb.Stretch{
		MinTime: s.Min, MaxTime: s.Max, Index: s.Index, Since: s.Since, Striping: StripingProto(s.Striping),
		Owed: s.Owed, Counted: s.Counted, Altered: s.Altered, Precaution: s.Precaution,
	}
}

// Load undoes Proto.
func (t *Timeline) Load(stored []*logpb.Stretch) {
	for _, s := range stored {
		t.Put(Stretch{Of(s), s.Index, s.Since, StripingOf(s), s.Owed, s.Counted, s.Altered, s.Precaution})
	}
}
