package query

import (
	"cmp"
	"context"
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

// avoid keeps the next plan from the windows that have some lacks. Where several rollups were read, each is asked alone, since a
// step's lack does not tell whose it is.
func (s *Snapshot) avoid(ctx context.Context, selector Selector, how Aggregation, lacks []planner.Lack, legs []Leg, tiers []planner.Tier) error {
	var byRollup [][]Leg
	for _, t := range tiers[1:] {
		if own := slices.DeleteFunc(slices.Clone(legs), func(leg Leg) bool { return leg.Table != t.Table }); len(own) > 0 {
			byRollup = append(byRollup, own)
		}
	}
	if len(byRollup) > 1 {
		for _, own := range byRollup {
			total, err := s.execute(ctx, selector, how, own)
			if err != nil {
				return err
			}
			total.settleDetails()
			if found := total.lacks(how); len(found) > 0 {
				return planner.Avoid(found, own, tiers)
			}
		}
	}
	return planner.Avoid(lacks, legs, tiers)
}

// substitute lets a wider rollup answer for a finer one that has a lack, where their counts show that it has missed no point.
func (s *Snapshot) substitute(ctx context.Context, selector Selector, tiers []planner.Tier) error {
	for _, pair := range planner.Substitutes(tiers) {
		selector.Span = pair.Wide.Span
		wide, err := s.sumUp(ctx, selector, Totals, pair.Wide)
		if err != nil {
			return err
		}
		fine, err := s.sumUp(ctx, selector, Totals, pair.Fine)
		if err != nil {
			return err
		}
		if countOf(wide) == countOf(fine) {
			planner.Complete(tiers, pair.Wide)
		}
	}
	return nil
}

func countOf(fields Fields) (count uint64) {
	for _, field := range fields {
		for _, row := range field.Rows {
			count += row.Count
		}
	}
	return count
}
