package influx

import (
	"maps"
	"slices"
	"time"

	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// durationIn is Keelson's own function. duration_in(state, 'run', 1h) is the hours for which a field had a value.
// It is the integral of a line that is one from each such point to the next point, and otherwise zero.
const durationIn = "duration_in"

// withoutDurations returns a statement that InfluxDB's compiler can judge: it has an integral in place of each duration.
func withoutDurations(statement *influxql.SelectStatement) (_ *influxql.SelectStatement, err error) {
	statement = statement.Clone()
	influxql.WalkFunc(statement, func(n influxql.Node) {
		c, ok := n.(*influxql.Call)
		if !ok || c.Name != durationIn || err != nil {
			return
		}
		if !isWellFormedDuration(c) {
			err = model.Refuse(model.Invalid, "duration_in takes the name of a field, one of its values, and perhaps a unit, as in duration_in(state, 'run', 1h): a string has single quotes")
			return
		}
		c.Name, c.Args = "integral", slices.Delete(c.Args, 1, 2)
	})
	return statement, err
}

// isWellFormedDuration allows no wildcard, which would pass over the fields of strings.
func isWellFormedDuration(c *influxql.Call) bool {
	if len(c.Args) != 2 && (len(c.Args) != 3 || unitOf(c, 0) <= 0) {
		return false
	}
	_, named := c.Args[0].(*influxql.VarRef)
	return named && stateOf(c).Kind != 0
}

// stateOf returns the value whose duration a call asks for. It has no kind unless that is a string, a number or a boolean.
func stateOf(c *influxql.Call) points.Point {
	if unsigned, ok := c.Args[1].(*influxql.UnsignedLiteral); ok {
		return pointOf(unsigned.Val)
	}
	return pointOf(influxql.Eval(c.Args[1], nil))
}

// identitiesOf returns those of the points that have a value. A boolean is 0 or 1, as in any other function.
func identitiesOf(value points.Point) []points.Point {
	for _, both := range [][]points.Point{{pointOf(false), pointOf(0.0)}, {pointOf(true), pointOf(1.0)}} {
		if slices.Contains(both, value.Identity()) {
			return both
		}
	}
	return []points.Point{value.Identity()}
}

// callTypes gives the type of each function of many points.
type callTypes struct{ eval.FunctionTypeMapper }

func (t callTypes) CallType(name string, args []influxql.DataType) (influxql.DataType, error) {
	if name == durationIn {
		return influxql.Float, nil
	}
	return t.FunctionTypeMapper.CallType(name, args)
}

// cutSeries parts the members of a group's first series from the rest. A long series of a subquery has several, which are neighbours.
func cutSeries(members []*member) (series, rest []*member) {
	first, count := members[0], 1
	for _, m := range members[1:] {
		if m.read != first.read || m.series != first.series || m.tags.ID() != first.tags.ID() {
			break
		}
		count++
	}
	return members[:count], members[count:]
}

// durations adds up those of each series of the group in hand.
func (e *evaluation) durations(c *influxql.Call, inputs []*input, span model.Span) stream {
	return func(yield func(sample) bool) {
		states := identitiesOf(stateOf(c))
		sums, filled := map[int64]float64{}, e.demand.total.filled
		defer func() { e.free(len(sums) * valueBytes) }()
		add := func(s sample) bool {
			_, known := sums[s.Time]
			sums[s.Time] += s.Number()
			return known || e.hold(valueBytes)
		}
		for rest := e.group.members; len(rest) > 0 && e.meter.err == nil; {
			var series []*member
			series, rest = cutSeries(rest)
			e.demand.total.filled = filled // They all fill the same rows.
			a := area{evaluation: e, span: span, unit: float64(unitOf(c, time.Second)), states: states, yield: add}
			a.addAll(series, inputs)
		}
		rows := slices.Sorted(maps.Keys(sums))
		if !e.ascending {
			slices.Reverse(rows)
		}
		for _, row := range rows {
			if e.meter.err != nil || !yield(sample{Point: floatAt(row, sums[row])}) {
				return
			}
		}
	}
}
