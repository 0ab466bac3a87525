package influx_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
)

// stat returns a statement with no step about some days.
func (d draws) stat() string {
	function := func() string { return d.oneOf("max", "min", "first", "last", "count", "sum", "mean") }
	from := fmt.Sprintf(" FROM m WHERE k =~ /[%d-3]/", d.IntN(4)) +
		d.maybe(2, fmt.Sprintf(" AND time >= %dm", d.IntN(600))) + d.maybe(2, fmt.Sprintf(" AND time < %dm", 2400+d.IntN(480)))
	inner := "SELECT " + function() + "(v) AS m" + from + " GROUP BY k"
	return d.oneOf(
		inner, "SELECT "+function()+"(v)"+d.maybe(2, ", "+function()+"(v)")+from, "SELECT "+d.oneOf("max(v), k", "top(v, k, 2)")+from,
		"SELECT "+d.oneOf(function()+"(m)", "count(m)", "top(m, k, 2)")+" FROM ("+inner+")"+d.maybe(4, " WHERE m > 5"))
}

func TestEachTotalOfACutRangeIsWhatTheRawPointsGave(t *testing.T) {
	t.Parallel()
	c, d := startCluster(t), newDraws(0)
	var lines []string
	for k, count := range []int{400, 100, 30, 2} {
		for range count {
			lines = append(lines, fmt.Sprintf("m,k=%d v=%v %d", k, float64(d.IntN(30))+float64(k)/10, d.IntN(48*3_600_000)))
		}
	}
	c.write(lines...)
	values := func(result client.InfluxResult) string { // A rollup does not record the time of a min or a max.
		for _, series := range result.Series {
			for _, row := range series.Values {
				row[0] = nil
			}
			slices.SortFunc(series.Values, func(a, b []any) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
		}
		return spell(result)
	}
	before, timed := map[string]string{}, map[string]string{}
	for range 1500 {
		statement := d.stat()
		got := c.ask(statement)
		timed[statement] = spell(got)
		before[statement] = values(got)
	}
	c.rollUp("m", "m_1h", time.Hour)
	c.expire("m", hour(72), hour(48))
	refused := 0
	for statement, want := range before {
		if got := c.ask(statement); !strings.Contains(got.Error, "expired") && spell(got) != timed[statement] {
			t.Errorf("%s\n got %s\nwant %s", statement, spell(got), timed[statement])
		}
		got := c.askNearest(statement)
		if strings.Contains(got.Error, "expired") {
			refused++
		} else if values(got) != want {
			t.Errorf("%s\n got %s\nwant %s", statement, spell(got), want)
		}
	}
	t.Logf("%d of %d are refused", refused, len(before))
	if refused > len(before)/3 {
		t.Error("that is too many")
	}
}

func TestTheSampleDashboardIsAnsweredFromAnyStart(t *testing.T) {
	t.Parallel()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Query string } }
	}
	text, err := os.ReadFile("../../deploy/grafana/turbines.json")
	check(t, err)
	check(t, json.Unmarshal(text, &dashboard))
	c := startCluster(t)
	line := func(power int, at time.Time) string {
		return fmt.Sprintf("turbines,site=s,turbine=t power=%d,wind=1,temperature=1,vibration=1,rpm=1 %d", power, at.UnixMilli())
	}
	start := time.Now().Truncate(time.Hour).Add(-10 * time.Hour)
	var lines []string
	for minute := range 500 { // The highest power is in the window that is cut.
		lines = append(lines, line(1000-minute, start.Add(time.Duration(minute)*time.Minute)))
	}
	c.write(lines...)
	c.rollUp("turbines", "turbines_1h", time.Hour)
	c.expire("turbines", start.Add(5*time.Hour), start.Add(4*time.Hour))
	c.write(line(1, time.Now()))
	source, err := os.ReadFile("../../deploy/grafana/datasource.yaml")
	if check(t, err); !strings.Contains(string(source), api.NearestHeader) {
		t.Error("the data source does not ask for the nearest step")
	}
	for interval, ask := range map[string]func(string) client.InfluxResult{"1h": c.ask, "15m": c.askNearest} {
		variables := strings.NewReplacer("$__interval", interval, "$turbine", "t", "$timeFilter", fmt.Sprintf("time >= %dms AND time <= now()", start.Add(20*time.Minute).UnixMilli()))
		for _, panel := range dashboard.Panels {
			if got := ask(variables.Replace(panel.Targets[0].Query)); len(got.Series) == 0 {
				t.Errorf("%s\nin steps of %s got %q", panel.Targets[0].Query, interval, got.Error)
			}
		}
	}
}
