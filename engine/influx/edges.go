package influx

import (
	"context"
	"errors"
	"math"
	"regexp"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/query"
)

// selectWholeSteps runs a SELECT. A panel's range begins at any instant, and so nearly always cuts a window once its raw
// points have expired. Only the step at that end has no answer then, so the result leaves it out and says so.
func (s *session) selectWholeSteps(ctx context.Context, statement *influxql.SelectStatement) error {
	err := s.selectRows(ctx, statement.Clone())
	for range 2 { // Each end may be cut in another table.
		cut, isCut := errors.AsType[*query.Cut](err)
		if !isCut || !s.dropCutSteps(statement, cut) {
			break
		}
		s.out.warn("a step at an end of the range is left out, because " + cut.Error())
		err = s.selectRows(ctx, statement.Clone())
	}
	return err
}

// carrying matches the functions whose rows all depend on where the range begins or ends.
var carrying = regexp.MustCompile(`^(cumulative_sum|holt_winters|kaufmans_adaptive|relative_strength)|exponential`)

// dropCutSteps takes the steps at the cut ends out of a statement's range. It reports whether it took any, and left others as they were.
func (s *session) dropCutSteps(statement *influxql.SelectStatement, cut *query.Cut) bool {
	valuer := &influxql.NowValuer{Now: s.now, Location: statement.Location}
	_, asked, err := splitCondition(statement.Condition, valuer)
	step := outerStep(statement, valuer)
	if err != nil || step.Every <= 0 || calls(statement, carrying) {
		return false
	}
	require := func(op influxql.Token, bound int64) {
		test := &influxql.BinaryExpr{Op: op, LHS: &influxql.VarRef{Val: "time"}, RHS: &influxql.IntegerLiteral{Val: bound}}
		statement.Condition = &influxql.BinaryExpr{Op: influxql.AND, LHS: statement.Condition, RHS: test}
	}
	rest := asked
	if cut.AtStart && asked.Min != math.MinInt64 {
		rest.Min = step.Of(asked.Min-1).Max + 1
		require(influxql.GTE, rest.Min)
	}
	if cut.AtEnd && asked.Max != math.MaxInt64 {
		rest.Max = step.Of(asked.Max+1).Min - 1
		require(influxql.LTE, rest.Max)
	}
	return rest != asked && rest.Min <= rest.Max
}

// outerStep returns that of a statement's own rows. The statement has been compiled, so its step is valid.
func outerStep(statement *influxql.SelectStatement, valuer influxql.Valuer) query.Step {
	reduced := statement.Reduce(valuer)
	every, _ := reduced.GroupByInterval()
	offset, _ := reduced.GroupByOffset()
	return query.Step{Every: every, Offset: offset, Location: statement.Location}
}

func calls(statement *influxql.SelectStatement, functions *regexp.Regexp) (found bool) {
	influxql.WalkFunc(statement, func(n influxql.Node) {
		call, ok := n.(*influxql.Call)
		found = found || ok && functions.MatchString(call.Name)
	})
	return found
}
