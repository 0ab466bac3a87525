package influx_test

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
)

var statedRange, statedStep = regexp.MustCompile(`time [<>]=? '[^']*'`), regexp.MustCompile(`steps of (\w+)`)

// The table kept has the same points as wind, of which none expires. So it judges the statement that a warning states.
func TestAPanelOfExpiredPointsIsAnsweredForTheRangeAndTheStepThatItStates(t *testing.T) {
	t.Parallel()
	c, now := startCluster(t), time.Now()
	var lines []string
	for at := now.Add(-100 * 24 * time.Hour).Truncate(time.Hour); at.Before(now.Add(-time.Hour)); at = at.Add(4 * time.Minute) {
		if (now.Sub(at) - 30*24*time.Hour).Abs() > 48*time.Hour { // No point expires while the test runs.
			lines = append(lines, fmt.Sprintf("turbine=t1 kw=%d %d", len(lines)*7919%1000, at.UnixMilli()))
		}
	}
	for _, table := range []string{"wind", "kept"} {
		c.write(table + "," + strings.Join(lines, "\n"+table+","))
	}
	c.rollUp("wind", "wind_10m", 10*time.Minute)
	c.awaitWhole("wind_10m", now.Add(-2*time.Hour))
	c.expire("wind", now.Add(-30*24*time.Hour), now.Add(-31*24*time.Hour))

	start := now.Add(-90 * 24 * time.Hour).Truncate(time.Hour).Add(5 * time.Minute)
	since := fmt.Sprintf("time >= %ds", start.Unix())
	week := fmt.Sprintf("time >= %[1]ds - 5m AND time < %[1]ds - 5m + 7d", start.Unix())
	for _, panel := range [][3]string{
		{"*", "time > 0", "LIMIT 2"},
		{"kw * 2", since, ""},
		{"kw", since + " AND kw > 990", "ORDER BY time DESC LIMIT 1000"},
		{"percentile(kw, 90)", since + fmt.Sprintf(" AND time < %ds", now.Unix()), "GROUP BY time(1d) fill(none)"},
		{"mean(kw)", week, "GROUP BY time(15m), turbine"},
		{"derivative(max(kw), 1h)", week, "GROUP BY time(30s)"},
	} {
		statement := fmt.Sprintf("SELECT %s FROM wind WHERE %s %s", panel[0], panel[1], panel[2])
		got := c.askNearest(statement)
		if len(got.Messages) != 1 || len(got.Series) != 1 {
			t.Errorf("%s\ngot %.200s, with %v", statement, spell(got), got.Messages)
			continue
		}
		warning, rest := got.Messages[0].Text, panel[2]
		if step := statedStep.FindStringSubmatch(warning); step != nil {
			rest = regexp.MustCompile(`time\(\w+\)`).ReplaceAllString(rest, "time("+step[1]+")")
			c.refuses(statement, api.NearestHeader)
		}
		where := strings.Join(append(statedRange.FindAllString(warning, -1), panel[1]), " AND ")
		want := c.ask(fmt.Sprintf("SELECT %s FROM kept WHERE %s %s", panel[0], where, rest))
		want.Series[0].Name = "wind"
		wrong := difference(got, want)
		if rest == panel[2] { // Early rows are left out whatever the request allows.
			wrong += difference(c.ask(statement), want) + c.differenceAs(api.Parquet, statement, want)
		}
		if wrong != "" {
			t.Errorf("%s\n%s\n%s", statement, warning, wrong)
		}
		table := c.send(http.MethodGet, "/query?q="+url.QueryEscape(statement), "", "Accept", api.CSV, api.NearestHeader, "true")
		if told := table.header.Get("X-Grafana-Meta-Add-Warning"); !strings.HasPrefix(told, "the answer is for ") {
			t.Errorf("Grafana is told %q, want %q", told, warning)
		}
	}
	// These would seem larger or smaller, be of another range, or have no row to show what they lack.
	for _, statement := range []string{
		"SELECT sum(kw) FROM wind WHERE " + since,
		"SELECT first(kw) FROM wind WHERE " + since,
		"SELECT mean(kw) FROM wind WHERE " + since + fmt.Sprintf(" AND time < %ds", now.Unix()),
		"SELECT mean(kw), max(kw) FROM wind WHERE " + since + " AND time < now()",
		"SELECT last(kw) - first(kw) FROM wind WHERE " + week + " GROUP BY time(15m)",
		"SELECT mean(kw), abs(max(kw) - mean(kw)) FROM wind WHERE " + week + " GROUP BY time(15m)",
		"SELECT median(kw) FROM wind WHERE " + since,
		"SELECT count(kw) FROM wind WHERE " + week + " GROUP BY time(15m)",
		"SELECT derivative(max(kw)) FROM wind WHERE " + week + " GROUP BY time(15m)",
		fmt.Sprintf("SELECT mean(kw) FROM wind WHERE %s AND time < %ds + 25m", since, start.Unix()),
		"SELECT * FROM wind WHERE " + week,
		"SELECT * FROM wind WHERE kw > 1000",
	} {
		c.refuses(statement, "wind_10m")
		if got := c.askNearest(statement); !strings.Contains(got.Error, "wind_10m") {
			t.Errorf("%s\nas the nearest got %.200s", statement, spell(got))
		}
	}
}
