package influx_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// shows compares the JSON of a statement's values, without their times.
func (s server) shows(statement, want string) {
	s.t.Helper()
	result, values := s.ask(statement), []any{}
	for _, series := range result.Series {
		for _, row := range series.Values {
			values = append(values, row[1:]...)
		}
	}
	if got, _ := json.Marshal(values); string(got) != want {
		s.t.Errorf("%s\n got %s %s\nwant %s", statement, got, result.Error, want)
	}
}

func TestEachColumnHasOneJSONType(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write(`m,k=a kw="n/a",state=0.5,up="?",on=true 0`, `m,k=b kw=1.5,state="run",up=true,on=2i 60000`, `m,k=b kw=2i,state="idle",up=false 120000`)
	c.write(`other kw="off" 0`, "tagged,id=t1 v=1 0", "tagged,id=t2 v=2 1", "tagged id=7i 2")
	const steps = " WHERE time >= 0 AND time < 4m GROUP BY time(1m)"
	c.shows("SELECT kw FROM m", `[null,1.5,2]`)
	c.shows("SELECT kw::string FROM m", `["n/a"]`)
	c.shows("SELECT kw FROM m WHERE time < 1m", `["n/a"]`)
	c.shows("SELECT kw FROM m, other", `[null,1.5,2,"off"]`)
	c.shows("SELECT kw FROM m GROUP BY k", `[null,1.5,2]`)
	c.shows("SELECT kw FROM (SELECT * FROM m)", `[null,1.5,2]`)
	c.shows("SELECT last(kw) FROM m"+steps, `[null,1.5,2,null]`)
	c.shows("SELECT last(kw) FROM m"+steps+" fill(0)", `[null,1.5,2,0]`)
	c.shows("SELECT state FROM m", `["0.5","run","idle"]`)
	c.shows("SELECT up FROM m", `[null,true,false]`)
	c.shows(`SELECT "on" FROM m`, `[1,2]`)
	c.shows("SELECT id, v FROM tagged", `["t1",1,"t2",2,"7",null]`)
	if lossy, whole := c.ask("SELECT kw FROM m").Messages, c.ask("SELECT state FROM m").Messages; len(lossy) != 1 || len(whole) != 0 {
		t.Errorf("a column that leaves a string out has the messages %v, and one that does not has %v", lossy, whole)
	}
}

func TestGrafanaIsToldTheLabelAndTheWarnings(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write(`m kw="n/a" 0`, "m kw=1 1", "m kw=2 2")
	ask := func(text string) http.Header {
		return c.send(http.MethodPost, "/query", "q="+url.QueryEscape(text), api.LinearizableHeader, "true").header
	}
	warned, quiet := ask(strings.Repeat(`SELECT kw AS "Süd" FROM m;`, 100)), ask("SELECT sum(kw) FROM m")
	if warning := warned.Get("X-Grafana-Meta-Add-Warning"); !strings.Contains(warning, "shown as null") || len(warning) > 1000 {
		t.Errorf("the warning is %q", warning)
	}
	if staleness := quiet.Get("X-Grafana-Meta-Add-Staleness"); staleness == "" || staleness != quiet.Get(api.StalenessHeader) || quiet["X-Grafana-Meta-Add-Warning"] != nil {
		t.Errorf("an answer with no warning has the headers %v", quiet)
	}
}

func TestAZeroByteEndsNoQuery(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,site=north,turbine=t0 kw=1 0", "m,site=north,turbine=t1 kw=10 0")
	for _, text := range []string{"SELECT sum(kw) FROM m WHERE site = 'north'\x00 AND turbine = 't0'", "SELECT kw FROM m -- all\x00\nLIMIT 1", "SHOW DATABASES;\x00SHOW SERIES"} {
		if r := c.send(http.MethodPost, "/query", "q="+url.QueryEscape(text)); r.status != http.StatusBadRequest || !strings.Contains(r.body, "zero byte") {
			t.Errorf("%q got %d %s", text, r.status, r.body)
		}
	}
}

func TestAWrongTypeIsNamedThoughItsPointsHaveExpired(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write(`m ok=true,state="run" 0`, `m ok=false,state="idle" 1`, "n ok=0.5 0")
	c.rollUp("m", "m_1m", time.Minute)
	c.expire("m", hour(2), hour(1))
	for _, function := range []string{"mean", "sum", "spread", "median"} {
		c.refuses("SELECT "+function+"(ok) FROM m", `"ok" is a boolean`)
		c.refuses("SELECT "+function+"(state) FROM m", `"state" is a string`)
	}
	c.answers("SELECT mean(ok) FROM m, n", "m [0 0.5]; n [0 0.5]")
}

