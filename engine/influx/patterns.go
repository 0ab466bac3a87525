package influx

import (
	"context"
	"io"
	"regexp"
	"strings"

	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
)

// One match of a long pattern with a long text can take minutes, and the library cannot stop it. So it is given no pattern.

var anyName = regexp.MustCompile("")

// matcher matches patterns until its context ends. Its answers mean nothing from then on.
type matcher struct{ ctx context.Context }

func (m matcher) matches(pattern *regexp.Regexp, text string) bool {
	const short = 64 // A match through a reader is slower, and the largest pattern takes under a second for this.
	if len(text) <= short {
		return m.ctx.Err() == nil && pattern.MatchString(text)
	}
	return pattern.MatchReader(stoppingReader{m.ctx, strings.NewReader(text)})
}

// Call implements influxql.CallValuer, for the functions of arithmetic and the calls of withMatchesAsCalls.
func (m matcher) Call(name string, args []any) (any, bool) {
	if name != matchCall && name != mismatchCall {
		return eval.MathValuer{}.Call(name, args)
	}
	text, isText := args[0].(string)
	pattern, isPattern := args[1].(*regexp.Regexp)
	return isText && isPattern && m.matches(pattern, text) == (name == matchCall), true
}

// No statement can name these, since the parser ends its text at their first byte.
const matchCall, mismatchCall = "\x00=~", "\x00!~"

// withMatchesAsCalls returns a copy of a condition whose patterns are left to a matcher.
func withMatchesAsCalls(condition influxql.Expr) influxql.Expr {
	names := map[influxql.Token]string{influxql.EQREGEX: matchCall, influxql.NEQREGEX: mismatchCall}
	return influxql.RewriteExpr(influxql.CloneExpr(condition), func(expr influxql.Expr) influxql.Expr {
		if test, ok := expr.(*influxql.BinaryExpr); ok && influxql.IsRegexOp(test.Op) {
			return &influxql.Call{Name: names[test.Op], Args: []influxql.Expr{test.LHS, test.RHS}}
		}
		return expr
	})
}

// patternTests returns the patterns that a condition on tags requires of single tags.
func patternTests(expr influxql.Expr) []reading.TagTest {
	e, ok := withoutParentheses(expr).(*influxql.BinaryExpr)
	if !ok {
		return nil
	}
	if e.Op == influxql.AND {
		return append(patternTests(e.LHS), patternTests(e.RHS)...)
	}
	ref, _ := e.LHS.(*influxql.VarRef)
	pattern, _ := e.RHS.(*influxql.RegexLiteral)
	if !influxql.IsRegexOp(e.Op) || ref == nil || pattern == nil || ref.Val == tableTag || !points.MayNameTag(ref.Val) {
		return nil
	}
	part, _ := pattern.Val.LiteralPrefix() // Each match begins with it.
	return []reading.TagTest{{Name: ref.Val, Accepts: func(ctx context.Context, value string) bool {
		// Even a match that stops at once must first set up its whole pattern, and thousands of values may be left.
		matches := ctx.Err() == nil && strings.Contains(value, part) && matcher{ctx}.matches(pattern.Val, value)
		return matches == (e.Op == influxql.EQREGEX)
	}}}
}

// stoppingReader ends its text early once a context has ended.
type stoppingReader struct {
	ctx  context.Context
	text io.RuneReader
}

func (r stoppingReader) ReadRune() (rune, int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, 0, err
	}
	return r.text.ReadRune()
}
