package influx_test

import (
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"runtime/metrics"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

const (
	cappedMemory = 512 << 20
	// hangsAfter is far beyond what any statement here takes on a busy machine.
	hangsAfter = time.Minute
)

// capped is a cluster with a small reader, in a process whose memory is watched. So its test may not be parallel.
type capped struct {
	cluster
	asked *atomic.Pointer[asked]
}

type asked struct {
	statement string
	at        time.Time
}

// startCapped ends the process, as a container would, if a statement takes too much memory or never ends.
func startCapped(t *testing.T) capped {
	c := capped{startClusterWith(t, keelson.Config{Role: model.Reader, Memory: cappedMemory}), new(atomic.Pointer[asked])}
	runtime.GC()
	go func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			metrics.Read(live)
			if a := c.asked.Load(); a != nil && (live[0].Value.Uint64() > cappedMemory || time.Since(a.at) > hangsAfter) {
				panic(fmt.Sprintf("%.300s\nholds %d MiB after %v", a.statement, live[0].Value.Uint64()>>20, time.Since(a.at)))
			}
		}
	}()
	return c
}

func (c capped) within(statement, parameters string) reply {
	c.asked.Store(&asked{statement, time.Now()})
	defer c.asked.Store(nil)
	return c.send(http.MethodPost, "/query", url.Values{"q": {statement}, "params": {parameters}}.Encode())
}

func repeated(part, between string, count int) string {
	return part + strings.Repeat(between+part, count-1)
}

func nested(form, innermost string, depth int) string {
	for range depth {
		innermost = fmt.Sprintf(form, innermost)
	}
	return innermost
}

