package influx_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

var allFunctions = strings.Fields(`count sum mean min max first last median mode stddev spread distinct integral derivative
	non_negative_derivative difference elapsed cumulative_sum abs sqrt round top,N bottom,N top,k,N bottom,v,k,N sample,N percentile,N
	pow,N moving_average,N exponential_moving_average,N triple_exponential_derivative,N relative_strength_index,N,N
	kaufmans_adaptive_moving_average,N chande_momentum_oscillator,N holt_winters,N,N holt_winters_with_fit,N,N integral,D elapsed,D derivative,D
	double_exponential_moving_average,N,N,'simple' triple_exponential_moving_average,N,N kaufmans_efficiency_ratio,N,N
	chande_momentum_oscillator,N,N,'exponential' non_negative_difference`)

const nonsenseParameters = `{"n":3,"huge":1000000000000,"text":"a","name":{"identifier":"v"},"pattern":{"regex":"^(0|v)$"},"span":{"duration":"2s"}}`

// nonsenseExpr keeps to the grammar, and heeds no type.
func (d draws) nonsenseExpr(depth int) string {
	switch n := d.IntN(8); {
	case depth == 0 || n == 0:
		return d.oneOf(d.oneOf("v", "n", "u", "s", "b", "mixed", "k", "x", "absent")+d.maybe(8, "::float", "::string", "::tag", "::field", "::unsigned", "::boolean"),
			"v", d.oneOf("v", "n", "x", "*", "/./", "time", "1", "'a'", "DISTINCT v", "now()", `""`, "$name", "$pattern", "$text"))
	case n == 1:
		return d.nonsenseExpr(depth-1) + d.oneOf(" + ", " / ", " % ", " & ") + d.nonsenseExpr(depth-1)
	}
	if d.IntN(4) == 0 {
		return d.oneOf("abs(", "pow(2, ", "(", "(", "-(") + d.nonsenseExpr(depth-1) + ")"
	}
	name, rest, _ := strings.Cut(d.oneOf(allFunctions...)+",", ",")
	arguments := strings.NewReplacer("N", d.nonsenseCount(), "D", d.oneOf("1s", "0s", "-1s", "$span", "(2 * 1s)", "1s / 0.5")).Replace("," + rest)
	return name + "(" + d.nonsenseExpr(max(d.IntN(depth), d.IntN(depth))) + strings.TrimSuffix(arguments, ",") + ")"
}

func (d draws) nonsenseCount() string {
	plain := d.oneOf("2", "2", "3", "1", "0", "-1", "200", "2.5")
	return d.oneOf(plain, plain, "("+plain+")", d.oneOf("1 + 1", "1000000 * 1000000", "(100000)", "100 * 50", "$n", "$huge", "9223372036854775807 + 3"))
}

func (d draws) nonsense(depth int) string {
	source := func() string {
		if depth > 0 && d.IntN(3) == 0 {
			return "(" + d.nonsense(depth-1) + ")"
		}
		return d.oneOf("m", "m", "m", "/./", "other", "absent")
	}
	return "SELECT " + d.nonsenseExpr(d.IntN(4)) + d.maybe(2, " AS x", " AS v") + d.maybe(3, ", "+d.nonsenseExpr(d.IntN(3))) +
		" FROM " + source() + d.maybe(6, ", "+source()) +
		" WHERE " + d.maybe(4, d.nonsenseExpr(1)+d.oneOf(" = ", " > ")+d.nonsenseExpr(1)+" AND ") +
		d.oneOf("time >= 0 AND time < 9s", "time >= 0 AND time < 9s", "time < 9s", "time > -5s", "true", "time > 5s AND time < 1s") +
		d.oneOf("", " GROUP BY k", " GROUP BY time(2s)", " GROUP BY time(1s, -300ms), *", " GROUP BY "+d.oneOf("time(15000w)", "time(0s)", "time(2s, now())", "time($span)", "time(1ns)", "time((1s) * 2)", "time(5300w, 5299w)", "$pattern", "(*)", "v", `""`)) +
		d.maybe(3, " fill(none)", " fill(linear)", " fill(previous)", " fill(1.5)") + d.maybe(8, " ORDER BY time DESC") +
		d.maybe(6, " LIMIT 1", " LIMIT 9223372036854775807 OFFSET 9", " SLIMIT 1 SOFFSET 1") + d.maybe(8, " tz('Europe/Berlin')")
}

func TestNoStatementEndsOrHangsTheNode(t *testing.T) {
	need.Long(t)
	c := startCapped(t)
	for i, mixed := range []string{"1", "2i", "true", `"a"`, "3u", "-1"} {
		c.write(fmt.Sprintf(`m,k=%d v=%[2]d.5,n=-%[2]di,u=%[2]du,s="%[2]d",b=true,mixed=%s %[2]d000`, i%2, i, mixed), `other,v=a k=1,n="a" 0`)
	}
	c.refuses("SELECT pow(2, median(*)) FROM m", "wildcard")
	c.refuses("SELECT max(s) FROM absent, (SELECT s FROM m)", "unsupported")
	c.answers("SELECT min(v) FROM m WHERE time < 9s GROUP BY time(1s, 300ms) LIMIT 1", "m [-700 0.5]")
	c.answers("SELECT derivative(min(v)) FROM m WHERE time < 9s GROUP BY time(1s)", "m [1000 1] [2000 1] [3000 1] [4000 1] [5000 1]")
	c.answers("SELECT x FROM (SELECT count(DISTINCT v) AS x FROM (SELECT v FROM m))", "m [0 6]")
	for seed := range need.Seeds(6) {
		d := newDraws(seed)
		for range 3000 {
			statement := d.nonsense(2)
			r := c.within(statement, nonsenseParameters)
			// The library divides by zero when it folds some constants. Any other panic is a bug here, though it is recovered.
			panicked := strings.Contains(r.body, "cannot be evaluated") && !strings.Contains(r.body, "divide by zero")
			if panicked || r.status != http.StatusOK && r.status != http.StatusBadRequest {
				t.Errorf("%s\ngot %d %.300s", statement, r.status, r.body)
			}
		}
	}
}
