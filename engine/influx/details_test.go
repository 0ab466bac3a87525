package influx_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func (c cluster) setDetails(table, into string, window time.Duration, details, forget *api.Details) error {
	_, err := c.Maintenance.SetRollup(c.t.Context(), connect.NewRequest(&api.SetRollupRequest{
		Id: model.NewID().String(), Table: table, Into: into, Window: durationpb.New(window), Details: details, Forget: forget,
	}))
	return err
}

const detailedHours = 48

// detailedStart is a day before the clocks change in Berlin.
var detailedStart = time.Date(2025, 3, 29, 0, 0, 0, 0, time.UTC)

func detailedHour(hour int) time.Time { return detailedStart.Add(time.Duration(hour) * time.Hour) }

// detailedLines returns readings with no table, at uneven times and with gaps. Some begin a window, and some fields have several kinds.
func detailedLines(r *rand.Rand, count int) (lines []string) {
	for range count {
		turbine, second := r.IntN(3), r.IntN(detailedHours*3600)
		if r.IntN(10) == 0 {
			second -= second % 3600
		}
		if second/3600%(7+turbine) > 3+turbine {
			continue
		}
		state := []string{`"run"`, `"run"`, `"stop"`, `""`, "3i", "3.0", "true"}[r.IntN(7)]
		mixed := []string{"1.5", "-4i", `"n/a"`, "7i"}[r.IntN(4)]
		lines = append(lines, fmt.Sprintf(",turbine=t%d kw=%g,big=%.2f,rpm=%di,mixed=%s,state=%s %d",
			turbine, r.NormFloat64()*500+200, 1e14+float64(r.IntN(9))/4, r.IntN(900)-100, mixed, state, detailedStart.UnixMilli()+int64(second)*1000))
	}
	return lines
}

// detailedStatement returns one of a table whose range and step cut no hour. It has %s for the table.
func detailedStatement(r *rand.Rand) string {
	pick := func(choices ...string) string { return choices[r.IntN(len(choices))] }
	number := pick("kw", "kw", "big", "rpm", "mixed")
	call := pick("stddev("+number+")", "integral("+number+")", "integral("+number+", 1h), mean(kw)",
		fmt.Sprintf("duration_in(state, %s, 1m)", pick("'run'", "'stop'", "''", "3", "true", "'never'")),
		fmt.Sprintf("percentile(%s, %s), count(kw)", number, pick("0.1", "5", "50", "95", "100")))
	from := r.IntN(detailedHours)
	statement := fmt.Sprintf("SELECT %s FROM %%s WHERE time >= %d AND time < %d", call, detailedHour(from).UnixNano(), detailedHour(from+1+r.IntN(detailedHours)).UnixNano())
	tags := "turbine"
	if r.IntN(3) == 0 {
		statement += pick(" AND turbine = 't1'", " AND turbine = 't2'")
		tags = "none"
	} else if !strings.HasPrefix(call, "integral") {
		tags = pick("none", "turbine")
	}
	return statement + " GROUP BY " + tags + pick("", ", time(1h)", ", time(3h) fill(none)", ", time(1d)", ", time(1mo)") + pick("", "", " ORDER BY time DESC") + pick("", " tz('Europe/Berlin')")
}

// acceptEstimates gives the first column of a result the wanted values, where it is within 1% of them.
func acceptEstimates(got, want client.InfluxResult) {
	for i := range min(len(got.Series), len(want.Series)) {
		rows, wanted := got.Series[i].Values, want.Series[i].Values
		for j := range min(len(rows), len(wanted)) {
			estimate, isNumber := rows[j][1].(json.Number)
			exact, _ := wanted[j][1].(json.Number)
			a, _ := estimate.Float64()
			if b, _ := exact.Float64(); isNumber && math.Abs(a-b) <= math.Abs(b)/100 {
				rows[j][1] = wanted[j][1]
			}
		}
	}
}

