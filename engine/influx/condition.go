package influx

import (
	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// tableTag is the name by which a condition may test the table.
const tableTag = "_name"

// condition is what a WHERE clause asks of the series of a table.
type condition struct {
	table string
	// onTags is what a series must pass for any of its points to pass. It is nil if every series does.
	onTags influxql.Expr
}

func newCondition(table string, expr influxql.Expr) condition {
	return condition{table: table, onTags: withoutFields(expr)}
}

func isField(ref *influxql.VarRef) bool {
	return ref.Type != influxql.Tag && ref.Type != influxql.Unknown
}

func fieldsIn(expr influxql.Expr) (fields []*influxql.VarRef) {
	influxql.WalkFunc(expr, func(n influxql.Node) {
		if ref, ok := n.(*influxql.VarRef); ok && isField(ref) {
			fields = append(fields, ref)
		}
	})
	return fields
}

// withoutFields takes each test of a field to be true, for which it returns nil. InfluxQL has no NOT, so the
// result holds wherever the expression does.
func withoutFields(expr influxql.Expr) influxql.Expr {
	switch e := expr.(type) {
	case *influxql.ParenExpr:
		return withoutFields(e.Expr)
	case *influxql.BinaryExpr:
		if e.Op != influxql.AND && e.Op != influxql.OR {
			break
		}
		switch left, right := withoutFields(e.LHS), withoutFields(e.RHS); {
		case left != nil && right != nil: // The parentheses keep its text unambiguous, which is a cache's key.
			return &influxql.ParenExpr{Expr: &influxql.BinaryExpr{Op: e.Op, LHS: left, RHS: right}}
		case e.Op == influxql.OR:
			return nil
		case left != nil:
			return left
		default:
			return right
		}
	}
	if len(fieldsIn(expr)) > 0 {
		return nil
	}
	return expr
}

// admits reports whether any point of a series may pass.
func (c condition) admits(series points.Series) bool {
	return holds(c.onTags, seriesTags{table: c.table, series: series})
}

func holds(expr influxql.Expr, values influxql.CallValuer) bool {
	return expr == nil || (&influxql.ValuerEval{Valuer: values}).EvalBool(expr)
}

// seriesTags gives an expression the tags of a series, and the functions of arithmetic. A tag that is absent is empty.
type seriesTags struct {
	eval.MathValuer
	table  string
	series points.Series
}

func (t seriesTags) Value(name string) (any, bool) { return t.tag(name), true }

func (t seriesTags) tag(name string) string {
	if name == tableTag {
		return t.table
	}
	return t.series.Tag(name)
}

// pinnedTags returns the tags that a condition on tags confines to a set of values. With those the planner
// skips stripes and row groups. The evaluator has already turned a pattern such as /^(a|b)$/ into equalities.
func pinnedTags(expr influxql.Expr) map[string][]string {
	if paren, ok := expr.(*influxql.ParenExpr); ok {
		return pinnedTags(paren.Expr)
	}
	pinned := map[string][]string{}
	switch e, ok := expr.(*influxql.BinaryExpr); {
	case !ok:
	case e.Op == influxql.EQ:
		ref, _ := e.LHS.(*influxql.VarRef)
		if value, _ := e.RHS.(*influxql.StringLiteral); ref != nil && value != nil && ref.Val != tableTag && points.MayNameTag(ref.Val) {
			pinned[ref.Val] = []string{value.Val}
		}
	case e.Op == influxql.AND:
		pinned = pinnedTags(e.LHS)
		for name, values := range pinnedTags(e.RHS) {
			if other, both := pinned[name]; !both || len(values) < len(other) {
				pinned[name] = values
			}
		}
	case e.Op == influxql.OR:
		left := pinnedTags(e.LHS)
		for name, values := range pinnedTags(e.RHS) {
			if other, both := left[name]; both {
				pinned[name] = append(other, values...)
			}
		}
	}
	return pinned
}
