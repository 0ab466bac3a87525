package influx

import (
	"fmt"
	"math"
	"slices"

	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// The evaluator gives each field one type, and here a field may change its type. This file reconciles the two.

var dataTypes = [...]influxql.DataType{
	points.Float: influxql.Float, points.Integer: influxql.Integer, points.Unsigned: influxql.Unsigned,
	points.Boolean: influxql.Boolean, points.Text: influxql.String,
}

// widest returns the type that holds every number of some kinds. A field hides a tag of the same name.
func widest(kinds names.Kinds) influxql.DataType {
	if kinds.Has(points.Integer) && kinds.Has(points.Unsigned) {
		return influxql.Float
	}
	for kind := points.Float; kind <= points.Text; kind++ {
		if kinds.Has(kind) {
			return dataTypes[kind]
		}
	}
	if kinds.HasTag() {
		return influxql.Tag
	}
	return influxql.Unknown
}

// MapType gives a name one type in all tables of the statement, since the evaluator drops the iterators whose type differs.
func (s *store) MapType(_ *influxql.Measurement, name string) influxql.DataType {
	if kinds := s.found[name]; kinds != 0 {
		return widest(kinds)
	}
	return widest(s.declared[name])
}

// FieldDimensions serves wildcards.
func (s *store) FieldDimensions(m *influxql.Measurement) (map[string]influxql.DataType, map[string]struct{}, error) {
	fields, tags := map[string]influxql.DataType{}, map[string]struct{}{}
	for name, kinds := range s.declared {
		if kinds.HasTag() {
			tags[name] = struct{}{}
		}
		if t := s.MapType(m, name); t != influxql.Tag {
			fields[name] = t
		}
	}
	return fields, tags, nil
}

// isCast reports whether the statement gives a field a type that does not hold all of its points.
func (s *store) isCast(field string) bool {
	for _, t := range s.traits.casts[field] {
		for kind := points.Float; kind <= points.Text; kind++ {
			if s.declared[field].Has(kind) && dataTypes[kind] != t && (t != influxql.Float || kind >= points.Boolean) {
				return true
			}
		}
	}
	return false
}

// keepStrings rewrites a statement that has met both strings and numbers in a field, so that it loses neither. A function
// that only picks or counts points gets all of them as text. Arithmetic uses the numbers, and raw points keep their types.
func (s *store) keepStrings(statement *influxql.SelectStatement) (_ *influxql.SelectStatement, err error) {
	mixed := map[string]bool{}
	for name, kinds := range s.found {
		among := func(kind points.Kind) bool { return kinds.Has(kind) && widest(kinds) != dataTypes[kind] }
		switch isCast := len(s.traits.casts[name]) > 0; {
		case isCast && (s.traits.untyped[name] || s.traits.wildcard) && (among(points.Text) || among(points.Boolean)):
			// The evaluator does not tell the store which of a field's types were written in the statement.
			return nil, model.Refuse(model.Invalid, "field %q has several types here: give it a type wherever the statement names it, or nowhere", name)
		case !isCast && among(points.Text):
			mixed[name] = true
		}
	}
	if len(mixed) == 0 {
		return statement, nil
	}
	if statement, err = statement.RewriteFields(eval.FieldMapper{FieldMapper: s}); err != nil {
		return nil, invalid(err)
	}
	// argument returns the mixed field to which an expression applies only those functions, or nil.
	argument := func(expr influxql.Expr, functions ...string) *influxql.VarRef {
		for call, ok := expr.(*influxql.Call); ok && slices.Contains(functions, call.Name); call, ok = expr.(*influxql.Call) {
			expr = call.Args[0]
		}
		if ref, ok := expr.(*influxql.VarRef); ok && isField(ref) && mixed[ref.Val] {
			return ref
		}
		return nil
	}
	influxql.WalkFunc(statement, func(n influxql.Node) {
		switch n := n.(type) {
		case *influxql.Call:
			if ref := argument(n, "count", "elapsed", "distinct"); ref != nil {
				ref.Type = influxql.String
			}
		case *influxql.Field:
			switch ref := argument(n.Expr, "first", "last", "distinct", "mode", "sample"); {
			case ref == nil:
			case !slices.Contains(statement.Fields, n):
				err = model.Refuse(model.Invalid, "field %[1]q has both strings and numbers here, and a subquery passes on only one type: select %[1]q::float or %[1]q::string in it", ref.Val)
			default:
				ref.Type = influxql.String
			}
		}
	})
	return statement, err
}

// native returns a point's value in its own type, or nil if there is no point.
func native(p points.Point) any {
	switch p.Kind {
	case points.Float:
		return math.Float64frombits(p.Bits)
	case points.Integer:
		return int64(p.Bits)
	case points.Unsigned:
		return p.Bits
	case points.Boolean:
		return p.Bits != 0
	case points.Text:
		return p.Text
	}
	return nil
}

// convertible reports whether a type can take a point. A boolean is the number 0 or 1, and anything can be text.
func convertible(p points.Point, t influxql.DataType) bool {
	switch t {
	case influxql.String:
		return p.Kind != 0
	case influxql.Boolean:
		return p.Kind == points.Boolean
	}
	return p.Kind != 0 && p.Kind != points.Text
}

func asNumber[N float64 | int64 | uint64](p points.Point) N {
	switch p.Kind {
	case points.Float:
		return N(math.Float64frombits(p.Bits))
	case points.Integer:
		return N(int64(p.Bits))
	}
	return N(p.Bits)
}

func asText(p points.Point) string {
	if p.Kind == points.Text {
		return p.Text
	}
	return fmt.Sprint(native(p))
}

// cast returns a point as field::type selects it. As in InfluxDB, numbers convert, and other types only pick their own points.
func cast(p points.Point, t influxql.DataType) points.Point {
	switch number := p.Kind == points.Float || p.Kind == points.Integer || p.Kind == points.Unsigned; {
	case dataTypes[p.Kind] == t:
	case number && t == influxql.Float:
		p.Kind, p.Bits = points.Float, math.Float64bits(asNumber[float64](p))
	case number && t == influxql.Integer:
		p.Kind, p.Bits = points.Integer, uint64(asNumber[int64](p))
	case number && t == influxql.Unsigned:
		p.Kind, p.Bits = points.Unsigned, asNumber[uint64](p)
	default:
		p.Kind = 0
	}
	return p
}
