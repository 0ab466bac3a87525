package influx

import (
	"cmp"
	"maps"
	"math"
	"slices"

	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// InfluxQL gives each field one type, and here a field may change its type. This file reconciles the two.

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

// kindsOf is the reverse of widest.
func kindsOf(t influxql.DataType) names.Kinds {
	if t == influxql.Tag {
		return names.Kinds(0).With(0)
	}
	if kind := slices.Index(dataTypes[:], t); kind > 0 {
		return names.Kinds(0).With(points.Kind(kind))
	}
	return 0
}

// anySource stands for all sources of a level, where InfluxDB's code asks for the type of a name.
var anySource = influxql.Sources{&influxql.Measurement{}}

// schemaTypes implements influxql.FieldMapper. Of the groupable tags, a wildcard stands only for the selectable ones.
type schemaTypes struct {
	schema     names.Schema
	groupable  map[string]bool
	selectable []string
}

func (s schemaTypes) only(wanted func(name string) bool) schemaTypes {
	s.schema = maps.Clone(s.schema)
	maps.DeleteFunc(s.schema, func(name string, _ names.Kinds) bool { return !wanted(name) })
	s.selectable = slices.DeleteFunc(slices.Clone(s.selectable), func(name string) bool { return !wanted(name) })
	return s
}

func (s schemaTypes) MapType(_ *influxql.Measurement, name string) influxql.DataType {
	return widest(s.schema[name])
}

func (s schemaTypes) FieldDimensions(*influxql.Measurement) (map[string]influxql.DataType, map[string]struct{}, error) {
	fields, tags := map[string]influxql.DataType{}, map[string]struct{}{}
	for name, kinds := range s.schema {
		if t := widest(kinds); t != influxql.Tag || !s.groupable[name] {
			fields[name] = t
		}
	}
	for _, name := range s.selectable {
		tags[name] = struct{}{}
	}
	return fields, tags, nil
}

// typeOf returns an error for arithmetic that its types rule out.
func typeOf(expr influxql.Expr, schema names.Schema) (influxql.DataType, error) {
	types := influxql.MultiTypeMapper(schemaTypes{schema: schema}, callTypes{}, eval.MathTypeMapper{})
	return (&influxql.TypeValuerEval{TypeMapper: types, Sources: anySource}).EvalType(expr)
}

func isNumber(t influxql.DataType) bool {
	return t == influxql.Float || t == influxql.Integer || t == influxql.Unsigned
}

func isIntegerType(t influxql.DataType) bool { return t == influxql.Integer || t == influxql.Unsigned }

// isCast reports whether a resolved name has a type that the statement gave it, as in power::integer.
func isCast(t influxql.DataType) bool {
	return isNumber(t) || t == influxql.String || t == influxql.Boolean
}

// losesPoints reports whether a field is given a type that does not hold all of its points.
func losesPoints(t influxql.DataType, kinds names.Kinds) bool {
	for kind := points.Float; kind <= points.Text && isCast(t); kind++ {
		if kinds.Has(kind) && dataTypes[kind] != t && (t != influxql.Float || kind >= points.Boolean) {
			return true
		}
	}
	return false
}

func accepts(accepted takes, t influxql.DataType) bool {
	return (t != influxql.String || accepted < noStrings) && (t != influxql.Boolean || accepted < onlyNumbers)
}

func (in *input) checkType(c call, t influxql.DataType) error {
	if !accepts(in.takes, t) {
		return model.Refuse(model.Invalid, "unsupported type for %s: %.255q is a %s", c.Name, in.field.Val, t)
	}
	return nil
}

// checkDeclaredTypes refuses a call that no value of its field could suit. A read might fail first, and give the wrong reason.
func (p *plan) checkDeclaredTypes() error {
	for i, c := range p.calls {
		for _, in := range p.inputs[i] {
			if err := in.checkType(c, widest(p.names[in.field.Val])); err != nil && isField(in.field) && !isCast(in.field.Type) && !p.nested {
				return err
			}
		}
	}
	return nil
}

// settleTypes gives each input of a plan the type of the values that its read has found, or else of those that it might have.
func (p *plan) settleTypes() error {
	err := p.settleFoundTypes()
	if err == nil {
		return nil
	}
	for _, r := range p.reads {
		r.widenFound()
	}
	if p.settleFoundTypes() != nil {
		return err
	}
	return nil
}

// widenFound adds a name's declared type where the values that were found may mislead. The planner gives only one value of
// a step, so its booleans may have been among numbers. And one part of an answer may find only the strings of such a field.
func (r *read) widenFound() {
	for name, kinds := range r.found {
		found, declared := widest(kinds), widest(r.declared[name])
		if (found == influxql.Boolean || found == influxql.String) && isNumber(declared) {
			r.found[name] |= kindsOf(declared)
		}
	}
}

func (p *plan) settleFoundTypes() error {
	found := names.Schema{}
	for _, r := range p.reads {
		found.Include(r.found)
	}
	pooled := maps.Clone(p.names)
	for name, kinds := range found {
		pooled[name] = cmp.Or(kinds, pooled[name])
	}
	for _, column := range p.written {
		if _, err := typeOf(column, pooled); err != nil {
			return invalid(err)
		}
	}
	for i, c := range p.calls {
		for _, in := range p.inputs[i] {
			in.valueType = in.typeFor(pooled[in.field.Val])
			in.fillType = in.valueType
			if in.valueType == influxql.String && !isCast(in.field.Type) {
				in.fillType = cmp.Or(widest(in.used), in.valueType)
			}
			if err := in.checkType(c, in.valueType); err != nil {
				return err
			}
		}
	}
	p.settled = pooled
	return nil
}

// operandTypes describes the calls and then the refs of a plan whose types are settled.
func (p *plan) operandTypes() []operandType {
	types := make([]operandType, 0, len(p.calls)+len(p.refs))
	add := func(operand influxql.Expr) {
		settled, _ := typeOf(operand, p.settled) // Only an operator can fail.
		declared, _ := typeOf(operand, p.names)
		types = append(types, operandType{settled: settled, hadNumbers: isNumber(settled) || isNumber(declared)})
	}
	for _, c := range p.calls {
		add(c.Call)
	}
	for i := range p.refs {
		add(&p.refs[i])
	}
	return types
}

// typeFor goes by the input's own source. If a function can use none of its values, the kinds of all sources decide,
// so that one table of strings does not have a statement about many refused.
func (in *input) typeFor(pooled names.Kinds) influxql.DataType {
	own := cmp.Or(in.used, in.declared[in.field.Val], pooled)
	switch {
	case !isField(in.field):
		return influxql.Unknown
	case isCast(in.field.Type):
		return in.field.Type
	case in.function == "count", in.function == durationIn, in.takes == anyValue && own.Has(points.Text):
		return influxql.String
	case accepts(in.takes, widest(own)):
		return widest(own)
	}
	return widest(pooled)
}

// pointOf is the reverse of native.
func pointOf(value any) points.Point {
	switch v := value.(type) {
	case float64:
		return floatAt(0, v)
	case int64:
		return points.Point{Kind: points.Integer, Bits: uint64(v)}
	case uint64:
		return points.Point{Kind: points.Unsigned, Bits: v}
	case bool:
		if v {
			return points.Point{Kind: points.Boolean, Bits: 1}
		}
		return points.Point{Kind: points.Boolean}
	case string:
		return points.Point{Kind: points.Text, Text: v}
	}
	return points.Point{}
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

// convertible reports whether a type can take a point. A boolean is the number 0 or 1, and anything can be among strings.
func convertible(p points.Point, t influxql.DataType) bool {
	return p.Kind != 0 && (p.Kind != points.Text || t == influxql.String)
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

// convert returns a point that is convertible as a value of a type. Among strings, each point keeps its own.
func convert(p points.Point, t influxql.DataType) points.Point {
	switch t {
	case dataTypes[p.Kind]:
	case influxql.Float:
		p.Kind, p.Bits = points.Float, math.Float64bits(asNumber[float64](p))
	case influxql.Integer:
		p.Kind, p.Bits = points.Integer, uint64(asNumber[int64](p))
	case influxql.Unsigned:
		p.Kind, p.Bits = points.Unsigned, asNumber[uint64](p)
	case influxql.Boolean: // A summary does not tell 0 and 1 from the booleans around them.
		if p.Kind != points.Float && p.Bits <= 1 {
			p.Kind = points.Boolean
		}
	}
	return p
}

// cast returns a point as field::type selects it. As in InfluxDB, numbers convert, and other types only pick their own points.
func cast(p points.Point, t influxql.DataType) points.Point {
	if own := dataTypes[p.Kind]; own == t || isNumber(own) && isNumber(t) {
		return convert(p, t)
	}
	return points.Point{Time: p.Time}
}
