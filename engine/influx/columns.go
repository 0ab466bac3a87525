package influx

import (
	"cmp"
	"slices"
	"strconv"

	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/model"
)

// columns are those of a level, without the time.
type columns struct {
	timeColumn  string
	columnNames []string
	// written has each as the statement gives it. In computed, each of the calls and refs is a name that is its
	// position in a row: first the calls, and then the refs.
	written, computed []influxql.Expr
	// calls are the functions of many points, and refs the fields and tags that are selected by themselves.
	calls []call
	refs  []influxql.VarRef
	// picksOne is set if a row is one point that a function has picked, and so has that point's time.
	picksOne bool
	// terms counts the work of computing a row.
	terms int
}

type call struct {
	*influxql.Call
	// inArithmetic is set if it is only a part of a column.
	inArithmetic bool
}

// fold returns a statement's columns with their constants folded, and notes the name of the time.
func (c *columns) fold(statement *influxql.SelectStatement) influxql.Fields {
	c.timeColumn = "time"
	folded := influxql.SelectStatement{}
	for _, field := range statement.Fields {
		expr := influxql.Reduce(field.Expr, eval.MathValuer{})
		if ref, ok := expr.(*influxql.VarRef); ok && ref.Val == "time" {
			c.timeColumn = cmp.Or(field.Alias, c.timeColumn)
		} else {
			folded.Fields = append(folded.Fields, &influxql.Field{Expr: expr, Alias: field.Alias})
		}
	}
	folded.RewriteDistinct()
	return folded.Fields
}

func (s *selection) addColumns(l *level, fields influxql.Fields, allTagsGrouped bool) error {
	final := influxql.SelectStatement{OmitTime: true}
	types := schemaTypes{schema: l.names, groupable: l.groupable}
	types.selectable = l.tagsThat(func(tag string) bool {
		_, grouped := slices.BinarySearch(l.tags, tag)
		return !allTagsGrouped && !grouped
	})
	for _, field := range fields {
		if lacksValue(field.Expr) {
			return model.Refuse(model.Invalid, "a column has a function of constants that has no value, as sqrt('a') has none")
		}
		expanded, err := s.expand(field, types)
		if err != nil {
			return err
		}
		final.Fields = append(final.Fields, expanded...)
		if len(final.Fields) > maxInputs {
			return model.Refuse(model.Invalid, "the statement has over %d columns", maxInputs)
		}
	}
	if final.HasFieldWildcard() {
		return model.Refuse(model.Invalid, "a wildcard can only be the first argument of a function that is a whole column: name the fields")
	}
	l.columnNames = final.ColumnNames()
	for _, field := range final.Fields {
		l.written = append(l.written, field.Expr)
		if whole, ok := field.Expr.(*influxql.Call); ok {
			l.written = append(l.written, rankedBy(whole)...)
		}
	}
	l.number()
	for _, c := range l.calls {
		if err := checkCall(c.Call); err != nil {
			return err
		}
	}
	l.picksOne = len(l.calls) > 0 && influxql.IsSelector(l.calls[0].Call) &&
		!slices.ContainsFunc(l.calls, func(other call) bool { return l.meaningOf(other) != l.meaningOf(l.calls[0]) })
	return nil
}

// lacksValue reports whether the folding of constants has left a null, on which InfluxDB's code would panic.
func lacksValue(column influxql.Expr) (lacks bool) {
	influxql.WalkFunc(column, func(n influxql.Node) {
		_, isNull := n.(*influxql.NilLiteral)
		lacks = lacks || isNull
	})
	return lacks
}

// meaningOf spells a call without the type that its field has anyway.
func (l *level) meaningOf(c call) string {
	plain := influxql.CloneExpr(c.Call)
	if field := innermost(plain).(*influxql.VarRef); field.Type == influxql.AnyField || field.Type == widest(l.names[field.Val]) {
		field.Type = influxql.Unknown
	}
	return plain.String()
}

