package influx

import (
	"math"
	"slices"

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
	case "mean", "stddev":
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
			*p, a.rows = a.valueOf(a.rows[0]), a.rows[1:]
		} else {
			*p, a.rows = a.valueOf(a.rows[last]), a.rows[:last]
		}
		if len(a.member.extremes) > 0 {
			if reached, located := a.member.extremes[extreme{a.function, a.field.Val}]; located {
				p.Time = reached
			}
		}
		if a.isCast && p.Kind != 0 {
			*p = cast(*p, a.typeOfValue())
		}
		// A rollup's window may reach beyond the range.
		if p.Time = min(max(p.Time, a.span.Min), a.span.Max); convertible(*p, a.result) {
			return true
		}
	}
	return false
}

func (a *aggregates) valueOf(row *query.Row) points.Point {
	if a.detail == points.Sketch {
		return a.percentileOf(row)
	}
	return valueOf(row, a.function, a.kinds)
}

// typeOfValue is that of the column, unless a sum or a spread of integers has outgrown it.
func (a *aggregates) typeOfValue() influxql.DataType {
	if mayOutgrow(a.function) && a.result != influxql.Float {
		return dataTypes[a.value.Kind]
	}
	return a.result
}

func mayOutgrow(function string) bool { return function == "sum" || function == "spread" }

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
	case function == "spread":
		spread := subtract(valueOf(row, "max", kinds), valueOf(row, "min", kinds))
		spread.Time = row.Start
		return spread
	case function == "stddev":
		return floatAt(row.Start, row.Scatter.Deviation())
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
	// Below level 3 a window did not count its integers, so there the field's kinds decide.
	integral := kinds.HasField() && !kinds.Has(points.Float) && near == math.Trunc(near) && math.Abs(near) < points.ExactBelow
	if row.Integers != numbers && !integral {
		return floatAt(row.Start, near)
	}
	p := points.Point{Time: row.Start, Kind: integerKind(row, kinds, function), Bits: uint64(int64(near))}
	if exact != nil {
		p = longInteger(exact, p.Kind)
		p.Time = row.Start
	}
	return p
}

func floatAt(time int64, value float64) points.Point {
	return points.Point{Time: time, Kind: points.Float, Bits: math.Float64bits(value)}
}

// integerKinds returns those of some kinds that a summary counts alike, from the widest.
func integerKinds(kinds names.Kinds) []points.Kind {
	return slices.DeleteFunc([]points.Kind{points.Integer, points.Unsigned, points.Boolean}, func(kind points.Kind) bool { return !kinds.Has(kind) })
}

// tellingKinds returns what must be read besides an input's values, to tell their kind where the field's own kinds do not.
func tellingKinds(in *input) query.Needs {
	if len(integerKinds(in.declared[in.field.Val])) > 1 && slices.Contains([]string{"sum", "min", "max", "spread"}, in.function) {
		return query.First | query.Last
	}
	return 0
}

// integerKind tells apart the kinds that a summary counts alike. A row's own first and last points count for more than the field's other kinds.
// Among strings they do not, since a rollup may lack them there, and the answer would depend on the table.
func integerKind(row *query.Row, kinds names.Kinds, function string) points.Kind {
	least, most := row.Min, row.Max
	if function == "sum" { // Its bounds may not have been read, and only its sign matters.
		least, most = row.Total(), 0
	}
	if own := row.Last.Kind; !kinds.Has(points.Text) && own == row.First.Kind && (own == points.Unsigned || own == points.Boolean && most <= 1) && least >= 0 {
		kinds = names.Kinds(0).With(own)
	}
	switch {
	case kinds.Has(points.Integer):
	case kinds.Has(points.Unsigned):
		return points.Unsigned
	case kinds.Has(points.Boolean) && function != "sum" && row.Min >= 0 && row.Max <= 1:
		return points.Boolean
	}
	return points.Integer
}
