package planner

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Expired says that rows of a query's range have expired, and are counted only in a rollup that the query cannot use.
const Expired model.Reason = "expired"

// refuseLacking says why no table can answer for some instants. Of the rollups that would be needed, it names the widest.
func (q Query) refuseLacking(lacking spanSet, tiers []Tier) (refusal error) {
	if own := lacking.intersect(tiers[0].Lacking); len(own) > 0 {
		return model.Refuse(Expired, "table %q holds windows %v: %s", tiers[0].Table, own, tiers[0].Cause)
	}
	told := q.disclosed(lacking, tiers)
	last := told[len(told)-1].Max
	for i, parts := range sufficient(tiers) {
		if needed := lacking.intersect(parts); len(needed) > 0 {
			refusal = &Unfit{error: q.refuseUnfit(q.disclosed(needed, tiers), tiers[i]), NeedsPoints: q.Points, Grain: tiers[i].Grain, Last: last}
			lacking = lacking.minus(needed)
		}
	}
	for _, t := range tiers[1:] {
		if surplus := lacking.intersect(t.Sole).intersect(t.Surplus); len(surplus) > 0 {
			return RefuseSurplus(tiers[0].Table, Leg{t.Table, t.Grain, surplus.widened(t.Grain)[0]})
		}
	}
	for i, t := range tiers {
		for _, finer := range tiers[:i] {
			both := spansOf(finer.Sole).widened(t.Grain).intersect(t.Sole).intersect(lacking.widened(finer.Grain).widened(t.Grain))
			if len(both) > 0 {
				return model.Refuse(model.Precondition, "%v, table %q and the rollup %q may each hold points that the other lacks: "+
					"leave that time out, or query each by its own name", q.disclosed(both, tiers), finer.Table, t.Table)
			}
		}
	}
	return refusal
}

// disclosed returns what the caller may be told of some instants that have no answer.
func (q Query) disclosed(times spanSet, tiers []Tier) spanSet {
	if !q.Discreet || len(tiers) == 1 {
		return times
	}
	finest := tiers[1]
	return times.widened(finest.Grain).intersect(spanSet{q.Span})
}

// Unfit refuses a query that needs single points, or finer windows than are left of them.
type Unfit struct {
	error
	NeedsPoints bool
	// Grain is the widest of the windows that are in its way, and Last the last instant that has no answer.
	Grain time.Duration
	Last  int64
}

func (u *Unfit) Unwrap() error { return u.error }

func (q Query) refuseUnfit(windows spanSet, t Tier) error {
	advice := "use a step that is a multiple of " + t.Grain.String() + ", with an offset and a time zone that cut no window"
	switch {
	case q.Points:
		advice = "use count, sum, mean, stddev, min, max, first or last, in steps that are a multiple of " + t.Grain.String() + " and with no cast, no condition on a field and no field beside them"
	case len(windows.intersect(t.Lacking)) > 0:
		advice = t.Cause
	}
	return model.Refuse(Expired, "the points %v have expired, and remain only in the rollup %q, in windows of %v: %s, or leave that time out",
		windows, t.Table, t.Grain, advice)
}

// refuseEdges is for a range that the tables cover only with windows that overlap.
func (q Query) refuseEdges(tiers []Tier) error {
	var rollups []string
	for _, t := range tiers[1:] {
		if len(spanSet{q.Span}.intersect(t.Sole)) > 0 {
			rollups = append(rollups, fmt.Sprintf("%v in %q", t.Grain, t.Table))
		}
	}
	return model.Refuse(Expired, "points of the range have expired, and the windows that remain do not add up to it (%s): give a range of whole windows that one rollup has",
		strings.Join(rollups, ", "))
}

// Outdated returns the outdated windows that a query touches, and for which no other table is whole. Those may count deleted points,
// or lack undone ones, and their own files cannot show which. Single points are never read from them.
func Outdated(q Query, tiers []Tier) (windows []Leg) {
	if q.Points || q.Span.Min > q.Span.Max {
		return nil
	}
	for _, t := range tiers[1:] {
		waiting := spansOf(t.Outdated).intersect(spanSet{q.Span}.widened(t.Grain))
		for _, other := range tiers {
			waiting = waiting.minus(other.Whole)
		}
		windows = append(windows, t.legs(waiting.widened(t.Grain))...)
	}
	return windows
}

// RefuseOutdated is for a query that depends on some of its Outdated windows. It names those of the first rollup.
func RefuseOutdated(windows []Leg) error {
	var times spanSet
	for _, leg := range windows {
		if leg.Table == windows[0].Table {
			times = append(times, leg.Span)
		}
	}
	return model.Refuse(model.Precondition, "the points %v have expired, and the rollup %q has yet to make their windows, as after a delete or an undo: "+
		"ask again, or leave that time out; `keelson policy` shows whether a rollup is paused or late", spansOf(times), windows[0].Table)
}

// RefuseSurplus is for an answer about a table that depends on windows which may count deleted points.
func RefuseSurplus(table string, windows Leg) error {
	return model.Refuse(model.Precondition, "some points %v remain only in the rollup %q, which may also count points that were deleted or overwritten in %q: "+
		"leave that time out, or query the rollup by its own name, or run `keelson policy vouch` for that time once `--cut-windows widen` has taken any such points",
		spanSet{windows.Span}, windows.Table, table)
}

// Cut refuses a range that takes some points of a window and not others, where nothing finer is left.
type Cut struct {
	error
	// Widened is the range with all of those windows. Between lies between them, and has no bound at an end that cuts none.
	Widened, Between model.Span
	Windows          []model.Span
}

func (c *Cut) Unwrap() error { return c.error }

// RefuseCut returns the Cut for some of a span's CutWindows.
func RefuseCut(span model.Span, windows []Leg) error {
	first := windows[0]
	all := With(first.Span, windows[len(windows)-1].Span)
	cut := &Cut{Widened: With(span, all), Between: model.AllTime()}
	for _, window := range windows {
		cut.Windows = append(cut.Windows, window.Span)
		if window.Span.Min < span.Min {
			cut.Between.Min = plus(window.Span.Max, 1)
		}
		if window.Span.Max > span.Max {
			cut.Between.Max = plus(window.Span.Min, -1)
		}
	}
	var bounds []string
	if all.Min < span.Min {
		bounds = append(bounds, fmt.Sprintf("time >= '%s'", points.FormatTime(all.Min)))
	}
	if all.Max > span.Max {
		bounds = append(bounds, fmt.Sprintf("time < '%s'", points.FormatTime(plus(all.Max, 1))))
	}
	cut.error = model.Refuse(Expired, "the range cuts the window %v, whose points have expired and remain only in the rollup %q: give whole windows of %v, as with %s",
		spanSet{first.Span}, first.Table, first.Grain, strings.Join(bounds, " AND "))
	return cut
}

// With extends a span by a window at one of its ends.
func With(span, window model.Span) model.Span {
	return model.Span{Min: min(span.Min, window.Min), Max: max(span.Max, window.Max)}
}

// Without takes a window off one end of a span. If nothing is left, the result ends before it begins.
func Without(span, window model.Span) model.Span {
	if rest := (spanSet{span}).minus(spanSet{window}); len(rest) > 0 && span.Min <= span.Max {
		return rest[0]
	}
	return model.Span{Min: 1}
}
