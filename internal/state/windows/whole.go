package windows

import (
	"iter"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Granted takes the parts of a span in which the source lacks points. The windows that touch none of them are whole.
func (r *Record) Granted(span model.Span, lacking iter.Seq[model.Span]) {
	lacks := spans.TimelineOf(lacking)
	r.whole.AddAll(lacks.Gaps(span, r.size))
}

// Withheld takes a span whose windows lack points for good.
func (r *Record) Withheld(span model.Span) {
	r.whole.Cut(r.align(span))
	r.taken.Cut(r.align(span))
}

// Expired takes a span that the target has lost, and the part in which it had rows. That may be spans.Nowhere.
func (r *Record) Expired(span, rows model.Span) {
	if rows != spans.Nowhere {
		r.whole.Cut(r.align(rows))
	}
	r.taken.Add(span)
}

// GotRows takes whole windows in which rows have landed.
func (r *Record) GotRows(span model.Span, untagged bool) {
	r.taken.Cut(span)
	r.untagged = r.untagged || untagged
}

// Vouched takes whole windows, and those among them that have expired and have no row. A doubt has cut those from Taken.
func (r *Record) Vouched(span model.Span, bare []model.Span) {
	for _, windows := range bare {
		r.taken.Add(windows)
	}
	r.whole.AddAll(r.taken.Gaps(span, r.size))
	for windows := range r.dropped.Gaps(span, r.size) {
		r.surplus.Cut(windows)
	}
}

// Short yields the windows of a span that are not whole. Those that are taken are not short, since they have no rows to
// pass off as whole.
func (r *Record) Short(span model.Span) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		for gap := range r.whole.Gaps(span, 1) {
			for short := range r.taken.Gaps(gap, 1) {
				if !yield(r.align(short)) {
					return
				}
			}
		}
	}
}