// The table "kept" has the same points and no rollup. Its answers are tested against InfluxDB, and against the model of the manual.
func TestAnswersStayTheSameOnceTheirPointsHaveExpired(t *testing.T) {
	t.Parallel()
	c, r := startCluster(t), rand.New(rand.NewPCG(1, 1))
	write := func(lines []string) {
		for batch := range slices.Chunk(lines, 700) {
			c.write("kept"+strings.Join(batch, "\nkept"), "aged"+strings.Join(batch, "\naged"))
		}
	}
	compare := func(stage string, estimates bool) {
		for range 120 {
			statement := detailedStatement(r)
			got, want := c.ask(fmt.Sprintf(statement, "aged")), c.ask(fmt.Sprintf(statement, "kept"))
			for i := range got.Series {
				got.Series[i].Name = "kept"
			}
			if estimates && strings.Contains(fmt.Sprint(got.Messages), "within 1%") {
				acceptEstimates(got, want)
			}
			if wrong := difference(got, want); wrong != "" || want.Error != "" {
				t.Fatalf("%s: %s\n%s%s", stage, statement, wrong, want.Error)
			}
		}
	}
	numbers := []string{"kw", "big", "rpm", "mixed"}
	write(detailedLines(r, 3000))
	check(t, c.setDetails("aged", "aged_10m", 10*time.Minute, &api.Details{Integral: numbers}, nil))
	c.rollUp("aged_10m", "aged_1h", time.Hour)
	c.awaitWhole("aged_1h", detailedHour(detailedHours))
	check(t, c.setDetails("aged", "aged_10m", 10*time.Minute, &api.Details{States: []string{"state"}, Percentiles: numbers}, nil))
	c.rollUp("aged", "aged_10m", 10*time.Minute)
	c.awaitWhole("aged_1h", detailedHour(detailedHours))
	write(detailedLines(r, 60))
	for _, table := range []string{"kept", "aged"} {
		c.delete(table, map[string]string{"turbine": "t1"}, model.Span{Min: detailedHour(8).UnixNano() + 77e9, Max: detailedHour(10).UnixNano() + 5e9})
	}
	compare("with all points", false)
	c.awaitWhole("aged_1h", detailedHour(detailedHours))
	c.expire("aged", detailedHour(30).Add(time.Minute), detailedHour(30))
	compare("with the first 30 hours in rollups", true)
	c.expire("aged_10m", detailedHour(12).Add(time.Minute), detailedHour(12))
	compare("with the first 12 hours only in the second rollup", true)
	compareCutRanges(c, r)
}

// compareCutRanges asks for ranges that begin and end at any second. Only the steps at their ends may be left out.
func compareCutRanges(c cluster, r *rand.Rand) {
	const step = 2 * 3600_000
	for range 100 {
		from := detailedStart.UnixMilli() + r.Int64N(30*3600)*1000
		until := from + 3*step + r.Int64N(10*3600)*1000
		call := []string{"integral(kw)", "duration_in(state, 'run')", "stddev(kw)"}[r.IntN(3)]
		statement := fmt.Sprintf("SELECT %s FROM %%s WHERE turbine = 't%d' AND time >= %dms AND time < %dms GROUP BY time(2h) fill(none)%s",
			call, r.IntN(3), from, until, []string{"", " ORDER BY time DESC"}[r.IntN(2)])
		got, want := c.ask(fmt.Sprintf(statement, "aged")), c.ask(fmt.Sprintf(statement, "kept"))
		if len(got.Series) == 0 || len(want.Series) == 0 {
			c.t.Fatalf("%s\n got %s\nwant %s", statement, spell(got), spell(want))
		}
		got.Series[0].Name = "kept"
		want.Series[0].Values = slices.DeleteFunc(want.Series[0].Values, func(row []any) bool {
			at, _ := row[0].(json.Number).Int64()
			isGiven := slices.ContainsFunc(got.Series[0].Values, func(given []any) bool { return given[0] == row[0] })
			return !isGiven && len(got.Messages) > 0 && (at < from || at+step > until)
		})
		if wrong := difference(got, want); wrong != "" {
			c.t.Fatalf("%s\n%s", statement, wrong)
		}
	}
}

