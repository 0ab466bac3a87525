package influx_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// influxdConfig listens only on loopback and reports to nobody. Debian's build and InfluxData's spell that differently.
const influxdConfig = `reporting-disabled = true
reporting-enabled = false
bind-address = "127.0.0.1:%[2]d"
[meta]
dir = "%[1]s/meta"
[data]
dir = "%[1]s/data"
wal-dir = "%[1]s/wal"
[monitor]
store-enabled = false
[http]
bind-address = "127.0.0.1:%[3]d"
`

func startInfluxDB(t *testing.T, env ...string) server {
	program, dir := need.Program(t, "influxd"), t.TempDir()
	ports, release, err := local.ReservePorts(2)
	check(t, err)
	t.Cleanup(release)
	config := filepath.Join(dir, "influxdb.conf")
	check(t, os.WriteFile(config, fmt.Appendf(nil, influxdConfig, dir, ports[0], ports[1]), 0o600))
	cmd := exec.CommandContext(t.Context(), program, "run", "-config", config)
	cmd.Env = append([]string{"HOME=" + dir}, env...) // Inherited variables would override the file.
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	address := fmt.Sprint("127.0.0.1:", ports[1])
	eventually(t, func(ctx context.Context) error {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			conn.Close()
		}
		return err
	})
	s := server{t, "http://" + address}
	s.answers("CREATE DATABASE grid", "")
	return s
}

// difference describes the first place at which two results differ. Only a float may be off, by its rounding.
func difference(got, want client.InfluxResult) string {
	if (got.Error == "") != (want.Error == "") || len(got.Series) != len(want.Series) {
		return fmt.Sprintf("got %d series: %.300s\nwant %d: %.300s", len(got.Series), spell(got), len(want.Series), spell(want))
	}
	for i, w := range want.Series {
		g := got.Series[i]
		if g.Name != w.Name || !maps.Equal(g.Tags, w.Tags) || !slices.Equal(g.Columns, w.Columns) {
			return fmt.Sprint("got series ", g.Name, g.Tags, g.Columns, ", want ", w.Name, w.Tags, w.Columns)
		}
		for row := range min(len(g.Values), len(w.Values)) {
			if !slices.EqualFunc(g.Values[row], w.Values[row], sameValue) {
				return fmt.Sprint("row ", row, " of ", w.Name, w.Tags, " is ", g.Values[row], ", want ", w.Values[row])
			}
		}
		if len(g.Values) != len(w.Values) {
			return fmt.Sprint(w.Name, w.Tags, " has ", len(g.Values), " rows, want ", len(w.Values))
		}
	}
	return ""
}

func sameValue(got, want any) bool {
	g, _ := got.(json.Number)
	w, _ := want.(json.Number)
	if g == "" || w == "" || !strings.ContainsAny(string(g+w), ".e") && len(w) < 17 {
		return got == want
	}
	a, _ := g.Float64()
	b, _ := w.Float64()
	return math.Abs(a-b) <= 1e-9*max(1, math.Abs(b))
}

func TestDifferenceSeesEachKindOfWrongAnswer(t *testing.T) {
	const right = `{"series":[{"name":"m","tags":{"a":"b"},"columns":["time","v"],"values":[[1700000000000,1.5],[1700000060000,null]]}]}`
	parse := func(text string) (result client.InfluxResult) {
		decoder := json.NewDecoder(strings.NewReader(text))
		decoder.UseNumber()
		check(t, decoder.Decode(&result))
		return result
	}
	for from, to := range map[string]string{
		"1.5": "1.500001", "null": "0", "60000": "60001", `"b"`: `"c"`, `"v"`: `"w"`, ",[1700000060000,null]": "", `{"series"`: `{"error":"no","series"`,
	} {
		if difference(parse(strings.Replace(right, from, to, 1)), parse(right)) == "" {
			t.Errorf("%s in place of %s went unnoticed", to, from)
		}
	}
}