// expand returns the columns for which one with a wildcard stands. It pays for them before they are made.
func (s *selection) expand(field *influxql.Field, types schemaTypes) (influxql.Fields, error) {
	alone := &influxql.SelectStatement{Fields: influxql.Fields{field}, Sources: anySource}
	if !alone.HasFieldWildcard() {
		return alone.Fields, nil
	}
	each := termsOf(field)*termBytes + 2*len(field.String())
	if err := cmp.Or(s.meter.hold(len(types.schema)*each), s.meter.work(len(types.schema))); err != nil {
		return nil, err
	}
	if _, isPattern := innermost(field.Expr).(*influxql.RegexLiteral); isPattern { // The library gets only the names that match.
		alone.Fields = influxql.Fields{{Expr: influxql.CloneExpr(field.Expr), Alias: field.Alias}}
		pattern := innermost(alone.Fields[0].Expr).(*influxql.RegexLiteral)
		types = types.only(func(name string) bool { return matcher{s.meter.ctx}.matches(pattern.Val, name) })
		pattern.Val = anyName
	}
	expanded, err := alone.RewriteFields(types)
	if err != nil {
		return nil, invalid(err)
	}
	for _, one := range expanded.Fields {
		ref, ok := innermost(one.Expr).(*influxql.VarRef)
		if ok && isField(ref) { // Its type is not one that the statement asks for.
			ref.Type = influxql.AnyField
		}
		if err := s.meter.hold(len(one.Alias)); err != nil {
			return nil, err
		}
	}
	return expanded.Fields, nil
}

// innermost follows the first arguments of functions to their end.
func innermost(expr influxql.Expr) influxql.Expr {
	if c, ok := expr.(*influxql.Call); ok && len(c.Args) > 0 {
		return innermost(c.Args[0])
	}
	return expr
}

// number finds the calls and refs, each once, and sets the computed columns.
func (c *columns) number() {
	// A call within arithmetic is another than the same call by itself, which may give a string.
	type identity struct {
		text         string
		inArithmetic bool
	}
	positions, uses := map[identity]*influxql.VarRef{}, []*influxql.VarRef{}
	for _, column := range c.written {
		c.terms += termsOf(column)
		c.computed = append(c.computed, replaceOperands(column, func(operand influxql.Expr) influxql.Expr {
			function, isCall := operand.(*influxql.Call)
			id := identity{operand.String(), isCall && operand != column}
			if positions[id] != nil {
				return positions[id]
			}
			positions[id] = &influxql.VarRef{Val: strconv.Itoa(len(c.calls))}
			if isCall {
				c.calls = append(c.calls, call{function, id.inArithmetic})
			} else {
				c.refs, uses = append(c.refs, *operand.(*influxql.VarRef)), append(uses, positions[id])
			}
			return positions[id]
		}))
	}
	for i, use := range uses {
		use.Val = strconv.Itoa(len(c.calls) + i)
	}
}

// replaceOperands copies the arithmetic of an expression, and replaces each name and each function of many points in it.
func replaceOperands(expr influxql.Expr, replace func(influxql.Expr) influxql.Expr) influxql.Expr {
	switch e := expr.(type) {
	case *influxql.VarRef:
		return replace(e)
	case *influxql.ParenExpr:
		return replaceOperands(e.Expr, replace)
	case *influxql.Distinct:
		return replace(e.NewCall())
	case *influxql.BinaryExpr:
		return &influxql.BinaryExpr{Op: e.Op, LHS: replaceOperands(e.LHS, replace), RHS: replaceOperands(e.RHS, replace)}
	case *influxql.Call:
		if _, ofManyPoints := functions[e.Name]; ofManyPoints {
			return replace(e)
		}
		copied := &influxql.Call{Name: e.Name}
		for _, argument := range e.Args {
			copied.Args = append(copied.Args, replaceOperands(argument, replace))
		}
		return copied
	}
	return expr
}