func TestDetailsAtTheirEdges(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	at := func(minute int) int64 { return detailedStart.Add(time.Duration(minute) * time.Minute).UnixMilli() }
	during := func(from, until int) string {
		return fmt.Sprintf(" time >= %dms AND time < %dms ", at(from), at(until))
	}
	for minute, state := range map[int]string{0: "run", 20: "run", 45: "stop", 60: "run", 190: "stop", 200: "stop"} {
		c.write(fmt.Sprintf(`m,k=a kw=60,other=1,state="%s" %d`, state, at(minute)), fmt.Sprintf(`m,k=b kw=30,state="run" %d`, at(minute+1)))
	}
	for code := range 34 {
		c.write(fmt.Sprintf("m,k=c code=%di %d", code, at(code)))
	}
	check(t, c.setDetails("m", "m_1h", time.Hour, &api.Details{Integral: []string{"kw"}, States: []string{"state", "code"}, Percentiles: []string{"kw"}}, nil))
	check(t, c.setDetails("m_1h", "m_2h", 2*time.Hour, &api.Details{Integral: []string{"kw"}}, nil))
	if err := c.setDetails("m_1h", "m_2h", 2*time.Hour, &api.Details{Integral: []string{"other"}}, nil); !strings.Contains(fmt.Sprint(err), `fills "m_1h" from raw points`) {
		t.Errorf("a rollup of windows was asked for more than those have: %v", err)
	}
	answers := map[string]string{
		"SELECT duration_in(state, 'run', 1m) FROM m WHERE k = 'a' AND" + during(0, 240) + "GROUP BY time(1h)": fmt.Sprintf("m [%d 45] [%d 60] [%d 60] [%d 10]", at(0), at(60), at(120), at(180)),
		"SELECT duration_in(state, 'run', 1m) FROM m WHERE" + during(0, 240):                                   fmt.Sprintf("m [%d 375]", at(0)),
		"SELECT duration_in(state, 'stop', 1m) FROM m WHERE k = 'a' AND time <= " + fmt.Sprint(at(60), "ms"):   "m [0 15]",
		"SELECT sum(e) FROM (SELECT integral(kw, 1m) AS e FROM m GROUP BY *) WHERE" + during(0, 240):           fmt.Sprintf("m [%d 18000]", at(0)),
	}
	c.awaitWhole("m_2h", detailedHour(4))
	for statement, want := range answers {
		c.answers(statement, want)
	}
	c.answers("SELECT duration_in(code, 5, 1m) FROM m", "m [0 1]")
	c.answers("SELECT integral(kw, 1m) FROM m WHERE"+during(0, 60), "m [0 2070]")
	c.refuses("SELECT duration_in(*, 'run') FROM m", "the name of a field")
	c.refuses(`SELECT duration_in(state, "run") FROM m`, "a string has single quotes")

	c.expire("m", detailedHour(5), detailedHour(4))
	for statement, want := range answers {
		c.answers(statement, want)
	}
	c.warns("SELECT integral(kw, 1m) FROM m WHERE k = 'a' AND"+during(30, 240)+"GROUP BY time(1h)", fmt.Sprintf("m [%d 3600] [%d 3600] [%d 1200]", at(60), at(120), at(180)), "left out")
	c.warns("SELECT percentile(kw, 100) FROM m WHERE"+during(0, 240), fmt.Sprintf("m [%d 60]", at(0)), "within 1%")
	c.refuses("SELECT integral(kw) FROM m", "use GROUP BY *")
	c.refuses("SELECT integral(other) FROM m", "--integral")
	c.refuses("SELECT percentile(other, 50) FROM m", "--percentiles")
	c.refuses("SELECT duration_in(code, 5) FROM m", "over 32 values")
	c.refuses("SELECT percentile(kw, 50), k FROM m", "have expired")
	c.refuses("SELECT integral(kw) FROM m WHERE kw > 1 GROUP BY *", "have expired")

	check(t, c.setDetails("m", "m_1h", time.Hour, &api.Details{Integral: []string{"other"}}, &api.Details{Integral: []string{"kw"}}))
	c.refuses("SELECT integral(other) FROM m", "--integral")
	for statement, want := range answers {
		c.answers(statement, want)
	}
}

