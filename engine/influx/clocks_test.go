package influx_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	eval "github.com/influxdata/influxdb/query"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// Their clocks change at midnight, at 1, 2 or 3 o'clock, off the hour of UTC, or by half an hour.
var zones = []string{
	"Europe/Berlin", "Europe/London", "Europe/Helsinki", "America/Chicago", "America/St_Johns", "America/Santiago", "Australia/Lord_Howe",
}

// clockChanges returns those of one year, each in its zone.
func clockChanges(t *testing.T) (changes []time.Time) {
	for _, name := range zones {
		zone, err := time.LoadLocation(name)
		check(t, err)
		_, first := time.Date(2025, 1, 1, 0, 0, 0, 0, zone).ZoneBounds()
		_, second := first.ZoneBounds()
		changes = append(changes, first, second)
	}
	return changes
}

// writeTicks writes points around each change. The value of each is its time in milliseconds, and it returns those.
func writeTicks(changes []time.Time, servers ...server) (ticks []int64) {
	for _, change := range changes {
		for at := change.Add(-30 * time.Hour).Truncate(777 * time.Second); at.Sub(change) < 30*time.Hour; at = at.Add(777 * time.Second) {
			ticks = append(ticks, at.UnixMilli())
		}
	}
	slices.Sort(ticks)
	ticks = slices.Compact(ticks)
	var lines []string
	for _, tick := range ticks {
		lines = append(lines, fmt.Sprintf("m v=%[1]di %[1]d", tick))
	}
	for _, s := range servers {
		s.write(lines...)
	}
	return ticks
}

// misplaced judges rows of count, min and max with no idea of where steps should begin: each row must have just the ticks
// from its own time up to that of the next.
func misplaced(result client.InfluxResult, ticks []int64, descending bool) string {
	var rows [][4]int64
	for _, series := range result.Series {
		for _, values := range series.Values {
			var row [4]int64
			for i, value := range values {
				number, _ := value.(json.Number)
				row[i], _ = number.Int64()
			}
			rows = append(rows, row)
		}
	}
	if descending {
		slices.Reverse(rows)
	}
	for _, row := range slices.Backward(rows) {
		from, _ := slices.BinarySearch(ticks, row[0])
		want := [4]int64{row[0]}
		if own := ticks[from:]; len(own) > 0 {
			want = [4]int64{row[0], int64(len(own)), own[0], own[len(own)-1]}
		}
		if ticks = ticks[:from]; row != want {
			return fmt.Sprint("a row is ", row, ", want ", want)
		}
	}
	if len(ticks) > 0 {
		return fmt.Sprint(len(ticks), " points are in no row ", result.Error)
	}
	return ""
}

// offGrid finds a row that begins at no multiple of the step in local time. Only the first edge after a change
// may go by the old clock.
func offGrid(result client.InfluxResult, step eval.Interval, change time.Time) string {
	for _, series := range result.Series {
		for _, row := range series.Values {
			millis, _ := row[0].(json.Number).Int64()
			start := time.UnixMilli(millis).In(change.Location())
			onGridOf := func(clock time.Time) bool {
				_, ahead := clock.Zone()
				return (time.Duration(start.UnixNano())+time.Duration(ahead)*time.Second-step.Offset)%step.Duration == 0
			}
			since := start.Sub(change)
			if follows := since >= 0 && since < min(step.Duration, time.Hour); !onGridOf(start) && (!follows || !onGridOf(change.Add(-1))) {
				return fmt.Sprint("a step begins at ", start)
			}
		}
	}
	return ""
}

// influxDBDefines reports whether InfluxDB gives each instant near a change one step. Where its steps overlap, its rows
// depend on which point it meets first. With an offset, they also depend on its version.
func influxDBDefines(step eval.Interval, change time.Time) bool {
	opt := eval.IteratorOptions{Interval: step, Location: change.Location()}
	for away := -3 * time.Hour; away < 3*time.Hour; away += time.Minute {
		start, end := opt.Window(change.Add(away).UnixNano())
		for _, edge := range []int64{start, end - 1} {
			if s, e := opt.Window(edge); s != start || e != end {
				return false
			}
		}
	}
	return step.Offset == 0
}

