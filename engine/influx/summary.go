package influx

import (
	"math"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
)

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
