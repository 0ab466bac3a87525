package query

import (
	"cmp"
	"fmt"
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

var noDetail = map[points.Kind]string{
	points.Area:   "those windows did not record the integral of %.255q, as new ones do after `keelson policy rollup --integral`",
	points.Sketch: "those windows did not record the percentiles of %.255q, as new ones do after `keelson policy rollup --percentiles`",
	points.States: "those windows did not record the states of %.255q, as new ones do after `keelson policy rollup --states`, or a series had over 32 values in one window or step",
}

// lacks returns, in order, the times at which some window did not record what is required of it.
func (a *aggregate) lacks(how Aggregation) []planner.Lack {
	if how.Needs&^Sums == 0 && how.Detail == 0 {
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
		if how.Detail != 0 && !row.Detail.Covers(how.Detail, row.Count, row.Strings()) {
			lacks[planner.Lack{Span: row.step, Cause: fmt.Sprintf(noDetail[how.Detail], l.field)}] = true
		}
	}
	return slices.SortedFunc(maps.Keys(lacks), func(a, b planner.Lack) int {
		return cmp.Or(cmp.Compare(a.Span.Min, b.Span.Min), cmp.Compare(a.Cause, b.Cause))
	})
}
