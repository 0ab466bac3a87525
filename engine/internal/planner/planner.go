// Package planner decides which tables a query reads. A query names one table, and its plan takes each part of the
// time range from the widest rollup that has the same points there and fits the query. The package does no I/O.
package planner

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Query is what a plan depends on.
type Query struct {
	Span model.Span
	Step Step
	// Points asks for single points, which no rollup has.
	Points bool
	// Discreet makes a refusal name only whole windows. The instants at which expired points began and ended may be of series that its caller may not see.
	Discreet bool
}

// Leg is a part of a plan. Above the named table its span is of whole windows.
type Leg struct {
	Table string
	Grain time.Duration
	Span  model.Span
}

func (t Tier) legs(parts spanSet) (legs []Leg) {
	for _, span := range parts {
		legs = append(legs, Leg{t.Table, t.Grain, span})
	}
	return legs
}

// NotWhole returns the rest of time.
func (t Tier) NotWhole() []Leg { return t.legs(spansOf(t.Whole).complement()) }

// Plan returns legs that count each point of the query once and no other, in order of time. Otherwise it refuses the query.
func Plan(q Query, tiers []Tier) ([]Leg, error) {
	if q.Span.Min > q.Span.Max {
		return nil, nil
	}
	usable := q.usable(tiers)
	if lacking := q.lacking(usable); len(lacking) > 0 {
		return nil, q.refuseLacking(lacking, tiers)
	}
	legs, found := tile(q.Span, tiers, usable)
	if !found {
		return nil, q.refuseEdges(tiers)
	}
	return legs, nil
}

// usable returns, for each tier, the sufficient parts that have what the query needs. Their windows may pass an end of its span.
func (q Query) usable(tiers []Tier) []spanSet {
	parts := sufficient(tiers)
	parts[0] = parts[0].minus(tiers[0].Lacking)
	for i, t := range tiers[1:] {
		var fitting spanSet
		if !q.Points {
			fitting = q.Step.fitting(t.Grain, spanSet{q.Span}.widened(t.Grain)[0]).minus(t.Lacking)
		}
		parts[1+i] = parts[1+i].intersect(fitting).narrowed(t.Grain)
	}
	return parts
}

// lacking returns the instants of the query for which no table can answer.
func (q Query) lacking(usable []spanSet) spanSet {
	return spanSet{q.Span}.minus(slices.Concat(usable...))
}

// Rivals returns the windows that alone keep a query from being answered, since they may have points which the finer tables
// there lack. Only their files can tell. If they have none, the caller passes them to Dismiss.
func Rivals(q Query, tiers []Tier) (rivals []Leg) {
	lacking := q.lacking(q.usable(tiers))
	finer, rest := spansOf(tiers[0].Sole), slices.Clone(tiers)
	for i, t := range tiers[1:] {
		windows := finer.widened(t.Grain).union(t.Surplus).intersect(t.Sole).intersect(lacking.widened(t.Grain))
		rivals, finer = append(rivals, t.legs(windows)...), finer.union(t.Sole)
		rest[1+i].Dismiss(windows...)
	}
	if len(q.lacking(q.usable(rest))) > 0 {
		return nil
	}
	return rivals
}

// Obstacles returns the windows for whose sake a query is refused, the widest first. If they have none of its points, the caller passes them to Dismiss.
func Obstacles(q Query, tiers []Tier) (windows []Leg) {
	lacking := q.lacking(q.usable(tiers))
	for _, t := range slices.Backward(tiers[1:]) {
		windows = append(windows, t.legs(lacking.intersect(t.Sole).widened(t.Grain))...)
	}
	return windows
}

// AreWhole reports whether some tier is whole at each instant of a span.
func AreWhole(span model.Span, tiers []Tier) bool {
	open := spanSet{span}
	for _, t := range tiers {
		open = open.minus(t.Whole)
	}
	return len(open) == 0
}

// Dismiss notes that some windows have none of the query's points that the finer tables lack, so that those answer there.
func (t *Tier) Dismiss(windows ...model.Span) {
	t.Sole, t.Whole = spansOf(t.Sole).minus(windows), spansOf(t.Whole).minus(windows)
}

// Completable returns those of a query's rivals that need only the series which a widened delete has taken from them. The
// caller reads those from the finer tables, and passes the windows to Complete.
func Completable(q Query, tiers []Tier) (windows []Leg) {
	for _, rival := range Rivals(q, tiers) {
		t := tiers[Place(tiers, rival.Table)]
		windows = append(windows, t.legs(spanSet{rival.Span}.intersect(t.LacksSeries).minus(t.Surplus).narrowed(t.Grain))...)
	}
	return windows
}

