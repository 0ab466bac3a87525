package tally

import (
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Parts says what a rollup's summaries have besides their counts, sums and bounds.
type Parts struct {
	// EndsOf is the width of the windows if they have their first and last values, and otherwise zero.
	EndsOf  time.Duration
	Squares bool
}

// Of returns the kinds that a summary of one kind of a field's cells may be stored as.
func (p Parts) Of(_ string, kind points.Kind) []points.Kind {
	parts := kind.Parts()
	if p.EndsOf > 0 {
		parts = append(parts, kind.Ends()...)
	}
	if p.Squares && (kind < points.Text || kind == points.Squares) {
		parts = append(parts, points.Squares)
	}
	return parts
}