// A condition on a field makes the evaluator read the raw points. Without one, the planner computes the values, in part from a rollup.
func TestAFieldOfSeveralTypesGivesOneAnswerHoweverItIsRead(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for seed := range need.Seeds(12) {
		c, d := startCluster(t), newDraws(seed)
		c.write(mixedLines(d)...)
		c.rollUp("m", "m_2m", 2*time.Minute)
		c.awaitWhole("m_2m", time.Unix(720, 0))
		for range 400 {
			form := mixedStatement(d)
			planned, raw := c.ask(fmt.Sprintf(form, "")), c.ask(fmt.Sprintf(form, " AND ok = 1"))
			if planned.Error != raw.Error || !reflect.DeepEqual(planned.Series, raw.Series) {
				t.Errorf("seed %d: %s\nplanned %s\n    raw %s", seed, form, spell(planned), spell(raw))
			}
		}
	}
}

// mixedLines gives the field fN the kinds that the bits of N name. Three series report at the same instants, so there are many ties.
func mixedLines(d draws) (lines []string) {
	kinds := [][]string{{"0.5", "1", "-2.25"}, {"0i", "1i", "-3i", "8i"}, {"0u", "1u", "7u"}, {"true", "false"}, {`"n/a"`, `"1"`}}
	for at := 0; at < 720_000; at += 30_000 {
		for _, series := range []string{"a", "b", "c"} {
			line := "m,k=" + series + " ok=1"
			for field := 1; field < 1<<len(kinds); field++ {
				if kind := d.IntN(len(kinds)); field>>kind&1 == 1 {
					line += fmt.Sprintf(",f%d=%s", field, d.oneOf(kinds[kind]...))
				}
			}
			lines = append(lines, fmt.Sprint(line, " ", at))
		}
	}
	return lines
}

// mixedStatement returns one with a place for a further condition.
func mixedStatement(d draws) string {
	field := 1 + d.IntN(31)
	call := func() string {
		if d.IntN(2) == 0 {
			field = 1 + d.IntN(31)
		}
		return fmt.Sprintf("%s(f%d%s)", d.oneOf("first", "last", "first", "last", "min", "max", "sum", "spread", "mean", "count"), field, d.maybe(8, "::float"))
	}
	from := 30 * d.IntN(12)
	where := fmt.Sprintf(" FROM m WHERE time >= %ds AND time < %ds%%s", from, from+30+30*d.IntN(12))
	columns := d.oneOf(call(), call(), call()+", "+call(), call()+" / 2", call()+" - "+call(), call()+" & 1")
	if d.IntN(3) == 0 {
		return "SELECT " + columns + where + d.maybe(2, " GROUP BY k")
	}
	where += " GROUP BY time(" + d.oneOf("30s", "1m", "2m", "4m") + ")" + d.maybe(2, ", k") + d.oneOf("", " fill(0)", " fill(1.5)", " fill(previous)", " fill(linear)", " fill(none)")
	return d.oneOf("SELECT "+columns+where, "SELECT "+columns+where, "SELECT difference("+call()+")"+where, "SELECT last(v), count(v) FROM (SELECT "+call()+" AS v"+where+")")
}

func TestNoCallChangesTheValuesOfAnotherOnItsField(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m v=1i,ok=1 1", `m v="n/a",ok=1 2`, "m v=0.5,ok=1 3", `m v="off",ok=1 4`)
	for _, from := range []string{"m", "m WHERE ok = 1", "(SELECT v FROM m)"} {
		c.shows("SELECT count(v) FROM "+from, `[4]`)
		c.shows("SELECT count(v), sum(v) FROM "+from, `[4,1.5]`)
		c.shows("SELECT mean(v), first(v) FROM "+from, `[0.75,1]`)
		c.shows("SELECT mean(v), last(v) FROM "+from, `[0.75,"off"]`)
	}
}

func TestANegativeSumBetweenUnsignedValuesKeepsItsSign(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m v=1u 1", "m v=-5i 2", "m v=1u 3")
	c.shows("SELECT sum(v) FROM m", `[-3]`)
	c.shows("SELECT sum(v), min(v) FROM m", `[-3,-5]`)
}