// Complete has some windows answer in place of the finer tables.
func Complete(tiers []Tier, windows Leg) {
	place := Place(tiers, windows.Table)
	for i := range place {
		tiers[i].Dismiss(windows.Span)
	}
	tiers[place].Whole = spansOf(tiers[place].Whole).union(spanSet{windows.Span})
}

// Place returns the position of a table's tier.
func Place(tiers []Tier, table string) int {
	return slices.IndexFunc(tiers, func(t Tier) bool { return t.Table == table })
}

// Confine notes that some obstacles have the query's points only within some times, if that takes them out of its way.
// The finer tables then answer for the rest of those windows, as where one overlaps an empty window of a rollup beside it.
func Confine(q Query, tiers []Tier, windows Leg, times model.Span) (helps bool) {
	if len(q.lacking(q.usable(tiers)).overlapping(times)) > 0 {
		return false
	}
	t := &tiers[Place(tiers, windows.Table)]
	t.Sole = spansOf(t.Sole).minus(spanSet{windows.Span}.minus(spanSet{times}))
	return true
}

// CutWindows returns those that an end of the query's span cuts, where nothing finer is left.
func CutWindows(q Query, tiers []Tier) (cut []Leg) {
	usable := q.usable(tiers)
	if len(q.lacking(usable)) > 0 {
		return nil
	}
	open := spanSet{q.Span}
	for i, t := range tiers {
		open = open.minus(usable[i].intersect(spanSet{q.Span}).narrowed(edgeOf(i, t)))
	}
	for i, t := range tiers {
		for _, end := range []int64{q.Span.Min, q.Span.Max} {
			window := points.Window(end, t.Grain)
			if usable[i].holds(end) && len(open.overlapping(window)) > 0 {
				cut = slices.DeleteFunc(cut, func(finer Leg) bool { return window.Overlaps(finer.Span) })
				cut, open = append(cut, Leg{t.Table, t.Grain, window}), open.minus(spanSet{window})
			}
		}
	}
	return cut
}

// Cover returns legs that between them have every series of a span, and apart from those the windows that may also have
// deleted ones. Unlike a plan's they may overlap, and take all of a window that the span cuts.
func Cover(span model.Span, tiers []Tier) (legs, surplus []Leg) {
	open := spanSet{span}
	for _, t := range slices.Backward(tiers[1:]) {
		whole := open.intersect(t.Whole).narrowed(t.Grain)
		legs, open = append(legs, t.legs(whole)...), open.minus(whole)
	}
	legs, open = append(legs, tiers[0].legs(open)...), open.minus(tiers[0].Whole)
	for _, t := range tiers[1:] {
		legs, open = append(legs, t.legs(open.intersect(t.Whole).intersect(t.Sole).widened(t.Grain))...), open.minus(spansOf(t.Whole).intersect(t.Sole))
	}
	for _, t := range tiers[1:] {
		sole := open.intersect(t.Sole).widened(t.Grain)
		legs, surplus = append(legs, t.legs(sole.minus(t.Surplus))...), append(surplus, t.legs(sole.intersect(t.Surplus))...)
	}
	return legs, surplus
}

// Split parts the legs of a span's Cover into what lies within the span, and the single windows that it cuts.
func Split(span model.Span, legs []Leg) (inside, cut []Leg) {
	for _, leg := range legs {
		t, rest := Tier{Table: leg.Table, Grain: leg.Grain}, spanSet{leg.Span}
		for _, end := range []int64{span.Min, span.Max} {
			if window := points.Window(end, leg.Grain); !span.Covers(window) && rest.holds(end) {
				cut, rest = append(cut, Leg{leg.Table, leg.Grain, window}), rest.minus(spanSet{window})
			}
		}
		inside = append(inside, t.legs(rest)...)
	}
	return inside, cut
}

// RoundStart returns the start of the widest whole window that holds the start of a span and ends within it. A query
// that can discard earlier points reads that window in place of the raw rows of its cut end. Where raw rows have
// expired it returns the start as it is, and leaves that to CutWindows.
func RoundStart(span model.Span, tiers []Tier) int64 {
	start := span.Min
	for _, t := range tiers[1:] {
		window := spanSet{points.Window(span.Min, t.Grain)}
		if len(window.intersect(t.Sole)) > 0 {
			return span.Min
		}
		if window[0].Max <= span.Max && slices.Equal(window.intersect(t.Whole).minus(t.Lacking), window) {
			start = min(start, window[0].Min)
		}
	}
	return start
}
