package query

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

const (
	noEnds      = "those windows did not record this field's first and last values, so use count, sum, mean, min or max"
	noDeviation = "those windows did not record this field's deviation, since they are from before an upgrade or its square is beyond a double"
)

// lacks returns, in order, the times at which some window did not record what is required of it.
func (a *aggregate) lacks(how Aggregation) []planner.Lack {
	if how.Needs&^Sums == 0 {
		return nil
	}
	lacks := map[planner.Lack]bool{}
	for l, row := range a.all() {
		required := how.Needs &^ how.OptionalIn[l.field]
		for _, p := range row.ends(required) {
			if p.Kind == points.Unrecorded {
				lacks[planner.Lack{Span: model.Span{Min: p.Time, Max: p.Time}, Cause: noEnds}] = true
			}
		}
		if required&scatter != 0 && !row.Scatter.Covers(&row.Summary) {
			lacks[planner.Lack{Span: row.step, Cause: noDeviation}] = true
		}
	}
	return slices.SortedFunc(maps.Keys(lacks), func(a, b planner.Lack) int {
		return cmp.Or(cmp.Compare(a.Span.Min, b.Span.Min), cmp.Compare(a.Cause, b.Cause))
	})
}
