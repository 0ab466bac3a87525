package windows

import (
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// addable says which windows have rows that a job may add to: those from a time on. It has held since the entry at an index,
// which is zero if none has. Until then no stretch is Counted or Altered.
type addable struct {
	at   uint64
	from int64
}

// AddableSince returns the index at which Addable was last called, or zero if that no longer holds.
func (r *Record) AddableSince() uint64 { return r.addable.at }

// Addable takes the first window that has no rows of another kind, and the index from which that is so.
func (r *Record) Addable(from int64, index uint64) { r.addable = addable{index, from} }

// Unaddable takes rows that no job may add to, in any window.
func (r *Record) Unaddable() { r.addable = addable{} }

// classify counts a change as an alteration, unless it says that it has only added files.
func (r *Record) classify(change spans.Stretch) spans.Stretch {
	switch {
	case r.addable.at == 0:
		change.Counted = 0
	case change.Counted == 0:
		change.Altered = change.Index
	}
	return change
}

// countedAfter returns the Counted of a stretch that stays dirty, though a job has made all or a part of what it read.
// A job of some stripes says nothing of the others, which a later job may have made already.
func (r *Record) countedAfter(left spans.Stretch, landing Landing) uint64 {
	if !landing.Striping.All() || r.addable.at == 0 || max(r.addable.at, left.Altered) > landing.Read {
		return 0
	}
	return landing.Read
}

// Counted returns the index after which the files came that the rows of a span lack. It is zero unless a job may add those
// to the rows, and so make the windows what they would be if they were made again.
func (r *Record) Counted(span model.Span) uint64 {
	first, _ := r.dirty.First(span)
	if r.addable.at == 0 || first.Counted < r.addable.at || span.Min < r.addable.from || !r.whole.Covers(span) {
		return 0
	}
	for range r.dirty.Gaps(span, r.size) {
		return 0
	}
	for waiting := range r.dirty.Within(span) {
		if waiting.Counted != first.Counted {
			return 0
		}
	}
	for _, other := range [...]*spans.Timeline{&r.taken, &r.surplus, &r.dropped} {
		if other.Overlaps(span) {
			return 0
		}
	}
	return first.Counted
}