func TestACostlyStatementIsAnsweredOrRefusedWithinTheNodesMemory(t *testing.T) {
	need.Long(t)
	c := startCapped(t)
	wide := "wide f=1"
	for i := range 500 {
		wide += fmt.Sprint(",f", i, "=1")
	}
	c.write("m,k=a v=1 0", "m,k=a v=2 3600000", `text s="`+strings.Repeat("x", 60_000)+`" 0`, wide+" 0")
	c.answers("SELECT count(v) FROM m", "m [0 2]")
	const where, hourly = "SELECT v FROM m WHERE ", "(SELECT mean(v) AS v FROM m GROUP BY time(1h))"
	for _, costly := range []struct{ statement, parameters, want string }{
		{where + repeated(`k =~ /^\pL{990}$/`, " OR ", 300), "", "regular expressions"},
		{where + "k =~ /" + strings.Repeat("a{1000}", 3000) + "/", "", "regular expressions"},
		{where + "k =~ /(?i)" + strings.Repeat(`[B-\x{1e942}]`, 30_000) + "/", "", "regular expressions"},
		{"SELECT v FROM " + repeated(`autogen /^\pL{990}$/`, ", ", 300), "", "regular expressions"},
		{where + repeated("k =~ $p", " OR ", 300), `{"p":{"regex":"^\\pL{990}$"}}`, "regular expressions"},
		{where + repeated("k =~ /^[0-9][0-9]$/", " OR ", 4000), "", `"statement_id":0}`},
		{where + repeated("k = $x", " OR ", 4000), `{"x":"` + strings.Repeat("a", 600_000) + `"}`, "parameters in place"},
		{where + repeated(`k = $"x y"`, " OR ", 4000), `{"x y":"` + strings.Repeat("a", 600_000) + `"}`, "parameters in place"},
		{where + repeated("k = $x", " OR ", 4000), `{"x":"a"}`, `"values"`},
		{where + repeated("v", " * ", 9000) + " > 1", "", "terms"},
		{"SHOW MEASUREMENTS WHERE " + repeated("k=k", " OR ", 100_000), "", "terms"},
		{"SHOW SERIES WHERE time > now() - 1h / 0.5", "", "cannot be evaluated"},
		{"SELECT v FROM m fill(" + repeated("1", "-", 400_000) + ")", "", "fill takes"},

		{"SELECT moving_average(v, 1000000*1000000) FROM m", "", "the limit is"},
		{"SELECT top(v, (1000000000000)) FROM m", "", "the limit is"},
		{"SELECT max(x) FROM (SELECT sample(v, $n * $n) AS x FROM m)", `{"n":1000000}`, "the limit is"},
		{"SELECT holt_winters(mean(v), 10, 100*50) FROM m WHERE time >= 0 AND time < 2h GROUP BY time(1h)", "", "holt_winters takes"},
		{"SELECT pow(2, median((*))) FROM m", "", "wildcard"},
		{"SELECT mean(x) FROM (SELECT count((DISTINCT v)) AS x FROM (SELECT v FROM m))", "", `Z",2]`},

		{nested("SELECT min(v) + max(v) AS v FROM (%s)", "SELECT v FROM m", 22), "", fmt.Sprint(3 << 21)},
		{nested("SELECT x + x AS x FROM (%s)", "SELECT x FROM m", 60), "", `"statement_id":0}`},
		{nested("SELECT v FROM (%s)", "SELECT v FROM m", 1000), "", "nested over"},
		{nested("SELECT max(*), min(*) FROM (%s)", "SELECT * FROM wide", 20), "", "error"},
		{"SELECT max(*) AS " + strings.Repeat("x", 900_000) + " FROM wide", "", "error"},
		{"SELECT " + repeated("s", ",", 9900) + " FROM text", "", "error"},

		{"SELECT holt_winters(mean(v), 10, 4) FROM " + hourly + " WHERE time >= 0 AND time < 365d GROUP BY time(1s) fill(0)", "", "holt_winters is given"},
		{"SELECT holt_winters(sample(v, 2), 1, 0) FROM m, (SELECT max(v) AS v FROM m GROUP BY time(1w)) WHERE time >= 1h AND time < 1h + 1u GROUP BY time(1ns)", "", "holt_winters is given"},
		{"SELECT holt_winters(max(v), 1, 0) FROM m WHERE time > -9223372036854775000 AND time < 9223372036854775000 GROUP BY time(3000w, 2999w) fill(1)", "", "statement_id"},
		{"SELECT derivative(sum(v)) FROM " + hourly + " WHERE time >= 0 AND time < 365d GROUP BY time(1ms)", "", "widen the step"},
		{"SELECT sum(v) FROM " + hourly + " WHERE time < 365d GROUP BY time(1ms)", "", "widen the step"},
		{"SELECT integral(v) FROM m WHERE time < 2h GROUP BY time(1ns) fill(none)", "", "widen the step"},
	} {
		got := c.within(costly.statement, costly.parameters)
		if !strings.Contains(got.body, costly.want) {
			t.Errorf("%.200s\n got %d %.200s\nwant %s", costly.statement, got.status, got.body, costly.want)
		}
	}
}

func TestAVariableMayListEveryTurbineOfTheLargestFleet(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,k=s7/wt-49999 v=1 0")
	var values []string
	for i := range 50_000 {
		values = append(values, fmt.Sprintf(`s%d\/wt-%d`, i%8, i))
	}
	c.answers("SELECT v FROM m WHERE k =~ /^("+strings.Join(values, "|")+")$/ fill(null)", "m [0 1]")
}

func TestASmallReaderAnswersASubqueryOfAMillionLines(t *testing.T) {
	need.Long(t)
	c := startClusterWith(t, keelson.Config{Role: model.Reader, Memory: cappedMemory})
	const hours, turbines = 24, 700
	for hour := range hours {
		var lines []string
		for i := range 60 * turbines {
			lines = append(lines, fmt.Sprintf("m,k=t%d amps=%d,volts=2 %d", i%turbines, i%turbines, (hour*60+i/turbines)*60_000))
		}
		c.write(lines...)
	}
	c.answers("SELECT count(p), mean(p) FROM (SELECT amps * volts AS p FROM m)", "m [0 1008000 699]")
	for _, order := range []string{"", " ORDER BY time DESC"} { // A long series is kept in pieces, which cut through instants.
		rest := " WHERE time < 30m" + order
		if wrong := difference(c.ask("SELECT amps FROM (SELECT amps FROM m)"+rest), c.ask("SELECT amps FROM m"+rest)); wrong != "" {
			t.Error(rest, wrong)
		}
	}
}