func TestAnUndoBringsBackTheDetailsThatWereForgotten(t *testing.T) {
	t.Parallel()
	c, integral := startClusterThatUndoes(t), &api.Details{Integral: []string{"v"}}
	c.write("m v=1 0", "m v=1 20000")
	check(t, c.setDetails("m", "m_1h", time.Hour, integral, nil))
	c.rollUp("m_1h", "m_6h", 6*time.Hour)
	forgot, err := c.Maintenance.SetRollup(t.Context(), connect.NewRequest(&api.SetRollupRequest{
		Id: model.NewID().String(), Table: "m", Into: "m_1h", Window: durationpb.New(time.Hour), Forget: integral,
	}))
	check(t, err)
	c.write("m v=3 10000")
	c.awaitWhole("m_6h", hour(6))

	_, err = c.Maintenance.Undo(t.Context(), connect.NewRequest(&api.UndoRequest{Id: model.NewID().String(), Indexes: []uint64{forgot.Msg.Index}}))
	check(t, err)
	c.expire("m", hour(50), hour(6))
	c.expire("m_1h", hour(50), hour(6))
	c.answers("SELECT integral(v) FROM m", "m [0 40]")
}

// A node's budget follows the heap of the whole process, so this does not run in parallel.
func TestASmallNodeExportsALongIntegralOfOneSeriesWhosePointsHaveExpired(t *testing.T) {
	need.Long(t)
	const steps = 200_000
	c := startClusterWith(t, keelson.Config{Role: model.Reader, Memory: 256 << 20})
	var lines []string
	for step := range steps + 1 {
		lines = append(lines, fmt.Sprintf("m kw=2 %d", detailedStart.UnixMilli()+int64(step)*1000))
	}
	c.write(lines...)
	end := detailedStart.Add(steps * time.Second)
	check(t, c.setDetails("m", "m_1s", time.Second, &api.Details{Integral: []string{"kw"}}, nil))
	c.awaitWhole("m_1s", end.Add(time.Second))
	c.expire("m", end.Add(time.Hour), end)
	for _, asked := range []int{10, steps} { // The line ends where the last step begins, so that has no row, in one piece as in parts.
		until := detailedStart.Add(time.Duration(asked) * time.Second)
		r := c.askAs(api.Parquet, fmt.Sprintf("SELECT integral(kw) FROM m WHERE time >= %dms AND time < %dms GROUP BY time(1s)", detailedStart.UnixMilli(), until.UnixMilli()))
		if _, rows, err := readTable(api.Parquet, r.body); err != nil || len(rows) != asked-1 {
			t.Errorf("for %d steps it got %d with %d rows: %.200q", asked, r.status, len(rows), r.body)
		}
	}
}

func TestTheDurationOfOneCountsTrue(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m on=true 0", "m on=1i 1000", "m on=false 3000", "m on=0 7000", "m on=2 15000")
	agrees := func() {
		c.answers(`SELECT duration_in("on", 1), duration_in("on", true), duration_in("on", 0), duration_in("on", false) FROM m`, "m [0 3 3 12 12]")
	}
	agrees()
	check(t, c.setDetails("m", "m_1h", time.Hour, &api.Details{States: []string{"on"}}, nil))
	c.awaitWhole("m_1h", hour(1))
	c.expire("m", hour(100), hour(1))
	agrees()
}
