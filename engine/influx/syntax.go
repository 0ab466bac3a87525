package influx

import (
	"cmp"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxTerms bounds the syntax of a request.
	maxTerms = 20_000
	// The library's work on an expression grows with its size times its depth. maxColumnTerms bounds a column, a
	// comparison and a part of GROUP BY, and maxDepth how deep subqueries are nested, or ANDs within ORs.
	maxColumnTerms = 500
	maxDepth       = 100
)

// checkSyntax refuses statements that are too large, and balances their conditions.
func checkSyntax(statements influxql.Statements) (err error) {
	terms := termsOf(statements)
	for _, statement := range statements {
		if show, ok := statement.(*influxql.ShowMeasurementsStatement); ok { // A walk does not enter it.
			terms += termsOf(show.Condition)
		}
	}
	if terms > maxTerms {
		return model.Refuse(model.Invalid, "the query has over %d terms: match many values with one regular expression", maxTerms)
	}
	influxql.WalkFunc(statements, func(n influxql.Node) {
		switch n := n.(type) {
		case *influxql.Field:
			err = cmp.Or(err, checkTerms("a column", n))
		case *influxql.Dimension:
			err = cmp.Or(err, checkTerms("a part of GROUP BY", n))
		case *influxql.SelectStatement:
			err = cmp.Or(err, balance(&n.Condition, 0))
		case *influxql.ShowMeasurementsStatement:
			err = cmp.Or(err, balance(&n.Condition, 0))
		case *influxql.ShowSeriesStatement:
			err = cmp.Or(err, balance(&n.Condition, 0))
		case *influxql.ShowTagKeysStatement:
			err = cmp.Or(err, balance(&n.Condition, 0))
		case *influxql.ShowTagValuesStatement:
			err = cmp.Or(err, balance(&n.Condition, 0))
		}
	})
	return err
}

func termsOf(n influxql.Node) (terms int) {
	influxql.WalkFunc(n, func(influxql.Node) { terms++ })
	return terms
}

func checkTerms(what string, n influxql.Node) error {
	if termsOf(n) > maxColumnTerms {
		return model.Refuse(model.Invalid, "%s has over %d terms", what, maxColumnTerms)
	}
	return nil
}

// balance makes a shallow tree of each run of ANDs or of ORs, which the parser leaves as deep as it is long.
func balance(condition *influxql.Expr, depth int) error {
	join, ok := withoutParentheses(*condition).(*influxql.BinaryExpr)
	if !ok || join.Op != influxql.AND && join.Op != influxql.OR {
		return checkTerms("a comparison", *condition)
	}
	if depth == maxDepth {
		return model.Refuse(model.Invalid, "a condition has ANDs and ORs within each other over %d deep", maxDepth)
	}
	operands := appendOperands(nil, join, join.Op)
	for i := range operands {
		if err := balance(&operands[i], depth+1); err != nil {
			return err
		}
	}
	*condition = joined(operands, join.Op)
	return nil
}

func appendOperands(operands []influxql.Expr, expr influxql.Expr, op influxql.Token) []influxql.Expr {
	join, ok := withoutParentheses(expr).(*influxql.BinaryExpr)
	if !ok || join.Op != op {
		return append(operands, expr)
	}
	return appendOperands(appendOperands(operands, join.LHS, op), join.RHS, op)
}

func joined(operands []influxql.Expr, op influxql.Token) influxql.Expr {
	if len(operands) == 1 {
		return operands[0]
	}
	half := len(operands) / 2
	return &influxql.ParenExpr{Expr: &influxql.BinaryExpr{Op: op, LHS: joined(operands[:half], op), RHS: joined(operands[half:], op)}}
}

func withoutParentheses(expr influxql.Expr) influxql.Expr {
	for {
		paren, ok := expr.(*influxql.ParenExpr)
		if !ok {
			return expr
		}
		expr = paren.Expr
	}
}
