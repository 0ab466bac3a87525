package influx

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// A panel picks its range and its step by the clock and by its width, and knows nothing of what has expired. Grafana draws no
// warning, so each row must be exact for the time and the step that were asked for. Early rows that have no answer are left out.
// Only a request that asks for it gets a wider step, and then only if no value seems larger for that, as a sum would.

// moveToAnswerable changes the start of a plan's level so as to avoid a refusal, or its step if it may, and reports whether it could.
func (p *plan) moveToAnswerable(refusal error, mayWiden bool) (moved bool) {
	unfit, isUnfit := errors.AsType[*query.Unfit](refusal)
	switch {
	case p.nested || !isUnfit:
	case p.couldWiden(refusal):
		return mayWiden && p.widenStep(unfit.Grain)
	case (unfit.NeedsPoints || p.needsDetail()) && p.hasRowsOfTheirOwnTime():
		return p.beginAfter(unfit.Last)
	}
	return false
}

// couldWiden reports whether a refusal is only of the plan's step, and a wider one would make no value seem larger.
func (p *plan) couldWiden(refusal error) bool {
	unfit, isUnfit := errors.AsType[*query.Unfit](refusal)
	return isUnfit && !unfit.NeedsPoints && !p.nested && p.step.Every > 0 && p.isScaleFree()
}

// isScaleFree reports whether a plan has only functions of the planner, in columns whose values do not grow with the step.
func (p *plan) isScaleFree() bool {
	return len(p.calls) > 0 && !slices.ContainsFunc(p.written, growsWithStep) && !slices.ContainsFunc(p.calls, func(c call) bool {
		chain := chainOf(c.Call)
		if isRate(c.Call) {
			chain = chain[1:]
		}
		return len(chain) != 1 || chain[0].Name != "mean" && !picksPoint(chain[0])
	})
}

func isRate(c *influxql.Call) bool {
	return (c.Name == "derivative" || c.Name == "non_negative_derivative") && unitOf(c, 0) > 0
}

func picksPoint(c *influxql.Call) bool {
	return slices.Contains([]string{"min", "max", "first", "last"}, c.Name)
}

// growsWithStep reports whether a column joins a picked point with another value of its step. In last - first or max - mean,
// the two lie further apart the longer the step is.
func growsWithStep(column influxql.Expr) bool {
	values, picks := 0, false
	influxql.WalkFunc(column, func(n influxql.Node) {
		if c, isCall := n.(*influxql.Call); isCall && (c.Name == "mean" || picksPoint(c)) {
			values, picks = values+1, picks || picksPoint(c)
		}
	})
	return values > 1 && picks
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
	if l.step.Every != step {
		bounds = append(bounds, "steps of "+influxql.FormatDuration(l.step.Every))
	}
	return fmt.Sprintf("the answer is for %s, because points of the range have expired and remain only in a rollup", strings.Join(bounds, " and "))
}

// answerNearest answers a plan, or else the nearest one that what is left of its expired points can answer, and that the request allows.
func (s *selection) answerNearest(ctx context.Context, p *plan, l layout) error {
	const mostMoves = 3 // A wider window may lie behind the first that is in the way.
	span, step := p.span, p.step.Every
	err := s.answer(ctx, p, l)
	for moves := 0; moves < mostMoves && !s.described && p.moveToAnswerable(err, s.nearest); moves++ {
		s.moved, s.cut, s.demand = cmp.Or(s.moved, err), nil, demand{steps: map[*plan]steps{}}
		s.out.warnings = []string{p.describeMove(span, step)}
		if p, err = s.planOf(p.level, scope{span: model.AllTime()}); err != nil {
			return err
		}
		err = s.answer(ctx, p, l)
	}
	if !s.nearest && p.couldWiden(err) {
		return model.Refuse(query.Expired, "%v; with the header `%s: true`, a step that is too narrow is widened", err, api.NearestHeader)
	}
	if model.ReasonOf(err) == query.Expired {
		return cmp.Or(s.moved, err)
	}
	return err
}