func TestStepsHoldTheirOwnPointsWhereTheClocksChange(t *testing.T) {
	t.Parallel()
	influxDB, c, changes := startInfluxDB(t), startCluster(t), clockChanges(t)
	ticks := writeTicks(changes, influxDB, c.server)
	c.rollUp("m", "m_1h", time.Hour)
	c.awaitWhole("m_1h", time.UnixMilli(ticks[len(ticks)-1]))
	asked, compared := 0, 0
	for seed := range 150 * need.Seeds(10) {
		d := newDraws(seed)
		change := changes[d.IntN(len(changes))]
		near := func() int64 {
			reach := []time.Duration{2 * time.Hour, 30 * time.Hour}[d.IntN(2)].Milliseconds()
			return change.UnixMilli() - reach + d.Int64N(2*reach)
		}
		minutes := func(choices ...time.Duration) time.Duration { return choices[d.IntN(len(choices))] * time.Minute }
		step := eval.Interval{Duration: minutes(7, 20, 30, 60, 90, 120, 180, 300, 360, 720, 1440, 7*1440), Offset: minutes(0, 0, 0, 0, 15, -60, 360)}
		edges, order := slices.Sorted(slices.Values([]int64{near(), near()})), d.maybe(3, " ORDER BY time DESC")
		statement := fmt.Sprintf("SELECT count(v), min(v), max(v) FROM %s WHERE time >= %dms AND time < %dms%s GROUP BY time(%dm, %dm) fill(%s)%s tz('%s')",
			d.oneOf("m", "m", "m", "(SELECT v FROM m)"), edges[0], edges[1], d.maybe(3, " AND v > 0"),
			step.Duration/time.Minute, step.Offset/time.Minute, d.oneOf("none", "null"), order, change.Location())
		from, _ := slices.BinarySearch(ticks, edges[0])
		to, _ := slices.BinarySearch(ticks, edges[1])
		got, want := c.ask(statement), influxDB.ask(statement)
		wrong := cmp.Or(got.Error, misplaced(got, ticks[from:to], order != ""), offGrid(got, step, change))
		if asked++; influxDBDefines(step, change) && misplaced(want, ticks[from:to], order != "") == "" {
			wrong, compared = cmp.Or(wrong, difference(got, want)), compared+1
		}
		if wrong != "" {
			t.Errorf("%s\n%s", statement, wrong)
		}
	}
	if compared < asked/3 {
		t.Errorf("InfluxDB could judge only %d of %d answers", compared, asked)
	}
}

func TestDatesAndRowsAreInTheZoneThatAStatementNames(t *testing.T) {
	t.Parallel()
	c, change := startCluster(t), time.Date(2025, 10, 26, 1, 0, 0, 0, time.UTC)
	c.write(fmt.Sprint("m v=1 ", change.Add(-time.Minute).UnixMilli()), fmt.Sprint("m v=2 ", change.Add(5*time.Hour).UnixMilli()))
	for statement, want := range map[string]string{
		"SELECT sum(v) FROM m WHERE time >= '2025-10-25 06:00:00' AND time < '2025-10-27' GROUP BY time(1d, 6h)": `[["2025-10-25T06:00:00+02:00",1],["2025-10-26T06:00:00+01:00",2]]`,
		"SELECT sum(v) FROM m WHERE time >= '2025-10-26 07:00:00' GROUP BY time(1d, 6h) fill(none)":              `[["2025-10-26T06:00:00+01:00",2]]`,
		"SELECT derivative(sum(v), 25h) FROM m WHERE time >= '2025-10-26 07:00:00' GROUP BY time(1d, 6h)":        `[["2025-10-26T06:00:00+01:00",1]]`,
		"SELECT sum(v) FROM m GROUP BY time(45m) fill(none)":                                                     `[["2025-10-26T02:15:00+02:00",1],["2025-10-26T06:45:00+01:00",2]]`,
	} {
		if r := c.send(http.MethodPost, "/query", "q="+url.QueryEscape(statement+" tz('Europe/Berlin')"), api.LinearizableHeader, "true"); !strings.Contains(r.body, want) {
			t.Errorf("%s\n got %s\nwant %s", statement, r.body, want)
		}
	}
	c.answers("SELECT sum(v) FROM m WHERE time > '2025-10-01' GROUP BY time(700ms) fill(none) tz('Europe/Berlin')", "m [1761440339600 1] [1761458399500 2]")
}
