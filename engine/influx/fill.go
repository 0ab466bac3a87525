package influx

import (
	"math"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// filled gives a value to each step of a span, if any has one. A span with no start is filled from the first that has.
func (e *evaluation) filled(from stream, c *influxql.Call, inputs []*input, span model.Span) stream {
	if e.plan.step.Every == 0 || e.plan.fill == influxql.NoFill {
		return from
	}
	return func(yield func(sample) bool) {
		span, fillsAnyway := e.presence.filledPart(e.group.members[0], c, span)
		f := filler{evaluation: e, span: span, result: e.resultType(c, inputs), constant: e.constantFill(c, inputs), yield: yield}
		if e.carry.resumes() {
			span = e.carry.whole.own.span
			f.span, f.fillState = span, e.carried.fills[c]
		} else if e.carried != nil {
			f.before = e.carried.fills[c].last
		}
		defer f.carryOver(c)
		hasStart := span.Min > math.MinInt64
		cut, hasValue := e.column.sure != model.AllTime(), fillsAnyway
		defer func() {
			if cut && !hasValue && (f.last.Kind != 0 || f.open || e.column.hidden) { // It may have no value, and so nothing to fill.
				e.column.sure = never
			}
		}()
		for s := range from {
			if !hasValue && e.column.sure.Holds(s.Time) {
				hasValue = e.meter.fail(e.presence.note(e.group.members[0], c, s.Time)) == nil
			}
			switch {
			case f.last.Kind != 0:
			case !e.ascending:
				f.moveTo(span.Max)
			case hasStart:
				f.moveTo(span.Min)
			default:
				f.moveTo(s.Time)
			}
			if !f.fillUntil(s) || !f.give(s) {
				return
			}
			f.last = s
		}
		switch {
		case f.last.Kind != 0 && !e.ascending && e.column.sure.Holds(f.last.Time): // The earliest value has come last.
			_ = e.meter.fail(e.presence.note(e.group.members[0], c, f.last.Time)) // The meter keeps it.
		case f.last.Kind != 0 || !fillsAnyway:
		case e.ascending:
			f.moveTo(span.Min)
		default:
			f.moveTo(span.Max)
		}
		if f.open && (e.ascending || hasStart) && !e.carry.goesOn() {
			f.fillUntil(sample{})
		}
	}
}

// constantFill returns the value of an empty step, unless that depends on its neighbours.
func (e *evaluation) constantFill(c *influxql.Call, inputs []*input) points.Point {
	switch t := e.resultType(c, inputs); {
	case e.plan.fill == influxql.NullFill && c.Name == "count":
		return points.Point{Kind: points.Integer}
	case e.plan.fill != influxql.NumberFill:
		return points.Point{}
	case t == influxql.String:
		return points.Point{Kind: points.Text}
	case t == influxql.Boolean:
		return points.Point{Kind: points.Boolean}
	default:
		return fillNumber(e.plan.fillValue, t)
	}
}

// fillNumber returns the argument of fill for a column of some type.
func fillNumber(value any, t influxql.DataType) points.Point {
	if !isNumber(t) {
		return pointOf(value)
	}
	if t == influxql.Unsigned && asNumber[float64](pointOf(value)) < 0 {
		t = influxql.Integer
	}
	return convert(pointOf(value), t)
}

// filler walks the steps of a span, in the order of the answer.
type filler struct {
	*evaluation
	span     model.Span
	result   influxql.DataType
	constant points.Point
	yield    func(sample) bool
	fillState
	// before is the last value of the earlier parts, for a filler that begins anew in each.
	before sample
}

// fillState is how far a filler has come.
type fillState struct {
	// step is the next that needs a value, if open is set. last is the latest value that was not filled in.
	step model.Span
	open bool
	last sample
}

func (f *filler) carryOver(c *influxql.Call) {
	if f.carried != nil && f.last.Kind != 0 {
		f.carried.fills[c] = f.fillState
	}
}

func (f *filler) moveTo(at int64) { f.step, f.open = f.plan.step.Of(at), true }

func (f *filler) give(s sample) bool {
	switch {
	case !f.open || s.Time != f.step.Min:
	case f.ascending && f.step.Max < f.span.Max:
		f.moveTo(f.step.Max + 1)
	case !f.ascending && f.step.Min > f.span.Min:
		f.moveTo(f.step.Min - 1)
	default:
		f.open = false
	}
	return f.meter.work(1) == nil && f.yield(s)
}

// fillUntil fills the steps before a value, or all that are left for a null one.
func (f *filler) fillUntil(next sample) bool {
	for f.open && (next.Kind == 0 || f.precedes(f.step.Min, next.Time)) {
		earlier, later := f.last, next
		if earlier.Kind == 0 {
			earlier = f.before
		}
		if !f.ascending {
			earlier, later = later, earlier
		}
		f.column.noteFill(f.step.Min, f.plan.fill, earlier, later)
		s := f.between(earlier, later)
		s.Time = f.step.Min
		if !f.give(s) {
			return false
		}
	}
	return true
}

// between returns the value of the step in hand. Either of its neighbours may be null.
func (f *filler) between(earlier, later sample) sample {
	switch {
	case f.plan.fill == influxql.PreviousFill:
		return earlier
	case f.plan.fill != influxql.LinearFill:
		return sample{Point: f.constant}
	case !isNumber(dataTypes[earlier.Kind]) || !isNumber(dataTypes[later.Kind]):
		return sample{}
	}
	stepsTo := func(at int64) float64 { return math.Round(distance(earlier.Time, at) / float64(f.plan.step.Every)) }
	slope := asNumber[float64](subtract(later.Point, earlier.Point)) / stepsTo(later.Time)
	value := floatAt(0, float64(slope*stepsTo(f.step.Min))+asNumber[float64](earlier.Point))
	switch {
	case earlier.Kind == later.Kind:
		value = convert(value, dataTypes[earlier.Kind])
	case isIntegerType(f.result) && isInteger(earlier.Point) && isInteger(later.Point): // One of them has outgrown the column's type.
		value = fillNumber(native(value), influxql.Unsigned)
	}
	return sample{Point: value}
}
