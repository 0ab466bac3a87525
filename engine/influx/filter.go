package influx

import (
	"cmp"
	"fmt"
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/model"
)

// filter is a level's condition for the sources in which its names have the same kinds.
type filter struct {
	// expr says of each name whether it is a tag or a field.
	expr influxql.Expr
	// onVectors is set if the planner tests the fields, and gives only the rows that pass. Otherwise test looks at these fields in each row.
	onVectors *vectorTest
	fields    []string
	test      pointTest
}

func (s *selection) addFilters(l *level) error {
	if l.depth == 0 {
		l.condition = withListsSpelledOut(l.condition)
	}
	shared, terms := map[string]*filter{}, termsOf(l.condition)
	for _, from := range l.sources {
		kinds := make([]names.Kinds, len(l.tested))
		for i, name := range l.tested {
			kinds[i] = from.declared[name]
		}
		key := fmt.Sprint(from.inner != nil, kinds)
		if shared[key] == nil {
			if err := s.meter.hold(terms * termBytes); err != nil {
				return err
			}
			shared[key] = l.filterFor(from, matcher{s.meter.ctx})
		}
		from.filter = shared[key]
		if err := s.meter.work(len(kinds)); err != nil {
			return err
		}
	}
	return nil
}

func namesIn(expr influxql.Node) (all []string) {
	influxql.WalkFunc(expr, func(n influxql.Node) {
		if ref, ok := n.(*influxql.VarRef); ok {
			all = append(all, ref.Val)
		}
	})
	return union(all)
}

func (l *level) filterFor(from *source, m matcher) *filter {
	f := &filter{expr: influxql.CloneExpr(l.condition)}
	influxql.WalkFunc(f.expr, func(n influxql.Node) {
		if ref, ok := n.(*influxql.VarRef); ok {
			*ref = l.resolve(*ref, from)
		}
	})
	f.expr = withAbsentTagsUnequal(f.expr)
	refs := fieldsIn(f.expr)
	// What a name that is also a tag stands for depends on all of a series' points.
	if len(refs) > 0 && from.inner == nil && !slices.ContainsFunc(refs, func(ref *influxql.VarRef) bool { return ref.Type == fieldOrTag }) {
		f.onVectors = newVectorTest(f.expr)
	} else {
		f.fields, f.test = namesOfFields(f.expr), newPointTest(f.expr, m)
	}
	return f
}

func namesOfFields(expr influxql.Expr) (all []string) {
	for _, ref := range fieldsIn(expr) {
		all = append(all, ref.Val)
	}
	return union(all)
}

// resolve says whether a name is a tag or a field of a source. The other sources decide that only for a name which it lacks.
// A field keeps the type that the statement gave it, or is of any. All that a subquery passes on are fields, its tags too.
func (l *level) resolve(ref influxql.VarRef, from *source) influxql.VarRef {
	switch t := widest(cmp.Or(from.declared[ref.Val], l.names[ref.Val])); {
	case isField(&ref):
	case from.inner != nil:
		ref.Type = influxql.AnyField
	case ref.Type == influxql.Tag, t == influxql.Tag, t == influxql.Unknown:
		ref.Type = influxql.Tag
	case from.declared[ref.Val].HasTag():
		ref.Type = fieldOrTag
	default:
		ref.Type = influxql.AnyField
	}
	return ref
}

// withListsSpelledOut turns a pattern such as /^(a|b)$/ into equalities, by which the planner skips files. That can make
// it a hundred times as long, so it is done only for as much as a dashboard's variables take.
func withListsSpelledOut(condition influxql.Expr) influxql.Expr {
	left := int64(4096)
	return influxql.RewriteExpr(condition, func(expr influxql.Expr) influxql.Expr {
		test, ok := expr.(*influxql.BinaryExpr)
		if !ok || !influxql.IsRegexOp(test.Op) {
			return expr
		}
		pattern, ok := test.RHS.(*influxql.RegexLiteral)
		if !ok {
			return expr
		}
		parsed, _ := syntax.Parse(pattern.Val.String(), syntax.Perl) // It has been compiled.
		instructions := sizeOf(parsed).instructions
		if instructions > left {
			return expr
		}
		left -= max(instructions, 128)
		one := influxql.SelectStatement{Condition: expr}
		one.RewriteRegexConditions()
		return &influxql.ParenExpr{Expr: one.Condition}
	})
}

// splitCondition parts the time range from the rest of a condition.
func splitCondition(condition influxql.Expr, clock influxql.Valuer) (influxql.Expr, model.Span, error) {
	condition = influxql.RewriteExpr(condition, func(expr influxql.Expr) influxql.Expr {
		if isTime(withoutParentheses(expr)) { // The library would take (time) for a tag.
			return withoutParentheses(expr)
		}
		return expr
	})
	rest, within, err := influxql.ConditionExpr(condition, clock)
	if err == nil {
		_, err = oneRange(condition, clock)
	}
	return rest, spanOf(within.MinTimeNano(), within.MaxTimeNano()), err
}

func isTime(expr influxql.Expr) bool {
	ref, ok := expr.(*influxql.VarRef)
	return ok && strings.EqualFold(ref.Val, "time")
}

// oneRange refuses different time ranges that are joined by OR. The library would take what they have in common.
func oneRange(condition influxql.Expr, clock influxql.Valuer) (model.Span, error) {
	join, ok := withoutParentheses(condition).(*influxql.BinaryExpr)
	if !ok || join.Op != influxql.AND && join.Op != influxql.OR {
		_, within, err := influxql.ConditionExpr(condition, clock)
		return spanOf(within.MinTimeNano(), within.MaxTimeNano()), err
	}
	left, leftErr := oneRange(join.LHS, clock)
	right, rightErr := oneRange(join.RHS, clock)
	if join.Op == influxql.OR && left != right && left != model.AllTime() && right != model.AllTime() {
		return left, model.Refuse(model.Invalid, "OR cannot join two time ranges: send a statement for each")
	}
	return overlap(left, right), cmp.Or(leftErr, rightErr)
}
