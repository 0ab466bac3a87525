package influx_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
)

// The model's points lie in one hour from modelHour on.
const modelHour = 36_000

// facts returns a table whose turbines come online at different times, have a gap, and often lack a field.
func (d draws) facts() (table []fact) {
	const turbines = 4
	for turbine := range int64(turbines) {
		gap := modelHour + d.Int64N(3600)
		for at := modelHour + turbine + turbines*d.Int64N(400); at < modelHour+3600; at += turbines * (1 + d.Int64N(40)) {
			values := map[string]float64{"a": d.Float64() * 100, "b": d.Float64() * 100}
			delete(values, d.maybe(3, "a", "b"))
			if at < gap || at > gap+900 {
				table = append(table, fact{fmt.Sprint("s", turbine%2), fmt.Sprint("t", turbine), at, values})
			}
		}
	}
	return table
}

func (p fact) line(table string) string {
	var fields []string
	for name, value := range p.values {
		fields = append(fields, fmt.Sprint(name, "=", value))
	}
	return fmt.Sprintf("%s,site=%s,turbine=%s %s %d000", table, p.site, p.turbine, strings.Join(fields, ","), p.at)
}

// question asks nothing whose answer depends on the order of rows of one instant.
func (d draws) question(depth int, outer frame) *question {
	q := &question{fill: "null", frame: frame{from: modelStart, to: modelEnd, bySite: d.IntN(3) == 0, byTurbine: d.IntN(2) == 0}}
	ranged, apart := outer.to < modelEnd, q.byTurbine || outer.byTurbine || depth == 0
	if ranged == (d.IntN(5) == 0) {
		q.from, q.to, ranged = modelHour+d.Int64N(150)*10, modelHour+1800+d.Int64N(200)*10, true
	}
	if d.IntN(5) > 0 {
		for range 1 + d.IntN(2) {
			q.functions = append(q.functions, d.oneOf("count", "sum", "mean", "min", "max", "first", "last", "median", "spread"))
		}
		if ranged && d.IntN(3) > 0 {
			q.step = []int64{60, 300, 420}[d.IntN(3)]
		}
		q.differences = q.step+outer.step > 0 && d.IntN(5) == 0
		q.fill = d.oneOf("null", "none", "0", "previous", "linear")
		if apart && !q.differences && d.IntN(4) == 0 {
			q.functions[0], q.fill = "integral", d.oneOf("null", "none")
		}
	}
	if d.IntN(4) == 0 {
		q.above = 1 + d.Float64()*50
	}
	if (apart || q.functions != nil) && d.IntN(5) == 0 {
		q.limit = 1 + d.IntN(6)
	}
	if depth > 0 {
		q.inner = d.question(depth-1, frame{to: min(q.to, outer.to), step: cmp.Or(q.step, outer.step), byTurbine: q.byTurbine || outer.byTurbine})
		q.functions = q.functions[:min(len(q.functions), q.inner.width())]
	}
	counts := q.anyLevel(func(l *question) bool { return slices.Contains(l.functions, "count") })
	if counts && (q.fill == "linear" || slices.Contains(q.functions, "integral")) { // These treat integers in another way.
		return d.question(depth, outer)
	}
	// The differences along a straight line are equal but for their rounding, which would decide the time of an extreme.
	if len(q.functions) == 1 && q.step+outer.step == 0 && q.anyLevel(func(l *question) bool { return l.differences }) &&
		q.anyLevel(func(l *question) bool { return l.fill == "linear" }) {
		return d.question(depth, outer)
	}
	return q
}

// width returns how many of its columns can have a value.
func (q *question) width() int {
	if q.functions == nil && q.inner != nil {
		return q.inner.width()
	}
	return len(q.columns())
}

func (q *question) anyLevel(holds func(*question) bool) bool {
	return q != nil && (holds(q) || q.inner.anyLevel(holds))
}

func (q *question) columns() []string {
	if q.functions == nil {
		return modelColumns
	}
	return modelColumns[:len(q.functions)]
}