// playHistory gives both the same points and deletes. Some points are late, repeated or corrected, and the last
// come while a rollup is paused, so that it has stale windows among its whole ones.
func playHistory(d draws, c cluster, influxDB server) {
	write := func(table string, readings []reading) {
		for batch := range slices.Chunk(linesOf(table, readings), 500+d.IntN(3000)) {
			c.write(batch...)
			influxDB.write(batch...)
		}
	}
	erase := func(turbine int, span model.Span) {
		c.delete("turbines", map[string]string{"turbine": fmt.Sprint("t", turbine)}, span)
		influxDB.answers(fmt.Sprintf("DELETE FROM turbines WHERE turbine = 't%d' AND time >= %d AND time <= %d", turbine, span.Min, span.Max), "")
	}
	someHours := func() model.Span {
		from := d.instant()
		return model.Span{Min: from.UnixNano(), Max: from.Add(200 * time.Minute).UnixNano()}
	}
	var first, late []reading
	lateFrom := d.instant()
	for _, r := range d.readings() {
		switch mayBeLate := r.at.After(lateFrom) && r.at.Sub(lateFrom) < 5*time.Hour; {
		case d.end().Sub(r.at) < 2*time.Hour || mayBeLate && d.IntN(200) == 0:
			late = append(late, r)
		case mayBeLate && d.IntN(200) == 0:
			first, late = append(first, r, r), append(late, reading{r.turbine, r.at, r.power / 2, ""})
		default:
			first = append(first, r)
		}
	}
	write("masts", slices.DeleteFunc(d.readings(), func(r reading) bool { return r.turbine < 5 }))
	write("turbines", first)
	c.rollUp("turbines", "turbines_fine", []time.Duration{time.Minute, 5 * time.Minute, 30 * time.Minute}[d.IntN(3)])
	c.rollUp("turbines_fine", "turbines_1h", time.Hour)
	c.awaitWhole("turbines_1h", d.end())
	erase(d.IntN(turbineCount), someHours())
	c.awaitWhole("turbines_1h", d.end())
	c.pauseRollup(d.oneOf("turbines", "turbines_fine"))
	write("turbines", late)
	erase(d.IntN(turbineCount), someHours())
	erase(2+d.IntN(3), model.Span{Min: 0, Max: d.end().Add(time.Hour).UnixNano() - 1})
}

var (
	berlinSteps = regexp.MustCompile(`GROUP BY time\(2h\).* tz\('Europe/Berlin'\)`)
	epochStart  = regexp.MustCompile(`time >= (\d+m?s)(?: - (\d+m))? AND`)
)

// longStep is the start of the step of 2 hours that lasts 3 in Berlin's autumn. InfluxDB finds a step from a point in it,
// and starts this one an hour later for a point of its last two hours. That may be a range's start, or a series' first point in the step.
var longStep = time.Date(2025, 10, 26, 0, 0, 0, 0, time.UTC)

// beginsWhereStepsOverlap reports whether a range begins in those two hours.
func beginsWhereStepsOverlap(statement string) bool {
	match := epochStart.FindStringSubmatch(statement)
	if match == nil {
		return false
	}
	start, _ := time.ParseDuration(match[1])
	less, _ := time.ParseDuration(cmp.Or(match[2], "0"))
	since := time.Unix(0, 0).Add(start - less).Sub(longStep)
	return since >= time.Hour && since < 3*time.Hour
}

// correctLongStep gives the long step its true start in InfluxDB's result. The next row's derivative is then over 3 hours, and not 2.
func correctLongStep(statement string, result client.InfluxResult) {
	at := func(since time.Duration) json.Number { return json.Number(fmt.Sprint(longStep.Add(since).UnixMilli())) }
	for _, series := range result.Series {
		for _, row := range series.Values {
			if row[0] == at(time.Hour) {
				row[0] = at(0)
			}
			if row[0] == at(3*time.Hour) && strings.HasPrefix(statement, "SELECT derivative(") {
				rate, _ := row[1].(json.Number).Float64()
				row[1] = json.Number(fmt.Sprint(rate * 2 / 3))
			}
		}
	}
}

