package influx

import (
	"context"
	"time"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/model"
)

// The evaluator knows no budget. This file bounds what it can be made to do, and charges that to the node's.
const (
	// maxInputs bounds a statement's columns times its tables.
	maxInputs = 20_000
	// maxFilled bounds the values that GROUP BY time fills in, which no point pays for.
	// maxFilledHeld takes its place if a function may hold them all.
	maxFilled     = 10_000_000
	maxFilledHeld = 1_000_000
	maxCount      = 100_000
	// maxStep keeps the evaluator's arithmetic on times from overflowing.
	maxStep = 5300 * week
	week    = 7 * 24 * time.Hour
	// holt_winters cannot be stopped once it has its points, so these keep it to seconds.
	maxForecastCount = 400
	maxForecastSteps = 10_000

	// seriesBytes is the evaluator's memory for each series of each input, and heldPointBytes for a point that a function holds.
	seriesBytes    = 768
	heldPointBytes = 256
	// turnLength is how many points and rows the evaluator handles before it lets other work have the core.
	turnLength = 4096
)

// hasStrayWildcard reports whether a function is given a wildcard that the evaluator does not expand, as in pow(2, median(*)).
// It would panic on that in a goroutine of its own, where nothing can recover.
func hasStrayWildcard(column *influxql.Field) (stray bool) {
	var innermost *influxql.Call
	for call, ok := column.Expr.(*influxql.Call); ok && len(call.Args) > 0; call, ok = call.Args[0].(*influxql.Call) {
		innermost = call
	}
	influxql.WalkFunc(column, func(n influxql.Node) {
		if call, ok := n.(*influxql.Call); ok && call != innermost && len(call.Args) > 0 {
			switch call.Args[0].(type) {
			case *influxql.Wildcard, *influxql.RegexLiteral:
				stray = true
			}
		}
	})
	return stray
}

func (t traits) check() error {
	switch {
	case t.strayWildcard:
		return model.Refuse(model.Invalid, "a wildcard can only be the first argument of a function that is a whole column: name the fields")
	case t.forecasts && t.count > maxForecastCount:
		return model.Refuse(model.Invalid, "holt_winters takes numbers of points up to %d", maxForecastCount)
	case t.count > maxCount:
		return model.Refuse(model.Invalid, "a function is asked for %d points, and the limit is %d", t.count, maxCount)
	}
	return nil
}

// checkReads takes a read that has not run to have one series. For the others it also reserves the evaluator's memory.
func (s *store) checkReads(reads []*read) error {
	var inputs, series int
	var filled float64
	for _, r := range reads {
		inputs, series = inputs+len(r.inputs), series+len(r.inputs)*len(r.members)
		if r.opt.Fill != influxql.NoFill || s.traits.forecasts {
			filled += r.steps() * float64(len(r.inputs)*max(1, r.groups()))
		}
	}
	limit, held := maxFilled, int64(inputs)*s.traits.count
	if s.traits.buffers && s.traits.nested { // The meter does not see the steps that a subquery fills.
		limit, held = maxFilledHeld, held+int64(filled)
	}
	switch {
	case inputs > maxInputs:
		return model.Refuse(model.Invalid, "the statement reads %d columns of tables, and the limit is %d", inputs, maxInputs)
	case s.traits.forecasts && filled > maxForecastSteps:
		return model.Refuse(model.Invalid, "holt_winters is given %.0f steps, and the limit is %d", filled, maxForecastSteps)
	case filled > float64(limit):
		return model.Refuse(model.Invalid, "the statement has at least %.0f steps in all of its series and columns, and the limit is %d: "+
			"widen the step, give the time range a later start, or use fill(none)", filled, limit)
	case series == 0:
		return nil
	}
	return s.snapshot.Grow(int64(series)*(seriesBytes+s.traits.count*8) + held*heldPointBytes)
}

// filledSpan returns the first and last instant that the evaluator fills. With no start it begins at the first point.
func (r *read) filledSpan() (first, last int64) {
	if r.opt.StartTime > influxql.MinTime {
		return r.opt.StartTime, r.opt.EndTime
	}
	first = r.opt.EndTime
	for _, m := range r.members {
		first = min(first, m.firstTime())
	}
	return first, r.opt.EndTime
}

func (r *read) steps() float64 {
	if r.opt.Interval.IsZero() {
		return 0
	}
	first, last := r.filledSpan()
	return max(0, float64(last)-float64(first)) / float64(r.opt.Interval.Duration)
}

// meter is told of each point that the evaluator takes and of each row that it gives. It shares the core with other work,
// charges the points that are held, and stops a statement whose client has left. Only one goroutine uses it.
type meter struct {
	ctx    context.Context
	turn   cores.Turn
	memory interface{ Grow(bytes int64) error }
	// If buffers is set, the points that were taken since the last row count as held. charged is the most there have been.
	buffers       bool
	held, charged int64
	work          int
	// err stays once it is set.
	err error
}

func (m *meter) pointTaken() error {
	if m.held++; m.buffers && m.held > m.charged && m.err == nil {
		m.charged, m.err = m.charged+turnLength, m.memory.Grow(turnLength*heldPointBytes)
	}
	return m.worked()
}

func (m *meter) rowDone() error {
	m.held = 0
	return m.worked()
}

func (m *meter) worked() error {
	if m.work++; m.work%turnLength == 0 && m.err == nil {
		if m.turn.End(); m.ctx.Err() != nil {
			m.err = context.Cause(m.ctx)
		} else {
			m.err = m.turn.Begin(m.ctx)
		}
	}
	return m.err
}
