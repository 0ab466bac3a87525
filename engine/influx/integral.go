package influx

import (
	"slices"
	"time"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/detail"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// integrate returns the area under the straight lines between a series' points. Each step gets the part that lies within it.
func (e *evaluation) integrate(c *influxql.Call, inputs []*input, span model.Span) stream {
	return func(yield func(sample) bool) {
		a := area{evaluation: e, span: span, unit: float64(unitOf(c, time.Second)), yield: yield}
		if e.plan.step.Every == 0 && e.onlyIntegratesFloats() {
			a.span = model.AllTime()
		}
		if e.carry.resumes() {
			a.span, a.areaState = e.carry.whole.own.span, e.carried.area
			defer func() { e.carried.area = a.areaState }()
		}
		a.addAll(e.group.members, inputs)
	}
}

// onlyIntegratesFloats reports whether a row is shown in 1970, as InfluxDB's manual does for such a statement.
func (e *evaluation) onlyIntegratesFloats() bool {
	position := e.group.members[0].read.position
	return !slices.ContainsFunc(e.plan.inputs, func(inputs []*input) bool {
		return inputs[position].function != "integral" || inputs[position].valueType != influxql.Float
	})
}

// area adds up one row of an integral after another.
type area struct {
	*evaluation
	span  model.Span
	unit  float64
	yield func(sample) bool
	// states, if there are any, are the identities of the value whose duration is taken in place of the area.
	states []points.Point
	areaState
}

// areaState is how far an area has come.
type areaState struct {
	// last is the point that it has come to.
	last points.Point
	// If hasRow is set, the row of that start has the sum so far.
	hasRow   bool
	rowStart int64
	sum      float64
}

// addAll gives the rows of one line through the points of some members.
func (a *area) addAll(members []*member, inputs []*input) {
	if in := inputs[members[0].read.position]; in.aggregated {
		all := stretchesOf(members, in)
		if !a.ascending {
			slices.Reverse(all)
		}
		if slices.ContainsFunc(all, func(s detail.Stretch) bool { return !a.addStretch(&s) }) {
			return
		}
	} else {
		for s := range a.merged(members, inputs) {
			if !a.moveTo(s.Point) {
				return
			}
		}
	}
	if a.last.Kind == 0 || a.carry.goesOn() {
		return
	}
	if !a.hasRow {
		a.rowStart = a.plan.rowTime(a.last.Time, a.span)
	}
	a.giveRow()
}

func (a *area) moveTo(next points.Point) bool {
	from := a.last
	a.last = next
	return from.Kind == 0 || a.addLine(from, next)
}

// addStretch takes one that lies within a step.
func (a *area) addStretch(s *detail.Stretch) bool {
	enters, leaves := s.First, s.Last
	if !a.ascending {
		enters, leaves = leaves, enters
	}
	if a.meter.work(1) != nil || !a.moveTo(enters) {
		return false
	}
	within := s.Area * (float64(time.Second) / a.unit)
	if a.states != nil {
		var nanoseconds uint64
		for _, state := range a.states {
			nanoseconds += s.TimeIn(state)
		}
		within = float64(nanoseconds) / a.unit
	}
	a.last = leaves
	return enters.Time == leaves.Time || a.add(a.plan.rowTime(s.First.Time, a.span), within)
}

// heights returns those of the line at two points.
func (a *area) heights(from, to points.Point) (first, last float64) {
	if a.states == nil {
		return asNumber[float64](from), asNumber[float64](to)
	}
	earlier := from
	if to.Time < from.Time {
		earlier = to
	}
	if slices.Contains(a.states, earlier.Identity()) {
		return 1, 1
	}
	return 0, 0
}

func (a *area) giveRow() bool { return a.yield(sample{Point: floatAt(a.rowStart, a.sum)}) }

// addLine cuts the line between two points at the edges of the steps.
func (a *area) addLine(from, to points.Point) bool {
	if !a.countEmptySteps(from.Time, to.Time) {
		return false
	}
	first, last := a.heights(from, to)
	for at, height := from.Time, first; at != to.Time; {
		edge, next := a.nextEdge(at, to.Time), last
		if edge != to.Time {
			next = first + (last-first)*distance(from.Time, edge)/distance(from.Time, to.Time)
		}
		if !a.add(a.plan.rowTime(min(at, edge), a.span), (height+next)/2*(distance(at, edge)/a.unit)) {
			return false
		}
		at, height = edge, next
	}
	return true
}

// nextEdge returns the first edge of a step on the way from one time to another, or else the latter.
func (a *area) nextEdge(from, to int64) int64 {
	if from < to {
		return min(a.plan.step.Of(from).Max, to-1) + 1
	}
	return max(a.plan.step.Of(from-1).Min, to)
}

// countEmptySteps counts those between two points as filled, since no point pays for them.
func (a *area) countEmptySteps(from, to int64) bool {
	if a.plan.step.Every > 0 {
		a.demand.total.filled += max(0, distance(from, to)/float64(a.plan.step.Every)-1)
	}
	return a.meter.fail(a.demand.check()) == nil
}

func (a *area) add(row int64, part float64) bool {
	if a.hasRow && row != a.rowStart {
		if a.meter.work(1) != nil || !a.giveRow() {
			return false
		}
		a.sum = 0
	}
	a.hasRow, a.rowStart, a.sum = true, row, a.sum+part
	return true
}
