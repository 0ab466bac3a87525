package influx

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
)

// vectorTest is a condition on fields, in the form that tests all rows of a series at once.
type vectorTest struct {
	fields []string
	key    string
	root   sieve
	// byValues is set if it looks at no tag.
	byValues bool
}

// sieve clears the marks of the rows that fail a part of a condition.
type sieve func(rows *seriesRows, pass []bool)

// seriesRows is some rows of one series.
type seriesRows struct {
	seriesTags
	fields points.Lists
	times  []int64
}

func newVectorTest(condition influxql.Expr) *vectorTest {
	isTag := func(ref *influxql.VarRef) bool { return !isField(ref) }
	return &vectorTest{
		fields: namesOfFields(condition), key: keyOf(condition), root: sieveOf(condition),
		byValues: !slices.ContainsFunc(refsIn(condition), isTag),
	}
}

// in returns the filter of one table, or nil for no test.
func (t *vectorTest) in(table string) *query.Filter {
	if t == nil {
		return nil
	}
	return &query.Filter{
		Fields: t.fields, ByValues: t.byValues, Key: strconv.Quote(table) + t.key,
		Test: func(ctx context.Context, one query.SeriesPoints, times []int64, pass []bool) {
			t.root(&seriesRows{seriesTags{matcher{ctx}, table, one.Series}, one.Fields, times}, pass)
		},
	}
}

// keyOf spells a condition so that no other has the same text. The library's own spelling rounds numbers, and loses how operators nest.
func keyOf(condition influxql.Expr) string {
	var key strings.Builder
	influxql.WalkFunc(condition, func(n influxql.Node) {
		switch n := n.(type) {
		case *influxql.BinaryExpr:
			fmt.Fprintf(&key, "%v ", n.Op)
		case *influxql.Call:
			fmt.Fprintf(&key, "%q/%d ", n.Name, len(n.Args))
		case *influxql.NumberLiteral:
			fmt.Fprintf(&key, "%x ", n.Val)
		case *influxql.ParenExpr:
		default:
			fmt.Fprintf(&key, "%T %q ", n, n.String())
		}
	})
	return key.String()
}

func sieveOf(expr influxql.Expr) sieve {
	e, ok := withoutParentheses(expr).(*influxql.BinaryExpr)
	switch {
	case !ok || !isTruth(e):
		return rowByRow(expr)
	case e.Op == influxql.AND:
		return both(sieveOf(e.LHS), sieveOf(e.RHS))
	case e.Op == influxql.OR:
		return either(sieveOf(e.LHS), sieveOf(e.RHS))
	}
	return comparisonOf(e)
}

// isTruth reports whether an expression only joins comparisons. The library has rules of its own for an AND or an OR of other values.
func isTruth(expr influxql.Expr) bool {
	e, ok := withoutParentheses(expr).(*influxql.BinaryExpr)
	if ok && (e.Op == influxql.AND || e.Op == influxql.OR) {
		return isTruth(e.LHS) && isTruth(e.RHS)
	}
	return ok && (influxql.IsRegexOp(e.Op) || acceptedOrders[e.Op] != [3]bool{})
}

func both(left, right sieve) sieve {
	return func(rows *seriesRows, pass []bool) {
		left(rows, pass)
		right(rows, pass)
	}
}

func either(left, right sieve) sieve {
	return func(rows *seriesRows, pass []bool) {
		other := slices.Clone(pass)
		left(rows, pass)
		for i := range other {
			other[i] = other[i] && !pass[i]
		}
		right(rows, other)
		for i := range pass {
			pass[i] = pass[i] || other[i]
		}
	}
}

// acceptedOrders says whether a comparison holds for a value that is less than the other, equal to it, or greater.
var acceptedOrders = map[influxql.Token][3]bool{
	influxql.LT: {true, false, false}, influxql.LTE: {true, true, false}, influxql.EQ: {false, true, false},
	influxql.GT: {false, false, true}, influxql.GTE: {false, true, true}, influxql.NEQ: {true, false, true},
}

// comparisonOf has loops of its own for the usual comparison, of a field of numbers with a constant.
func comparisonOf(e *influxql.BinaryExpr) sieve {
	general, accepted := rowByRow(e), acceptedOrders[e.Op]
	ref, _ := e.LHS.(*influxql.VarRef)
	limit := numberIn(e.RHS)
	if ref == nil || ref.Type != influxql.AnyField || limit.Kind == 0 || influxql.IsRegexOp(e.Op) {
		return general
	}
	near := asNumber[float64](limit)
	return func(rows *seriesRows, pass []bool) {
		switch l := rows.fields[ref.Val]; {
		case l.Len() == 0:
			clear(pass)
		case len(l.Kinds) > 0:
			general(rows, pass)
		case l.Kind == points.Float:
			compareEach(rows.times, l, pass, func(bits uint64) bool { return holdsFor(accepted, math.Float64frombits(bits), near) })
		case l.Kind == points.Integer && limit.Kind == points.Integer:
			compareEach(rows.times, l, pass, func(bits uint64) bool { return holdsFor(accepted, int64(bits), int64(limit.Bits)) })
		case l.Kind == points.Integer:
			compareEach(rows.times, l, pass, func(bits uint64) bool { return holdsFor(accepted, float64(int64(bits)), near) })
		default:
			general(rows, pass)
		}
	}
}

// numberIn returns no point unless an expression is a float or a signed integer.
func numberIn(expr influxql.Expr) points.Point {
	switch e := expr.(type) {
	case *influxql.NumberLiteral:
		if !math.IsNaN(e.Val) {
			return pointOf(e.Val)
		}
	case *influxql.IntegerLiteral:
		return pointOf(e.Val)
	}
	return points.Point{}
}

// holdsFor takes no NaN, which no field can have.
func holdsFor[N cmp.Ordered](accepted [3]bool, value, limit N) bool {
	order := 0
	if value >= limit {
		order++
	}
	if value > limit {
		order++
	}
	return accepted[order]
}

// compareEach fails the rows that lack the field.
func compareEach(times []int64, l *points.List, pass []bool, holds func(bits uint64) bool) {
	next := 0
	for i, at := range times {
		if next == len(l.Times) || l.Times[next] != at {
			pass[i] = false
			continue
		}
		pass[i] = holds(l.Bits[next]) && pass[i]
		next++
	}
}

// rowByRow computes any expression, but only where its values differ from those that it was last computed for.
// Tags never do, and states seldom.
func rowByRow(expr influxql.Expr) sieve {
	test := numberedTest(expr)
	return func(rows *seriesRows, pass []bool) {
		c := &rowCursor{matcher: rows.matcher, ascending: true}
		c.addColumns(rows.table, rows.series, rows.fields, test.refs...)
		computed, result := false, false
		for i, at := range rows.times {
			computed = !c.moveTo(at) && computed
			if pass[i] && !computed {
				computed, result = true, holds(test.expr, c)
			}
			pass[i] = pass[i] && result
		}
	}
}
