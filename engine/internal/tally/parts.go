package tally

import (
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/detail"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Parts says what a rollup's summaries have besides their counts, sums and bounds.
type Parts struct {
	// EndsOf is the width of the windows if they have their first and last values, and otherwise zero.
	EndsOf  time.Duration
	Squares bool
	// Details are kept of points. Those of summaries are passed on in any case.
	Details model.Details
}

// Equal reports whether both make the same summaries.
func (p Parts) Equal(other Parts) bool {
	return p.EndsOf == other.EndsOf && p.Squares == other.Squares && p.Details.Equal(other.Details)
}

// Of returns the kinds that a summary of one kind of a field's cells may be stored as.
func (p Parts) Of(field string, kind points.Kind) []points.Kind {
	parts := kind.Parts()
	if p.EndsOf > 0 {
		parts = append(parts, kind.Ends()...)
	}
	if p.Squares && (kind < points.Text || kind == points.Squares) {
		parts = append(parts, points.Squares)
	}
	if !kind.Summarises() {
		return append(parts, detail.KindsOf(p.Details, field)...)
	}
	if kind.IsDetail() {
		return append(parts, kind)
	}
	return parts
}
