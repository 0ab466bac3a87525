package influx

import (
	"slices"
	"strings"

	"github.com/influxdata/influxql"
)

// traits is what the store must know of a statement, and the evaluator does not pass on.
type traits struct {
	// casts holds the types that it gives to each field, as in power::integer.
	casts map[string][]influxql.DataType
	// untyped holds the names that it reads from a table with no type, and wildcard is set if it selects others.
	untyped       map[string]bool
	wildcard      bool
	strayWildcard bool
	// tagWildcard is set if it groups by tags that it does not name.
	tagWildcard bool
	// tested holds the names in its conditions on tables.
	tested []string
	// showsTime is set if a row may carry the time of a minimum or a maximum, and ranks if top or bottom ask for those.
	showsTime, ranks bool
	// buffers is set if a function holds all points of a step.
	buffers bool
	// nested is set if it has a subquery.
	nested bool
	// pagesAnswer is set if it has SLIMIT or SOFFSET itself, and not in a subquery.
	pagesAnswer bool
	// count is the largest number that a function is given, for which it may hold as many points of each series.
	count int64
	// forecasts is set if it uses holt_winters.
	forecasts bool
}

var bufferingFunctions = []string{"median", "percentile", "mode", "stddev", "distinct"}

func traitsOf(statement *influxql.SelectStatement) traits {
	t := traits{casts: map[string][]influxql.DataType{}, untyped: map[string]bool{}, pagesAnswer: hasPage(statement)}
	influxql.WalkFunc(statement, func(n influxql.Node) {
		switch n := n.(type) {
		case *influxql.SubQuery:
			t.nested = true
		case *influxql.Field:
			t.strayWildcard = t.strayWildcard || hasStrayWildcard(n)
		case *influxql.Call:
			t.noteCall(n)
		case *influxql.SelectStatement:
			t.tagWildcard = t.tagWildcard || n.HasDimensionWildcard()
			t.noteColumns(n)
		}
	})
	return t
}

func (t *traits) noteCall(call *influxql.Call) {
	t.buffers = t.buffers || slices.Contains(bufferingFunctions, call.Name)
	t.forecasts = t.forecasts || strings.HasPrefix(call.Name, "holt_winters")
	if slices.Contains([]string{"pow", "log", "atan2", "percentile"}, call.Name) {
		return
	}
	for _, argument := range call.Args {
		if n, ok := argument.(*influxql.IntegerLiteral); ok {
			t.count = max(t.count, n.Val)
		}
	}
}

func (t *traits) noteType(n influxql.Node) {
	switch ref, ok := n.(*influxql.VarRef); {
	case !ok || ref.Type == influxql.Tag:
	case ref.Type == influxql.Unknown || ref.Type == influxql.AnyField:
		t.untyped[ref.Val] = true
	default:
		t.casts[ref.Val] = append(t.casts[ref.Val], ref.Type)
	}
}

// noteColumns looks at one SELECT that reads a table. A row has its point's time only if that has no other aggregate.
func (t *traits) noteColumns(statement *influxql.SelectStatement) {
	if !slices.ContainsFunc(statement.Sources, func(s influxql.Source) bool { _, ok := s.(*influxql.Measurement); return ok }) {
		return
	}
	t.wildcard = t.wildcard || statement.HasFieldWildcard()
	influxql.WalkFunc(statement.Fields, t.noteType)
	influxql.WalkFunc(statement.Condition, t.noteType)
	for _, ref := range influxql.ExprNames(statement.Condition) {
		t.tested = append(t.tested, ref.Val)
	}
	aggregates := map[string]bool{}
	influxql.WalkFunc(statement.Fields, func(n influxql.Node) {
		if call, ok := n.(*influxql.Call); ok {
			t.ranks = t.ranks || call.Name == "top" || call.Name == "bottom"
			if _, aggregated := needsOf[call.Name]; aggregated {
				aggregates[call.String()] = true
			}
		}
	})
	t.showsTime = t.showsTime || len(aggregates) <= 1
}
