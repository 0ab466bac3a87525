package influx

import (
	"math"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
)

// aggregates gives an input one value for each step of a member.
type aggregates struct {
	*input
	kinds  names.Kinds
	result influxql.DataType
	isCast bool

	member *member
	rows   []*query.Row
	value  points.Point
}

func aggregatesOf(in *input) aggregates {
	a := aggregates{input: in, kinds: in.declared[in.field.Val], result: in.valueType, isCast: isCast(in.field.Type)}
	switch in.function {
	case "count":
		a.result = influxql.Integer
	case "mean":
		a.result = influxql.Float
	}
	return a
}

func (a *aggregates) begin(m *member) {
	if a.member = m; isField(a.field) {
		a.rows = m.rows.Of(a.field.Val)
	}
}

// advance reports whether there is another value.
func (a *aggregates) advance() bool {
	for p := &a.value; len(a.rows) > 0; {
		if last := len(a.rows) - 1; a.ascending {
			*p, a.rows = valueOf(a.rows[0], a.function, a.kinds), a.rows[1:]
		} else {
			*p, a.rows = valueOf(a.rows[last], a.function, a.kinds), a.rows[:last]
		}
		if len(a.member.extremes) > 0 {
			if reached, located := a.member.extremes[extreme{a.function, a.field.Val}]; located {
				p.Time = reached
			}
		}
		if a.isCast {
			*p = cast(*p, a.result)
		}
		// A rollup's window may reach beyond the range.
		if p.Time = min(max(p.Time, a.span.Min), a.span.Max); convertible(*p, a.result) {
			return true
		}
	}
	return false
}

// valueOf returns a function's value for one step of a field that has had some kinds. It has no kind if it is null.
func valueOf(row *query.Row, function string, kinds names.Kinds) points.Point {
	numbers := row.Count - row.Strings()
	switch {
	case function == "first":
		return row.First
	case function == "last":
		return row.Last
	case function == "count":
		return points.Point{Time: row.Start, Kind: points.Integer, Bits: row.Count}
	case numbers == 0:
		return points.Point{}
	case function == "mean":
		return floatAt(row.Start, row.Total()/float64(numbers))
	}
	sum, least, most := row.Exact()
	near, exact := row.Total(), sum
	switch function {
	case "min":
		near, exact = row.Min, least
	case "max":
		near, exact = row.Max, most
	}
	if row.Integers != numbers {
		return floatAt(row.Start, near)
	}
	p := points.Point{Time: row.Start, Kind: integerKind(kinds, function), Bits: uint64(int64(near))}
	switch {
	case exact == nil:
	case exact.IsInt64():
		p.Bits = uint64(exact.Int64())
	case exact.IsUint64():
		p.Kind, p.Bits = points.Unsigned, exact.Uint64()
	default: // InfluxDB would let such a sum wrap around.
		return floatAt(row.Start, near)
	}
	return p
}

func floatAt(time int64, value float64) points.Point {
	return points.Point{Time: time, Kind: points.Float, Bits: math.Float64bits(value)}
}

// integerKind tells apart the kinds that a summary counts alike.
func integerKind(kinds names.Kinds, function string) points.Kind {
	switch {
	case kinds.Has(points.Integer) || kinds.Has(points.Float):
	case kinds.Has(points.Unsigned):
		return points.Unsigned
	case kinds.Has(points.Boolean) && function != "sum":
		return points.Boolean
	}
	return points.Integer
}
