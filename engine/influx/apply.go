package influx

import (
	"cmp"
	"maps"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/model"
)

// apply returns a call's values for the group in hand. The rates around it need them from so many steps before the range.
func (e *evaluation) apply(c *influxql.Call, inputs []*input, stepsBack int) stream {
	span := e.plan.spanOf(stepsBack, e.ascending)
	switch functions[c.Name].shape {
	case summarizing:
		if _, ofPoints := c.Args[0].(*influxql.VarRef); ofPoints {
			return e.filled(e.summarize(c, inputs, span, e.byStep(e.group.members, inputs, span)), c, inputs, span)
		}
		return e.filled(e.summarize(c, inputs, span, e.argument(c, inputs, stepsBack)), c, inputs, span)
	case listing:
		return e.list(c, inputs, span)
	case comparing:
		return e.follow(c, e.argument(c, inputs, stepsBack+1))
	case integrating:
		if c.Name == durationIn {
			return e.durations(c, inputs, span)
		}
		return e.integrate(c, inputs, span)
	case forecasting:
		return e.forecast(c, e.argument(c, inputs, stepsBack))
	}
	return e.follow(c, e.argument(c, inputs, stepsBack))
}

// argument returns the values that a call is applied to. None is null.
func (e *evaluation) argument(c *influxql.Call, inputs []*input, stepsBack int) stream {
	inner, ok := c.Args[0].(*influxql.Call)
	if !ok {
		return e.merged(e.group.members, inputs)
	}
	return func(yield func(sample) bool) {
		for s := range e.apply(inner, inputs, stepsBack) {
			if s.Kind != 0 && !yield(s) {
				return
			}
		}
	}
}

// resultType returns the type of a call's values for the group in hand. Some of its subqueries may lack the call's field.
func (e *evaluation) resultType(c *influxql.Call, inputs []*input) (t influxql.DataType) {
	for i := 0; i < len(e.group.members) && t == influxql.Unknown; i++ {
		t = inputs[e.group.members[i].read.position].fillType
	}
	if inner, ok := c.Args[0].(*influxql.Call); ok {
		t = e.resultType(inner, inputs)
	}
	t, _ = callTypes{}.CallType(c.Name, []influxql.DataType{t}) // It never fails.
	return t
}

// joinOf names the function that joins the planner's values of a group's members, where that is not the call's own. A group
// has several only if its table is named several times. Its points then count each time, and their spread stays the same.
// A deviation or a percentile is left to the planner only if there is one member.
var joinOf = map[string]string{"count": "sum", "spread": "max", "stddev": "max", "percentile": "max"}

func (e *evaluation) summarize(c *influxql.Call, inputs []*input, span model.Span, from stream) stream {
	name := c.Name
	if join, differs := joinOf[name]; differs && inputs[e.group.members[0].read.position].aggregated {
		name = join
	}
	values := e.reduce(from, span, func() reducer { return e.newReducer(name, c) })
	if e.plan.picksOne && e.plan.step.Every == 0 {
		return values
	}
	return e.timedByRow(values, span)
}

func (e *evaluation) list(c *influxql.Call, inputs []*input, span model.Span) stream {
	from := e.byStep(e.group.members, inputs, span)
	if len(rankedBy(c)) > 0 {
		from = e.extremesByTags(inputs, span)
	}
	values := e.reduce(from, span, func() reducer { return e.newReducer(c.Name, c) })
	if c.Name == "distinct" {
		return e.timedByRow(values, span)
	}
	return values
}

// extremesByTags gives top or bottom the one point of each step that each group of its tags has to offer.
func (e *evaluation) extremesByTags(inputs []*input, span model.Span) stream {
	groups := map[string][]*member{}
	for _, m := range e.group.members {
		id := m.tags.Subset(inputs[0].tags).ID()
		groups[id] = append(groups[id], m)
	}
	var all []sample
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		extremes := e.reduce(e.byStep(groups[id], inputs, span), span, func() reducer { return e.newReducer(inputs[0].function, nil) })
		all = append(all, e.collect(extremes, 0)...)
	}
	return slices.Values(e.inOrder(all))
}

func (e *evaluation) inOrder(all []sample) []sample {
	slices.SortStableFunc(all, func(a, b sample) int {
		if e.ascending {
			return cmp.Compare(a.Time, b.Time)
		}
		return cmp.Compare(b.Time, a.Time)
	})
	return all
}

// reduce gives each step that has points to a new reducer. A value is timed at one of its step's points.
func (e *evaluation) reduce(from stream, span model.Span, begin func() reducer) stream {
	return func(yield func(sample) bool) {
		var r reducer
		var step model.Span
		var held int
		finish := func() bool {
			defer e.free(held)
			return r == nil || !slices.ContainsFunc(e.inOrder(r.values()), func(s sample) bool { return !yield(s) })
		}
		for s := range from {
			if r == nil || !step.Holds(max(s.Time, span.Min)) {
				if !finish() {
					return
				}
				r, step, held = begin(), e.plan.stepOf(s.Time, span), 0
			}
			if grown := r.add(s) - held; grown > 0 {
				if held += grown; !e.hold(grown) {
					return
				}
			}
		}
		if e.meter.err == nil {
			finish()
		}
	}
}

func (e *evaluation) timedByRow(from stream, span model.Span) stream {
	return func(yield func(sample) bool) {
		for s := range from {
			s.Time = e.plan.rowTime(s.Time, span)
			if !yield(s) {
				return
			}
		}
	}
}

// follow applies a function that goes from each value to the next.
func (e *evaluation) follow(c *influxql.Call, from stream) stream {
	return func(yield func(sample) bool) {
		window := countOf(c) * valueBytes
		defer e.free(window)
		if !e.hold(window) || e.meter.work(countOf(c)) != nil {
			return
		}
		next := newFollower(c, e.plan.step.Every)
		note := e.column.follower(c, e.ascending)
		for s := range from {
			note(s.Time)
			value := next(s.Point)
			value.Time = s.Time
			if e.meter.work(1) != nil || value.Kind != 0 && !yield(sample{Point: value}) {
				return
			}
		}
	}
}
