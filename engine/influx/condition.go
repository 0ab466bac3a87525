package influx

import (
	"context"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// tableTag is the name by which a condition may test the table.
const tableTag = "_name"

// fieldOrTag is the type of a name that a table has as both. It stands for the field in a row that has that, and otherwise for the tag.
const fieldOrTag influxql.DataType = -1

// condition is what a WHERE clause asks of the series of a table.
type condition struct {
	table string
	// onTags is what a series must pass for any of its points to pass. It is nil if every series does.
	onTags influxql.Expr
	// test is the same, for a matcher.
	test influxql.Expr
}

func newCondition(table string, expr influxql.Expr) condition {
	onTags := withoutFields(expr)
	return condition{table: table, onTags: onTags, test: withMatchesAsCalls(onTags)}
}

func isField(ref *influxql.VarRef) bool {
	return ref.Type != influxql.Tag && ref.Type != influxql.Unknown
}

func refsIn(node influxql.Node) (refs []*influxql.VarRef) {
	influxql.WalkFunc(node, func(n influxql.Node) {
		if ref, ok := n.(*influxql.VarRef); ok {
			refs = append(refs, ref)
		}
	})
	return refs
}

func fieldsIn(expr influxql.Expr) []*influxql.VarRef {
	return slices.DeleteFunc(refsIn(expr), func(ref *influxql.VarRef) bool { return !isField(ref) })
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

// withAbsentTagsUnequal keeps two tags from being equal where both are absent. A value in double quotes is the name of a
// tag that no series has, so site = "north" would otherwise pick the series with no site.
func withAbsentTagsUnequal(condition influxql.Expr) influxql.Expr {
	isTag := func(expr influxql.Expr) bool {
		ref, ok := withoutParentheses(expr).(*influxql.VarRef)
		return ok && !isField(ref)
	}
	return influxql.RewriteExpr(condition, func(expr influxql.Expr) influxql.Expr {
		test, ok := expr.(*influxql.BinaryExpr)
		if !ok || test.Op != influxql.EQ || !isTag(test.LHS) || !isTag(test.RHS) {
			return expr
		}
		present := &influxql.BinaryExpr{Op: influxql.NEQ, LHS: influxql.CloneExpr(test.LHS), RHS: &influxql.StringLiteral{}}
		return &influxql.ParenExpr{Expr: &influxql.BinaryExpr{Op: influxql.AND, LHS: test, RHS: present}}
	})
}

// admits reports whether any point of a series may pass.
func (c condition) admits(ctx context.Context, series points.Series) bool {
	return holds(c.test, seriesTags{matcher: matcher{ctx}, table: c.table, series: series})
}

func holds(expr influxql.Expr, values influxql.CallValuer) bool {
	return expr == nil || arithmetic{values: values}.compute(expr).value == true
}

// seriesTags gives an expression the tags of a series. A tag that is absent is empty.
type seriesTags struct {
	matcher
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

// pinsAll reports whether a condition on tags says no more than its pinnedTags: it only gives each of those one value.
func pinsAll(expr influxql.Expr, pinned map[string][]string) bool {
	switch e, ok := withoutParentheses(expr).(*influxql.BinaryExpr); {
	case ok && e.Op == influxql.AND:
		return pinsAll(e.LHS, pinned) && pinsAll(e.RHS, pinned)
	case ok && e.Op == influxql.EQ:
		for name, values := range pinnedTags(e) {
			return slices.Equal(values, pinned[name])
		}
	}
	return false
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
