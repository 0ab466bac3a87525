package windows

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Thinned windows were made without rows that an order hides, and must be made again if that is undone. So their source
// must keep its rows. A stretch has the index of the latest such order.
func (r *Record) Thinned() Set { return Set{&r.thinned} }

// Thin takes a span whose windows were made without the rows of orders up to an index.
func (r *Record) Thin(span model.Span, order uint64) {
	r.thinned.Blend(spans.Stretch{Span: r.align(span), Index: order})
}

// Settled takes an index before which no order can bring rows back.
func (r *Record) Settled(index uint64) {
	for _, thinned := range slices.Collect(r.thinned.Within(model.AllTime())) {
		if thinned.Index < index {
			r.thinned.Cut(thinned.Span)
		}
	}
}

// marks returns the sets that only say which windows are in them.
func (r *Record) marks() []*spans.Timeline {
	return []*spans.Timeline{&r.frozen, &r.redacted, &r.whole, &r.taken, &r.surplus, &r.dropped}
}

// Within returns a copy that knows only of the whole windows within a span.
func (r *Record) Within(span model.Span) Record {
	part := Record{size: r.size, untagged: r.untagged}
	part.Restore(span, r)
	return part
}

// Restore takes an earlier record, and puts back what that knew of the whole windows within a span.
func (r *Record) Restore(span model.Span, before *Record) {
	if span, _ = spans.Split(span, r.size); span.Min > span.Max {
		return
	}
	r.Unaddable()
	if before.surplus.Overlaps(span) {
		r.Kept(span, before.surplusOf) // Its series may have been forgotten. Its windows are put right below.
	}
	for i, earlier := range before.marks() {
		r.marks()[i].Cut(span)
		r.marks()[i].AddAll(earlier.Spans(span))
	}
	blend(&r.dirty, &before.dirty, span)
	blend(&r.thinned, &before.thinned, span)
	for frozen := range r.frozen.Spans(span) {
		r.dirty.Cut(frozen)
		r.thinned.Cut(frozen)
	}
}

func blend(into, from *spans.Timeline, span model.Span) {
	for stretch := range from.Within(span) {
		stretch.Span = spans.Clip(stretch.Span, span)
		into.Blend(stretch)
	}
}
