package windows

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Freeze ends the making of whole windows. It reports whether any was owed, and so stays wrong.
func (r *Record) Freeze(span model.Span) (owed bool) {
	r.frozen.Add(span)
	return slices.ContainsFunc(r.dirty.Cut(span), spans.Stretch.IsOwed)
}

// Reopened lets whole windows be made again.
func (r *Record) Reopened(span model.Span) {
	r.frozen.Cut(span)
	r.redacted.Cut(span)
}

// Widened takes a span in whose windows a table below may keep points that these have lost. A late point would have a
// frozen one made again from a part of those.
func (r *Record) Widened(span model.Span) { r.redacted.AddAll(r.FrozenWithin(span)) }
