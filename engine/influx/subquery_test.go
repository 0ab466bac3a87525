package influx_test

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
)

func TestADurationOverALongSubqueryLosesNoTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	const hours = 12_000
	var lines []string
	for i := range 2 * hours {
		lines = append(lines, fmt.Sprintf(`wind,turbine=t%d state="run" %d`, i%2, hour(i/2).UnixMilli()))
	}
	c.write(lines...)
	for _, order := range []string{"", " ORDER BY time DESC"} {
		got := c.ask("SELECT duration_in(state, 'run', 1h) FROM (SELECT last(state) AS state FROM wind GROUP BY time(1h), turbine" + order + ") WHERE time >= 0 AND time < 500d" + order)
		if want := fmt.Sprintf("wind [0 %d]", 2*(hours-1)); spell(got) != want {
			t.Errorf("%q gives %s, want %s", order, spell(got), want)
		}
	}
}

func TestAJoinOfSubqueriesIsNullWhereOneHasNoRow(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,k=a v=1 0", "m,k=a v=1 60000", "m,k=a v=1 120000", "m,k=b v=7 60000")
	a, b := "(SELECT v AS a FROM m WHERE k = 'a')", "(SELECT v AS b FROM m WHERE k = 'b')"
	for _, from := range []string{a + ", " + b, b + ", " + a} {
		steps := "SELECT sum(a) AS x, sum(b) AS y FROM " + from + " WHERE time >= 0 AND time < 3m GROUP BY time(1m)"
		c.answers(steps+" fill(none)", "m [0 1 <nil>] [60000 1 7] [120000 1 <nil>]")
		c.answers(steps+" fill(0)", "m [0 1 0] [60000 1 7] [120000 1 0]")
		c.answers("SELECT sum(y) FROM ("+steps+")", "m [0 7]")
	}
}

// Two turbines give 1 kW each all the time, so a step's energy is twice its hours. The raw points answer first, and then the rollup.
func TestAFleetsEnergyFollowsTheCalendarOfTheOuterStatement(t *testing.T) {
	t.Parallel()
	c, start := startCluster(t), time.Date(2021, 12, 30, 0, 0, 0, 0, time.UTC)
	end := start.AddDate(0, 4, 5)
	var lines []string
	for at := start; at.Before(end); at = at.Add(30 * time.Minute) {
		lines = append(lines, fmt.Sprintf("wind,turbine=t1 kw=1 %d\nwind,turbine=t2 kw=1 %[1]d", at.UnixMilli()))
	}
	c.write(lines...)
	agrees := func() {
		for _, name := range []string{"America/Los_Angeles", "America/St_Johns", "UTC", "Europe/Berlin", "Asia/Kolkata", "Pacific/Auckland"} {
			zone, err := time.LoadLocation(name)
			check(t, err)
			for step, next := range map[string]func(time.Time) time.Time{
				"1mo": func(at time.Time) time.Time { return at.AddDate(0, 1, 0) }, "1d": func(at time.Time) time.Time { return at.AddDate(0, 0, 1) },
			} {
				from, to := time.Date(2022, 1, 1, 0, 0, 0, 0, zone), time.Date(2022, 5, 1, 0, 0, 0, 0, zone)
				want := "wind"
				for at := from; at.Before(to); at = next(at) {
					want += fmt.Sprintf(" [%d %v]", at.UnixMilli(), math.Round(2*next(at).Sub(at).Hours()))
				}
				for _, each := range []string{"integral(kw, 1h)", "duration_in(kw, 1, 1h)"} {
					statement := "SELECT sum(kwh) FROM (SELECT %s AS kwh FROM wind GROUP BY time(%s), *) WHERE time >= '2022-01-01' AND time <= '2022-05-01' GROUP BY time(%[2]s) fill(none) tz('%s')"
					c.answers(fmt.Sprintf(statement, each, step, name), want)
				}
			}
		}
	}
	agrees()
	check(t, c.setDetails("wind", "wind_30m", 30*time.Minute, &api.Details{Integral: []string{"kw"}, States: []string{"kw"}}, nil))
	c.awaitWhole("wind_30m", end)
	c.expire("wind", end.Add(100*time.Hour), end)
	agrees()

	const inside = "SELECT sum(n) FROM (SELECT count(kw) AS n FROM wind GROUP BY time(%s) tz('America/Chicago')) WHERE time >= '2022-01-03' AND time < '2022-01-04' GROUP BY time(1d)"
	c.refuses(fmt.Sprintf(inside, "1d"), "give tz() only once")
	c.answers(fmt.Sprintf(inside, "1h"), "wind [1641168000000 96]")
}

func TestAFunctionOfConstantsWithNoValueIsNamed(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m v=1 0")
	if r := c.send(http.MethodGet, "/query?"+url.Values{"q": {"SELECT x FROM (SELECT sqrt($text) + $pattern % v AS x FROM m)"}, "params": {nonsenseParameters}}.Encode(), ""); !strings.Contains(r.body, "has no value") {
		t.Errorf("it got %d %s", r.status, r.body)
	}
}
