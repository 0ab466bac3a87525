package influx

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// A panel picks its range and its step by the clock and by its width, and knows nothing of what has expired. Where those have no
// answer, the nearest range or step that has an exact one is answered, and a warning states it. Grafana draws no warning.
// So this is done only where the rows themselves show the change, and no value seems larger or smaller for it, as a sum would.

// mostLost is the part of its range that a total may lose at its ends.
const mostLost = 0.1

// moveToAnswerable changes the range or the step of a plan's level so as to avoid a refusal, if it can.
func (p *plan) moveToAnswerable(refusal error, now time.Time) (moved bool) {
	cut, isCut := errors.AsType[*query.Cut](refusal)
	unfit, isUnfit := errors.AsType[*query.Unfit](refusal)
	switch {
	case p.nested:
	case isCut && p.step.Every == 0 && p.isScaleFree():
		return p.keepWholeWindows(cut, now)
	case isUnfit && !unfit.NeedsPoints && p.step.Every > 0 && p.isScaleFree():
		return p.widenStep(unfit.Grain)
	case isUnfit && (unfit.NeedsPoints || p.needsDetail()) && p.hasRowsOfTheirOwnTime():
		return p.beginAfter(unfit.Last)
	}
	return false
}

// isScaleFree reports whether a plan has only functions of the planner whose values do not grow with the time that they cover.
func (p *plan) isScaleFree() bool {
	return len(p.calls) > 0 && !slices.ContainsFunc(p.calls, func(c call) bool {
		chain := chainOf(c.Call)
		if (c.Name == "derivative" || c.Name == "non_negative_derivative") && unitOf(c.Call, 0) > 0 {
			chain = chain[1:]
		}
		return len(chain) != 1 || !slices.Contains([]string{"mean", "min", "max", "first", "last"}, chain[0].Name)
	})
}

// needsDetail reports whether a plan needs more of a window than each has.
func (p *plan) needsDetail() bool {
	return slices.ContainsFunc(p.inputs, func(inputs []*input) bool {
		return len(inputs) > 0 && (inputs[0].function == "stddev" || inputs[0].detail != 0)
	})
}

// hasRowsOfTheirOwnTime reports whether each row depends only on the points of its own instant or step.
func (p *plan) hasRowsOfTheirOwnTime() bool {
	return !p.fillsFromNeighbours() && (len(p.calls) == 0 || p.step.Every > 0 && !p.hasShape(comparing, accumulating, integrating, forecasting))
}

// keepWholeWindows takes the cut windows off a range. Any total but a mean is refused just if those might hold its value,
// so that goes only for a range whose ends nobody has chosen to the instant.
func (l *level) keepWholeWindows(cut *query.Cut, now time.Time) bool {
	onlyMeans := !slices.ContainsFunc(l.calls, func(c call) bool { return c.Name != "mean" })
	if !l.movesWithClock && (!onlyMeans || l.span.Max == math.MaxInt64) {
		return false
	}
	width := func(span model.Span) float64 { return float64(min(span.Max, now.UnixNano())) - float64(span.Min) }
	kept := overlap(l.span, cut.Between)
	if kept.Min > kept.Max || l.span.Min == math.MinInt64 || width(kept) < (1-mostLost)*width(l.span) {
		return false
	}
	l.span = kept
	return true
}

func (l *level) widenStep(window time.Duration) bool {
	if l.step.Months() > 0 || l.step.Every%window == 0 || l.step.Every+window > maxStep {
		return false
	}
	l.step.Every = l.step.Every.Truncate(window) + window
	return true
}

func (l *level) beginAfter(expired int64) bool {
	if l.step.Every > 0 {
		expired = l.step.Of(expired).Max
	}
	if expired >= l.span.Max || expired < l.span.Min {
		return false
	}
	l.span.Min = expired + 1
	return true
}

// describeMove states how a level differs from the range and the step that were asked for.
func (l *level) describeMove(span model.Span, step time.Duration) string {
	var bounds []string
	if l.span.Min != span.Min {
		bounds = append(bounds, fmt.Sprintf("time >= '%s'", points.FormatTime(l.span.Min)))
	}
	if l.span.Max != span.Max {
		bounds = append(bounds, fmt.Sprintf("time < '%s'", points.FormatTime(l.span.Max+1)))
	}
	if l.step.Every != step {
		bounds = append(bounds, "steps of "+influxql.FormatDuration(l.step.Every))
	}
	return fmt.Sprintf("the answer is for %s, because points of the range have expired and remain only in a rollup", strings.Join(bounds, " and "))
}

// answerNearest answers a plan, or else the nearest one that what is left of its expired points can answer.
func (s *selection) answerNearest(ctx context.Context, p *plan, l layout) error {
	const mostMoves = 3 // A wider window may lie behind the first that is in the way.
	span, step := p.span, p.step.Every
	err := s.answer(ctx, p, l)
	for moves := 0; moves < mostMoves && !s.described && p.moveToAnswerable(err, s.now); moves++ {
		s.moved, s.cut, s.demand = cmp.Or(s.moved, err), nil, demand{steps: map[*plan]steps{}}
		s.out.warnings = []string{p.describeMove(span, step)}
		if p, err = s.planOf(p.level, scope{span: model.AllTime()}); err != nil {
			return err
		}
		err = s.answer(ctx, p, l)
	}
	if model.ReasonOf(err) == query.Expired {
		return cmp.Or(s.moved, err)
	}
	return err
}