// hasLateStep reports whether InfluxDB has begun the long step late. It may then have split that step's points between two rows.
func hasLateStep(result client.InfluxResult) bool {
	late := json.Number(fmt.Sprint(longStep.Add(time.Hour).UnixMilli()))
	return slices.ContainsFunc(result.Series, func(series client.InfluxSeries) bool {
		return slices.ContainsFunc(series.Values, func(row []any) bool { return row[0] == late })
	})
}

// askAroundLongStep returns a statement that InfluxDB can judge, and its answer. If the steps overlap within the range, no
// correction brings the right rows back, so the statement moves to a zone that keeps Berlin's summer time all year.
func askAroundLongStep(influxDB server, statement string) (string, client.InfluxResult) {
	result := askAroundFaults(influxDB, statement)
	switch {
	case !berlinSteps.MatchString(statement):
	case beginsWhereStepsOverlap(statement):
		correctLongStep(statement, result)
	case hasLateStep(result):
		statement = strings.Replace(statement, "Europe/Berlin", "Africa/Johannesburg", 1)
		result = askAroundFaults(influxDB, statement)
	}
	return statement, result
}

// productOfEnergies may pass 64 bits, where InfluxDB's integers wrap around.
var productOfEnergies = regexp.MustCompile(`\(energy\) \* (\w+\(energy\))`)

var pageOfSparseSteps = regexp.MustCompile(`fill\((?:none|previous)\).*?( LIMIT (\d+)(?: OFFSET (\d+))?)`)

// askAroundFaults gets from InfluxDB what its manual says. It would page each column by itself, and in falling order
// fill a step from the next. So it is asked for all rows in rising order, and those are turned and paged here.
func askAroundFaults(influxDB server, statement string) client.InfluxResult {
	statement = productOfEnergies.ReplaceAllString(statement, "(energy) * 1.0 * $1")
	page := pageOfSparseSteps.FindStringSubmatch(statement)
	if page != nil {
		statement = strings.Replace(statement, page[1], "", 1)
	}
	rising := strings.Replace(statement, "fill(previous) ORDER BY time DESC", "fill(previous)", 1)
	result := influxDB.ask(rising)
	if rising != statement {
		slices.Reverse(result.Series)
		for _, series := range result.Series {
			slices.Reverse(series.Values)
		}
	}
	if page == nil {
		return result
	}
	limit, _ := strconv.Atoi(page[2])
	offset, _ := strconv.Atoi(page[3])
	for i, series := range result.Series {
		result.Series[i].Values = series.Values[min(offset, len(series.Values)):min(offset+limit, len(series.Values))]
	}
	result.Series = slices.DeleteFunc(result.Series, func(series client.InfluxSeries) bool { return len(series.Values) == 0 })
	return result
}

