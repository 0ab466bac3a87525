package query

import (
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// reached holds when a row first reaches its minimum, and when its maximum. Each is an instant if that is in raw points,
// and otherwise a window, since a rollup does not record more.
type reached [2]model.Span

// untold is for a part of a row that was read without its Instants. It comes before any other with the same bound.
var untold = reached{model.AllTime(), model.AllTime()}

// Reached returns a span that holds the first time at which the row has its minimum, or else its maximum. It is all time
// unless Instants were asked for.
func (r *Row) Reached(minimum bool) model.Span {
	if minimum {
		return r.whenReached()[0]
	}
	return r.whenReached()[1]
}

func (r *Row) whenReached() reached {
	if r.reached == nil {
		return untold
	}
	return *r.reached
}

// noteReached must be told of a part of the row before that is added.
func (r *Row) noteReached(part *points.Summary, when reached) {
	if r.reached == nil {
		r.reached = new(untold)
	}
	for bound, order := range part.CompareBounds(&r.Summary) {
		if order > 0 || order == 0 && when[bound].Min < r.reached[bound].Min {
			r.reached[bound] = when[bound]
		}
	}
}

// noteCells is noteReached for some cells of one kind, which are in order of time.
func (s *shape) noteCells(row *Row, kind points.Kind, cells []uint64, timeOf func(cell int) int64) {
	if len(cells) == 0 {
		return
	}
	var least, most int
	switch kind {
	case points.Float, points.Min, points.Max:
		least, most = firstBounds(cells, math.Float64frombits)
	case points.Integer, points.MinInteger, points.MaxInteger:
		least, most = firstBounds(cells, func(bits uint64) int64 { return int64(bits) })
	case points.Unsigned, points.Boolean, points.MinUnsigned, points.MaxUnsigned:
		least, most = slices.Index(cells, slices.Min(cells)), slices.Index(cells, slices.Max(cells))
	default:
		return
	}
	var part points.Summary
	part.Add(kind, cells[least])
	part.Add(kind, cells[most])
	row.noteReached(&part, reached{points.Window(timeOf(least), s.grain), points.Window(timeOf(most), s.grain)})
}

// firstBounds returns the positions of the first of the lowest cells, and of the first of the highest.
func firstBounds[T int64 | float64](cells []uint64, valueOf func(uint64) T) (least, most int) {
	low, high := valueOf(cells[0]), valueOf(cells[0])
	for i, bits := range cells {
		if value := valueOf(bits); value < low {
			least, low = i, value
		} else if value > high {
			most, high = i, value
		}
	}
	return least, most
}
