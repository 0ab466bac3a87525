package influx_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// Each turbine is silent for hours, and some lack a field or a tag.
func TestPagesOfSeriesAgreeWithInfluxDB(t *testing.T) {
	t.Parallel()
	influxDB, c, d := startInfluxDB(t), startCluster(t), newDraws(0)
	playHistory(d, c, influxDB)
	for _, s := range []server{influxDB, c.server} { // The history's week lasts from 24 to 30 March.
		for _, day := range []int{23, 24, 31} {
			s.write(fmt.Sprintf("turbines,site=a,turbine=a%d power=1 %d", day, time.Date(2025, 3, day, 0, 0, 0, 0, time.UTC).UnixMilli()))
		}
	}
	answered := 0
	for range 300 {
		at := d.instant().UnixMilli()
		where := fmt.Sprintf(" WHERE %stime >= %dms - %dm AND time <= %[2]dms", d.maybe(3, d.condition(d.tagTest, d.fieldTest)+" AND "), at, 1+d.IntN(120))
		statement := "SELECT " + d.oneOf(
			d.anyField()+d.from()+where+" GROUP BY "+d.tags()+d.order(),
			d.summary()+", "+d.summary()+d.from()+where+" GROUP BY "+d.tags()+d.maybe(2, ", time(10m)")+d.order(),
			"top(power, turbine, 2) FROM turbines"+where+" GROUP BY site",
			"sum(x) FROM (SELECT "+d.summary()+" AS x FROM turbines"+where+" GROUP BY turbine, site) GROUP BY site",
		) + fmt.Sprintf(" SLIMIT %d SOFFSET %d", 1+d.IntN(3), d.IntN(3))
		want := influxDB.ask(statement)
		if wrong := difference(c.ask(statement), want); wrong != "" {
			t.Errorf("%s\n%s", statement, wrong)
		}
		answered += min(1, len(want.Series))
	}
	if answered < 150 {
		t.Errorf("only %d statements have rows", answered)
	}
}

func TestPagesThatInfluxDBGetsWrongAreRightOrRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,k=a v=1 0", "m,k=b v=2 0", "m,k=b v=4 2000000000", "m,k=c v=8 2000000000")
	all := c.ask("SELECT sum(v) FROM m GROUP BY k")
	for clause, positions := range map[string][2]int{"SLIMIT 1": {0, 1}, "SLIMIT 1 SOFFSET 1": {1, 2}, "SOFFSET 1": {1, 3}, "SLIMIT 2 SOFFSET 3": {3, 3}} {
		want := all
		want.Series = all.Series[positions[0]:positions[1]]
		if wrong := difference(c.ask("SELECT sum(v) FROM m GROUP BY k "+clause), want); wrong != "" {
			t.Errorf("%s\n%s", clause, wrong)
		}
	}
	c.answers("SELECT sum(x) FROM (SELECT sum(v) AS x FROM m GROUP BY k SLIMIT 2)", "m [0 7]")
	c.refuses("SELECT sum(x) FROM (SELECT sum(v) AS x FROM m GROUP BY k SLIMIT 2) GROUP BY k SLIMIT 1", "condition on tags")
	c.answers("SELECT sum(x) FROM (SELECT sum(v) AS x FROM (SELECT v FROM m) GROUP BY k SLIMIT 2)", "m [0 7]")
}

// The reference is InfluxDB's answer for each series when it is given that series' first point as the start.
func TestStepsWithAnOffsetAndNoStartBeginAtTheFirstPoint(t *testing.T) {
	need.Long(t)
	t.Parallel()
	influxDB, c, d := startInfluxDB(t), startCluster(t), newDraws(0)
	readings := slices.DeleteFunc(d.readings(), func(r reading) bool { return r.at.Sub(d.start) < time.Duration(r.turbine)*time.Hour })
	for _, s := range []server{influxDB, c.server} {
		s.write(linesOf("turbines", readings)...)
	}
	c.rollUp("turbines", "turbines_5m", 5*time.Minute)
	c.awaitWhole("turbines_5m", d.end())
	for range 60 {
		head := "SELECT " + d.oneOf("count", "mean", "max", "median") + "(power) FROM " + d.oneOf("turbines", "turbines", "(SELECT power FROM turbines)")
		order := d.maybe(4, " ORDER BY time DESC")
		tail := fmt.Sprintf("time < %d GROUP BY turbine, time(%s)%s%s%s", d.end().UnixNano(), d.oneOf("1h, 15m", "1h, -20m", "1d, 6h", "1w, 4d", "7m, 11s"),
			d.maybe(2, " fill(none)", " fill(0)", " fill(previous)", " fill(linear)"), order, d.maybe(3, " LIMIT 3"))
		got := c.ask(head + " WHERE " + tail)
		want := got
		want.Error, want.Series = "", nil
		for turbine := range turbineCount {
			first := readings[slices.IndexFunc(readings, func(r reading) bool { return r.turbine == turbine })]
			want.Series = append(want.Series, askAroundFaults(influxDB, fmt.Sprintf("%s WHERE turbine = 't%d' AND time >= %d AND %s", head, turbine, first.at.UnixNano(), tail)).Series[0])
		}
		if order != "" {
			slices.Reverse(want.Series)
		}
		if wrong := difference(got, want); wrong != "" {
			t.Errorf("%s WHERE %s\n%s", head, tail, wrong)
		}
	}
}

func TestRatesAndOddOffsetsNeedNoStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m v=1 0", "m v=2 604800000", "m v=4 1209600000", "m v=8 2419200000")
	c.answers("SELECT max(v) FROM m GROUP BY time(1w, 300ms) LIMIT 5", "m [-604799700 1] [300 2] [604800300 4] [1209600300 <nil>] [1814400300 8]")
	c.answers("SELECT difference(count(v)) FROM m GROUP BY time(1w) LIMIT 4", "m [604800000 0] [1209600000 0] [1814400000 -1] [2419200000 1]")
	c.answers("SELECT difference(max(v)) FROM m GROUP BY time(1w) fill(0) LIMIT 4", "m [604800000 1] [1209600000 2] [1814400000 -4] [2419200000 8]")
	c.answers("SELECT difference(max(v)) FROM (SELECT v FROM m WHERE time > 1s) GROUP BY time(1w) fill(none)", "m [1209600000 2] [2419200000 4]")
	c.answers("SELECT max(v) FROM m GROUP BY time(1w, 300ms) fill(none) LIMIT 1", "m [-604799700 1]")
	c.answers("SELECT difference(max(v)) FROM m GROUP BY time(1w, -1s)", "m [604799000 1] [1209599000 2] [2419199000 4]")
}