// The random statements have none of these.
func TestTheRarerFunctionsAndSubqueriesAgreeWithInfluxDB(t *testing.T) {
	t.Parallel()
	influxDB, c, d := startInfluxDB(t), startCluster(t), newDraws(0)
	lines := linesOf("turbines", d.readings()[:600])
	c.write(lines...)
	influxDB.write(lines...)
	where := fmt.Sprintf(" WHERE time >= %[1]ds AND time < %[1]ds + 2h", d.start.Unix())
	statements := []string{
		"SELECT holt_winters_with_fit(max(wind), 4, 3) FROM turbines" + where + " GROUP BY time(10m)",
		"SELECT top(power, 2), state FROM turbines" + where + " GROUP BY time(30m), site",
		"SELECT bottom(power, turbine, 2) FROM turbines" + where + " GROUP BY time(30m)",
		"SELECT top(energy, 3), wind FROM turbines WHERE wind > 5", "SELECT bottom(power, 2) FROM turbines" + where + " GROUP BY time(1h), turbine",
		"SELECT max(heat), power FROM turbines GROUP BY site", "SELECT min(power), wind FROM turbines" + where + " AND wind > 5 GROUP BY time(45m)",
		"SELECT percentile(power, 35), turbine FROM turbines", "SELECT mode(online) FROM turbines GROUP BY site",
		"SELECT sample(power, 1000), site FROM turbines", "SELECT DISTINCT state FROM turbines GROUP BY turbine",
		"SELECT distinct(energy) FROM turbines" + where + " GROUP BY time(1h), turbine",
		"SELECT time AS at, power FROM turbines LIMIT 2", "SELECT heat, power FROM turbines GROUP BY turbine fill(previous)",
		"SELECT count(distinct(turbine)) FROM (SELECT power, turbine FROM turbines)",
		"SELECT heat FROM (SELECT heat, power FROM turbines)", "SELECT * FROM (SELECT * FROM turbines) WHERE wind > 10 AND site = 's1'",
		"SELECT mean(*) FROM (SELECT * FROM turbines) GROUP BY *",
		"SELECT max(x), turbine FROM (SELECT mean(power) AS x FROM turbines GROUP BY turbine)",
		"SELECT turbine, last FROM (SELECT last(power) FROM turbines GROUP BY turbine) GROUP BY *",
		"SELECT derivative(sum(x), 1h) FROM (SELECT max(energy) AS x FROM turbines GROUP BY turbine)" + where + " GROUP BY time(20m)",
	}
	for _, call := range []string{
		"exponential_moving_average(%s, 3)", "exponential_moving_average(%s, 3, 1, 'simple')", "double_exponential_moving_average(%s, 3)",
		"triple_exponential_moving_average(%s, 2)", "triple_exponential_derivative(%s, 2)", "relative_strength_index(%s, 4, -1, 'simple')",
		"kaufmans_efficiency_ratio(%s, 3)", "kaufmans_adaptive_moving_average(%s, 3)", "chande_momentum_oscillator(%s, 3)",
		"chande_momentum_oscillator(%s, 3, 2, 'exponential')", "derivative(%s)", "difference(%s)", "elapsed(%s)", "cumulative_sum(%s)",
	} {
		statements = append(statements,
			"SELECT "+fmt.Sprintf(call, "energy")+" FROM turbines GROUP BY turbine ORDER BY time DESC",
			"SELECT "+fmt.Sprintf(call, "max(power)")+" FROM turbines"+where+" GROUP BY time(5m), site")
	}
	for _, statement := range statements {
		want := influxDB.ask(statement)
		if wrong := difference(c.ask(statement), want); wrong != "" || want.Series == nil {
			t.Errorf("%s\n%s", statement, wrong)
		}
	}
}

func TestRandomQueriesAgreeWithInfluxDB(t *testing.T) {
	for seed := range need.Seeds(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			influxDB, c, d := startInfluxDB(t), startClusterInMemory(t), newDraws(seed)
			playHistory(d, c, influxDB)
			inParts := c.addReader(2000)
			const queries = 400
			answered := 0
			for i := range queries {
				statement, want := askAroundLongStep(influxDB, d.statement())
				// After the first, the reader holds the whole history.
				got := c.askWith(statement, api.LinearizableHeader, fmt.Sprint(i%10 == 0))
				if strings.Contains(statement, "integral") { // InfluxDB gives its series in another order each time.
					slices.SortFunc(want.Series, func(a, b client.InfluxSeries) int { return cmp.Compare(fmt.Sprint(a.Tags), fmt.Sprint(b.Tags)) })
				}
				if wrong := difference(got, want); wrong != "" {
					t.Errorf("%s\n%s", statement, wrong)
				}
				if wrong := inParts.differenceAs(everyMedia[i%len(everyMedia)], statement, want); wrong != "" {
					t.Errorf("%s\n%s", statement, wrong)
				}
				answered += min(1, len(want.Series))
			}
			if answered < queries*2/3 {
				t.Errorf("only %d of %d queries have rows", answered, queries)
			}
		})
	}
}
