package planner

import (
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Lack is a span in which some window that was read did not record what the query needs.
type Lack struct {
	Span model.Span
	// Cause says what is missing, in a refusal.
	Cause string
}

// Avoid keeps the next plan from the windows that may be to blame for some lacks, given the legs of the last. Of several tables
// it blames the widest, so that a finer one gets its turn. It refuses the query if no leg is to blame, as for a window that was clipped.
func Avoid(lacks []Lack, legs []Leg, tiers []Tier) error {
	avoided := false
	for _, lack := range lacks {
		var widest Leg
		for _, leg := range legs {
			if leg.Span.Overlaps(lack.Span) && leg.Grain > widest.Grain {
				widest = leg
			}
		}
		for _, leg := range legs {
			if leg.Table == widest.Table && leg.Span.Overlaps(lack.Span) {
				t := &tiers[Place(tiers, leg.Table)]
				first, last := max(leg.Span.Min, lack.Span.Min), min(leg.Span.Max, lack.Span.Max)
				t.Lacking = append(t.Lacking, model.Span{Min: points.WindowStart(first, t.Grain), Max: points.WindowEnd(last, t.Grain)})
				t.Cause, avoided = lack.Cause, true
			}
		}
	}
	if !avoided {
		return model.Refuse(Expired, "the range cuts windows whose points have expired: %s", lacks[0].Cause)
	}
	return nil
}

// Substitute is a wider rollup's windows, and the same time in a finer one that is whole there but lacks what the query needs.
type Substitute struct{ Wide, Fine Leg }

// Substitutes returns those that are only Unproven, each once. If both legs count as many points, the caller passes the wide one to Complete.
func Substitutes(tiers []Tier) (found []Substitute) {
	for i := len(tiers) - 1; i > 0; i-- {
		wide := &tiers[i]
		for _, fine := range tiers[1:i] {
			if wide.Grain%fine.Grain != 0 {
				continue
			}
			windows := spansOf(fine.Lacking).widened(wide.Grain).intersect(wide.Unproven).intersect(fine.Whole).minus(wide.Lacking).narrowed(wide.Grain)
			for _, span := range windows {
				found = append(found, Substitute{Leg{wide.Table, wide.Grain, span}, Leg{fine.Table, fine.Grain, span}})
			}
			wide.Unproven = spansOf(wide.Unproven).minus(windows)
		}
	}
	return found
}
