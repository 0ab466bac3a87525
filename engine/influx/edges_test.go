package influx_test

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/client"
)

// graph returns a statement with steps about some days. Its series are sparse, so rates and fills reach far.
func (d draws) graph() string {
	within := fmt.Sprintf(" WHERE time >= %dm AND time < %dm", d.IntN(600), 2400+d.IntN(480))
	column := func(field string) string {
		outer := d.oneOf("%s", "%s", "derivative(%s)", "non_negative_difference(%s)", "moving_average(%s, 3)", "cumulative_sum(%s)")
		return fmt.Sprintf(outer, d.oneOf("sum", "count", "max", "min")+"("+field+")")
	}
	steps := func() string {
		return " GROUP BY time(" + d.oneOf("1h", "2h", "3h") + ")" + d.maybe(2, ", k") + " fill(" + d.oneOf("null", "none", "0", "previous", "linear") + ")"
	}
	tail := d.maybe(4, " ORDER BY time DESC") + d.maybe(8, " LIMIT 6", " LIMIT 4 OFFSET 2")
	inner := "SELECT " + column("v") + " AS m FROM m"
	return d.oneOf(
		inner+within+steps(), "SELECT "+column("v")+", "+column("v")+" FROM m"+within+steps(),
		"SELECT "+column("m")+" FROM ("+inner+d.maybe(2, within)+steps()+")"+within+steps(),
		"SELECT "+d.oneOf("m * 2", "difference(m)", "max(m)")+" FROM ("+inner+within+steps()+")"+d.maybe(2, " WHERE m > 40")+" GROUP BY k") + tail
}

func rowsByTime(result client.InfluxResult) map[string]string {
	rows := map[string]string{}
	for _, series := range result.Series {
		for _, row := range series.Values {
			for _, value := range row[1:] {
				if number, ok := value.(json.Number); ok { // A running sum rounds by the values that it has had.
					near, _ := number.Float64()
					value = int64(math.Round(near * 1e4))
				}
				rows[fmt.Sprint(series.Tags, row[0])] += fmt.Sprint(value, " ")
			}
		}
	}
	return rows
}

func TestEachRowOfACutRangeIsWhatTheRawPointsGave(t *testing.T) {
	t.Parallel()
	c, d := startCluster(t), newDraws(0)
	var lines []string
	for k, count := range []int{400, 60, 15, 2} {
		for range count {
			lines = append(lines, fmt.Sprintf("m,k=%d v=%d %d", k, d.IntN(100), d.IntN(48*3_600_000)))
		}
	}
	c.write(lines...)
	before := map[string]client.InfluxResult{}
	for range 1500 {
		statement := d.graph()
		before[statement] = c.ask(statement)
	}
	c.rollUp("m", "m_1h", time.Hour)
	c.expire("m", hour(72), hour(48))
	var had, kept int
	for statement, was := range before {
		got := c.ask(statement)
		want, rows := rowsByTime(was), rowsByTime(got)
		for at, row := range rows {
			if row != want[at] {
				t.Fatalf("%s\nhas %s at %s, and had %q", statement, row, at, want[at])
			}
		}
		if len(rows) < len(want) && len(got.Messages) == 0 && !strings.Contains(got.Error, "cuts the window") {
			t.Fatalf("%s\nhas lost rows: %s", statement, got.Error)
		}
		if !strings.Contains(statement, "cumulative_sum") {
			had, kept = had+len(want), kept+len(rows)
		}
	}
	t.Logf("%d of %d rows are kept", kept, had)
	if kept < had*2/3 {
		t.Error("that is too few")
	}
}

func TestStepsWithNoStartDoNotBeginAtACutWindow(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m v=1 0", "m v=1 3000000", "m v=3 7200000", "m v=4 10800000", "m,k=early v=1 0", "m,k=early v=4 10800000")
	c.rollUp("m", "m_1h", time.Hour)
	c.expire("m", hour(72), hour(48))
	const graph = "SELECT sum(v) FROM (SELECT max(v) AS v FROM m WHERE time >= 25m AND time < 4h GROUP BY time(1h), k) WHERE time < 4h GROUP BY time(1h), k fill(0)"
	c.refuses(graph+" LIMIT 2", "cuts the window")
	if got := spell(c.ask(graph)); !strings.HasSuffix(got, "[7200000 3] [10800000 4]; m map[k:early] [10800000 4]") {
		t.Error(got)
	}
}