func (q *question) text(source, order string) string {
	columns := slices.Clone(q.columns())
	for i, function := range q.functions {
		call := function + "(" + columns[i] + ")"
		if q.differences {
			call = "difference(" + call + ")"
		}
		columns[i] = call + " AS " + columns[i]
	}
	if q.inner != nil {
		source = "(" + q.inner.text(source, "") + ")"
	}
	return "SELECT " + strings.Join(columns, ", ") + " FROM " + source +
		clause(" WHERE ", " AND ", partIf(q.to < modelEnd, "time >= %ds AND time < %ds", q.from, q.to), partIf(q.above > 0, "a > %v", q.above)) +
		clause(" GROUP BY ", ", ", partIf(q.step > 0, "time(%ds)", q.step), partIf(q.bySite, "site"), partIf(q.byTurbine, "turbine")) +
		" fill(" + q.fill + ")" + order + partIf(q.limit > 0, " LIMIT %d", q.limit)
}

func partIf(wanted bool, format string, values ...any) string {
	if !wanted {
		return ""
	}
	return fmt.Sprintf(format, values...)
}

func clause(opening, between string, parts ...string) string {
	parts = slices.DeleteFunc(parts, func(part string) bool { return part == "" })
	return partIf(len(parts) > 0, "%s%s", opening, strings.Join(parts, between))
}

// result puts the model's rows into the form of an answer.
func (q *question) result(table string, meaning [][]fact) (result client.InfluxResult) {
	for _, rows := range meaning {
		series := client.InfluxSeries{Name: table, Columns: append([]string{"time"}, q.columns()...), Tags: map[string]string{}}
		if q.bySite {
			series.Tags["site"] = rows[0].site
		}
		if q.byTurbine {
			series.Tags["turbine"] = rows[0].turbine
		}
		for _, row := range rows {
			values := make([]any, len(series.Columns))
			values[0] = json.Number(fmt.Sprint(row.at * 1000))
			for i, name := range q.columns() {
				if value, present := row.values[name]; present {
					values[i+1] = json.Number(strconv.FormatFloat(value, 'e', -1, 64))
				}
			}
			series.Values = append(series.Values, values)
		}
		result.Series = append(result.Series, series)
	}
	return result
}

func TestAnswersMeanWhatTheManualSays(t *testing.T) {
	t.Parallel()
	c := startQuickCluster(t)
	inParts := c.addReader(12)
	for seed := range need.Seeds(modelSeeds) {
		d, name := newDraws(seed), fmt.Sprint("wind", seed)
		table, lines := d.facts(), []string{}
		for _, p := range table {
			lines = append(lines, p.line(name))
		}
		c.write(lines...)
		const questions = 1000
		answered := 0
		for i := range questions {
			order := d.maybe(4, " ORDER BY time DESC")
			around := frame{from: modelStart, to: modelEnd, descending: order != ""}
			q := d.question(d.IntN(3), around)
			statement, want := q.text(name, order), q.result(name, q.meaning(table, around))
			if wrong := difference(c.ask(statement), want); wrong != "" {
				t.Errorf("%s\n%s", statement, wrong)
			}
			if wrong := inParts.differenceAs(everyMedia[i%len(everyMedia)], statement, want); wrong != "" {
				t.Errorf("%s\n%s", statement, wrong)
			}
			answered += min(1, len(want.Series))
		}
		if answered < questions*2/3 {
			t.Errorf("only %d of %d questions have rows", answered, questions)
		}
	}
}

func TestTheModelOfTheManualCatchesPlantedBugs(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for name, plant := range map[string][3]string{
		"a subquery reads outside of the range": {"plan.go", "overlap(p.bounds, ", "overlap(model.AllTime(), "},
		"a gap's area goes to one step":         {"integral.go", "a.nextEdge(at, to.Time), last", "to.Time, last"},
		"a part does not fill a silent series":  {"parts.go", "s.presence.addSilent(p)", ""},
		"a part forgets the line so far":        {"integral.go", "e.carried.area = a.areaState", "e.carried.area.last = a.last"},
		"a part forgets the rows so far":        {"evaluate.go", "e.passed = e.carried.passed", "e.passed = 0"},
		"the previous step is the later one":    {"fill.go", "earlier, later = later, earlier", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := patch.New(t)
			p.Replace(plant[0], plant[1], plant[2])
			p.Replace("meaning_test.go", "modelSeeds = 12", "modelSeeds = 1")
			if output := p.Test("-run=TestAnswersMeanWhatTheManualSays"); !strings.Contains(output, ", want ") {
				t.Errorf("it went unnoticed:\n%.2000s", output)
			}
		})
	}
}
