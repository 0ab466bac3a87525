// Package planner decides which tables a query reads. A query names one table, and its plan takes each part of the
// time range from the widest rollup of that table which is whole there and fits the query. The package does no I/O.
package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Expired says that rows of a query's range have expired, and are counted only in a rollup that the query cannot use.
const Expired model.Reason = "expired"

// Tier is what is known of one table within a query's span.
type Tier struct {
	Table string
	// Grain is the width of its windows, which is 1 ns for raw rows.
	Grain time.Duration
	// Whole is as in a model.Coverage.
	Whole []model.Span
	// Sole holds the frozen windows that have rows. The tables below may no longer have the points that these count.
	Sole []model.Span
	// Live, in the named table, holds the times within its rollups' frozen windows at which it still has rows, or has new ones.
	Live []model.Span
	// Endless holds windows that are known to lack a first or last value that the query needs.
	Endless []model.Span
}

// Query is what a plan depends on.
type Query struct {
	Span model.Span
	Step Step
	// Points asks for single points, which no rollup has.
	Points bool
}

// Leg is a part of a plan. In a rollup its span is of whole windows, and may therefore pass an end of the query's.
type Leg struct {
	Table string
	Grain time.Duration
	Span  model.Span
}

// Plan returns legs that count each point of the query once, in order of time. The first tier is the table that the query
// names, and the others are the rollups above it. Plan refuses a query rather than leave out points that a rollup counts.
func Plan(q Query, tiers []Tier) ([]Leg, error) {
	if q.Span.Min > q.Span.Max {
		return nil, nil
	}
	finestFirst := slices.SortedStableFunc(slices.Values(tiers[1:]), func(a, b Tier) int { return cmp.Compare(a.Grain, b.Grain) })
	legs, refusal := planWith(q, tiers[0], finestFirst, len(finestFirst))
	// Where windows do not divide each other, a wide leg may leave half of a narrower window that has no raw rows.
	for preferred := len(finestFirst) - 1; refusal != nil && preferred >= 0; preferred-- {
		if legs, err := planWith(q, tiers[0], finestFirst, preferred); err == nil {
			return legs, nil
		}
	}
	return legs, refusal
}

// planWith prefers so many of the finest rollups to the named table. It uses the others only where that has lost its rows.
func planWith(q Query, named Tier, finestFirst []Tier, preferred int) ([]Leg, error) {
	p := plan{Query: q, open: spanSet{q.Span}}
	var sole spanSet
	for i, t := range slices.Backward(finestFirst) {
		if i < preferred {
			p.take(t, p.open.intersect(t.Whole).intersect(p.usable(t)).narrowed(t.Grain))
		}
		sole = sole.union(t.Sole)
	}
	p.refuseWithin(named, named.Endless)
	p.take(named, p.open.minus(sole.minus(named.Whole)))

	// What is still open has left the named table. A whole rollup has all of it. Failing that, the highest one has the most.
	for _, t := range finestFirst {
		p.widen(t, t.Whole)
		p.refuseWithin(t, t.Whole)
	}
	for _, t := range slices.Backward(finestFirst) {
		if both := p.open.intersect(t.Sole).intersect(named.Live); len(both) > 0 {
			return nil, model.Refuse(model.Precondition, "from %s to %s, table %q and its rollup %q may each hold points that the other lacks: "+
				"delete that time from the rollup, or query the rollup by its own name, or leave that time out",
				points.FormatTime(both[0].Min), points.FormatTime(both[len(both)-1].Max), named.Table, t.Table)
		}
		p.widen(t, t.Sole)
		p.refuseWithin(t, t.Sole)
	}
	if p.refusal != nil {
		return nil, p.refusal
	}
	slices.SortFunc(p.legs, func(a, b Leg) int { return cmp.Compare(a.Span.Min, b.Span.Min) })
	return p.legs, nil
}

// RoundStart returns the start of the widest whole window that holds the start of a span and ends within it. A query
// that can discard earlier points reads that window in place of the raw rows of its cut end. Where raw rows have
// expired it returns the start as it is, since Plan widens that.
func RoundStart(span model.Span, tiers []Tier) int64 {
	start := span.Min
	for _, t := range tiers[1:] {
		window := spanSet{{Min: span.Min, Max: span.Min}}.widened(t.Grain)
		if len(window.intersect(t.Sole)) > 0 {
			return span.Min
		}
		if window[0].Max <= span.Max && slices.Equal(window.intersect(t.Whole).minus(t.Endless), window) {
			start = min(start, window[0].Min)
		}
	}
	return start
}

// plan is one that is being made. Its legs never overlap, and with what is open they cover the query's span.
type plan struct {
	Query
	legs []Leg
	open spanSet
	// refusal names the widest rollup that the query cannot use, whose windows are of refusedGrain.
	refusal      error
	refusedGrain time.Duration
}

// usable returns the windows of a rollup that have what the query needs.
func (p *plan) usable(t Tier) spanSet {
	if p.Points {
		return nil
	}
	touched := spanSet{p.Span}.widened(t.Grain)[0]
	return p.Step.fitting(t.Grain, touched).minus(t.Endless).narrowed(t.Grain)
}

func (p *plan) take(t Tier, parts spanSet) {
	for _, span := range parts {
		p.legs = append(p.legs, Leg{t.Table, t.Grain, span})
	}
	p.open = p.open.minus(parts)
}

// widen takes those of some windows that touch what is open, in place of the legs there. It leaves a window that would cut
// one of another leg.
func (p *plan) widen(t Tier, windows spanSet) {
	wanted := p.open.intersect(windows).widened(t.Grain).intersect(p.usable(t))
	for settled := false; !settled; {
		settled = true
		for _, leg := range p.legs {
			rest := spanSet{leg.Span}.minus(wanted)
			if cut := rest.widened(leg.Grain).intersect(spanSet{leg.Span}).intersect(wanted); len(cut) > 0 {
				wanted, settled = wanted.minus(cut.widened(t.Grain)), false
			}
		}
	}
	legs := p.legs
	p.legs = nil
	for _, leg := range legs {
		p.take(Tier{Table: leg.Table, Grain: leg.Grain}, spanSet{leg.Span}.minus(wanted))
	}
	p.take(t, wanted)
}

// refuseWithin says why a rollup cannot be used, if any of some of its windows is still open.
func (p *plan) refuseWithin(t Tier, windows spanSet) {
	left := p.open.intersect(windows)
	if p.open = p.open.minus(left); len(left) == 0 || t.Grain < p.refusedGrain {
		return
	}
	advice := "use a step that is a multiple of " + t.Grain.String() + ", with an offset and a time zone that cut no window"
	switch {
	case p.Points:
		advice = "use count, sum, mean, min, max, first or last, in steps that are a multiple of " + t.Grain.String() + " and with no condition on a field"
	case len(left.intersect(t.Endless)) > 0:
		advice = "those windows did not record this field's first and last values, so use count, sum, mean, min or max"
	}
	p.refusedGrain = t.Grain
	p.refusal = model.Refuse(Expired, "the points from %s to %s have expired, and remain only in the rollup %q, in windows of %v: %s, or leave that time out",
		points.FormatTime(left[0].Min), points.FormatTime(left[len(left)-1].Max), t.Table, t.Grain, advice)
}
