// Package windows keeps the record of one rollup's windows. Nothing else changes it: package tables reports what has
// happened, and reads the result.
//
// A window is current, dirty or frozen. Apart from that it may be redacted, whole, taken, surplus, dropped or thinned.
//
//	Event       When                                          Its windows become
//	Written     their inputs have changed                     dirty, unless they are frozen
//	Made        a job has landed them                         current, as far as it read their changes
//	Inherit     they have been made                           surplus and dropped just where their source is
//	GotRows     rows have landed in them                      not taken
//	Forgiven    a delete no longer waits for them             dirty, and not owed
//	Freeze      their source has lost rows                    frozen, and not dirty
//	Reopened    they may be loaded again                      neither frozen nor redacted
//	Widened     a delete has taken more from them than below  redacted, where they are frozen
//	Kept        they go on counting points that have gone     surplus
//	Outlived    their raw table has been dropped              dropped
//	Expired     the target's own retention has taken them     taken, and not whole where they had rows
//	Granted     their source lacks nothing                    whole
//	Withheld    they lack points for good                     neither whole nor taken
//	Vouched     an operator says that they lack nothing       whole unless taken, and not surplus unless dropped
//	Restarted   their source has begun afresh                 nothing but dirty, where they were that
//	Thin        they were made without rows that may return   thinned
//	Settled     those rows will not return                    not thinned
//	Restore     an order has been undone                      what they were before it, and dirty where they are that
//
// Check states what holds after every entry of the log.
package windows

import (
	"iter"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Record is what is known of each window. A copy shares memory with its original, so call Share on it before any event.
type Record struct {
	size int64

	dirty, frozen, redacted, whole, taken, surplus, dropped spans.Timeline
	thinned                                                 spans.Timeline
	surplusOf                                               Series
	untagged                                                bool
	addable                                                 addable

	// short and lapsed are level 3's, which has no whole and no taken.
	short, lapsed spans.Timeline
}

// New returns the record of a rollup that has made nothing. Its windows last so many nanoseconds.
func New(size int64) Record { return Record{size: size} }

// Size is that of New.
func (r *Record) Size() int64 { return r.size }

// Dirty windows must be made again. Their source still has all that they ever counted.
func (r *Record) Dirty() Set { return Set{&r.dirty} }

// Changed yields the parts of a span that are dirty other than as a precaution.
func (r *Record) Changed(span model.Span) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		for dirty := range r.dirty.Within(span) {
			if !dirty.Precaution && !yield(spans.Clip(dirty.Span, span)) {
				return
			}
		}
	}
}

// Frozen windows are the only record of rows that their source has lost, and are never made again.
func (r *Record) Frozen() Set { return Set{&r.frozen} }

// Redacted windows are frozen ones below which a table may still have rows that were deleted from them.
func (r *Record) Redacted() Set { return Set{&r.redacted} }

// Whole windows count every saved point, or will once the chain has no dirty window there.
func (r *Record) Whole() Set { return Set{&r.whole} }

// Taken windows have lost their rows to the target's own retention, and have got none since.
func (r *Record) Taken() Set { return Set{&r.taken} }

// Surplus windows may count points that were deleted or overwritten.
func (r *Record) Surplus() Set { return Set{&r.surplus} }

// SurplusOf returns the series that any surplus window may count wrongly.
func (r *Record) SurplusOf() Series { return r.surplusOf }

// Dropped windows count no point from after the drop of their raw table.
func (r *Record) Dropped() Set { return Set{&r.dropped} }

// Untagged reports whether rows have landed that may lack the tags of those which they count.
func (r *Record) Untagged() bool { return r.untagged }

// FrozenWithin yields the frozen windows among those that a span touches.
func (r *Record) FrozenWithin(span model.Span) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		span = r.align(span)
		for frozen := range r.frozen.Within(span) {
			if !yield(spans.Clip(r.align(frozen.Span), span)) {
				return
			}
		}
	}
}

// AllFrozen reports whether every window that a span touches is frozen.
func (r *Record) AllFrozen(span model.Span) bool {
	for range r.frozen.Gaps(span, r.size) {
		return false
	}
	return true
}

// Owes reports whether a window of a span must be made again before its rows may be used.
func (r *Record) Owes(span model.Span) bool {
	for waiting := range r.dirty.Within(span) {
		if waiting.IsOwed() {
			return true
		}
	}
	return false
}

func (r *Record) align(span model.Span) model.Span { return spans.Align(span, r.size) }

// Set reads some windows of a record. Each method is that of spans.Timeline.
type Set struct{ timeline *spans.Timeline }

// Len counts the stretches.
func (s Set) Len() int { return s.timeline.Len() }

// Within yields, uncut, the stretches that overlap a span.
func (s Set) Within(span model.Span) iter.Seq[spans.Stretch] { return s.timeline.Within(span) }

// Spans yields the parts of a span that the set holds.
func (s Set) Spans(span model.Span) iter.Seq[model.Span] { return s.timeline.Spans(span) }

// Gaps yields the parts of a span that share no window of a size with the set.
func (s Set) Gaps(span model.Span, size int64) iter.Seq[model.Span] {
	return s.timeline.Gaps(span, size)
}

// Covers reports whether one stretch holds all of a span.
func (s Set) Covers(span model.Span) bool { return s.timeline.Covers(span) }

// Overlaps reports whether the set holds any of a span.
func (s Set) Overlaps(span model.Span) bool { return s.timeline.Overlaps(span) }

// First returns the earliest stretch that overlaps a span.
func (s Set) First(span model.Span) (spans.Stretch, bool) { return s.timeline.First(span) }

// Last returns the latest stretch that begins at or before an instant.
func (s Set) Last(instant int64) (spans.Stretch, bool) { return s.timeline.Last(instant) }
