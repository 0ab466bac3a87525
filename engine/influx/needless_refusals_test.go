package influx_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// expiredByHour returns a cluster whose table wind has a point every 10 minutes of ten days. Only hours are left of the first four.
func expiredByHour(t *testing.T, more ...string) cluster {
	t.Parallel()
	c := startCluster(t)
	for i := range 1440 {
		more = append(more, fmt.Sprintf(`wind,turbine=t1 kw=%d,energy=%di,status="ok" %d`, (i+3)%6, i, i*600_000))
	}
	c.write(more...)
	c.rollUp("wind", "wind_1h", time.Hour)
	c.expire("wind", hour(96).Add(time.Minute), hour(96))
	return c
}

func TestEachFieldNeedsOnlyItsOwnEnds(t *testing.T) {
	c := expiredByHour(t)
	c.answers("SELECT last(status), last(energy) - first(energy) FROM wind", "wind [0 ok 1439]")
	c.answers("SELECT count(status), last(kw) FROM wind WHERE time >= 0 AND time < 1d GROUP BY time(1d)", "wind [0 144 2]")
	c.refuses("SELECT first(status), last(energy) FROM wind", "did not record")
}

func TestTheLatestRowsReachBackToTheEdgeOfExpiry(t *testing.T) {
	c := expiredByHour(t, "wind alarm=1 0", fmt.Sprint("wind alarm=2 ", hour(100).UnixMilli()))
	c.answers("SELECT alarm FROM wind ORDER BY time DESC LIMIT 1", "wind [360000000 2]")
	got := c.ask("SELECT alarm FROM wind ORDER BY time DESC LIMIT 2")
	if spell(got) != "wind [360000000 2]" || !strings.Contains(fmt.Sprint(got.Messages), "the answer is for time >= '1970-01-05T00:00:00Z'") {
		t.Errorf("with too few rows left it got %s, and %v", spell(got), got.Messages)
	}
}

func TestNoSeriesIsRefusedForTheExpiredPointsOfOthers(t *testing.T) {
	c := expiredByHour(t, fmt.Sprint(`wind,turbine=t2 kw=7,note="new" `, hour(100).UnixMilli()))
	c.answers("SELECT median(kw) FROM wind WHERE turbine = 't2'", "wind [0 7]")
	c.answers("SELECT note FROM wind", "wind [360000000 new]")
	c.answers("SELECT mean(kw) FROM wind WHERE turbine = 't2' AND time >= 0 AND time < 9d GROUP BY time(30m) fill(none)", "wind [360000000 7]")
	c.refuses("SELECT median(kw) FROM wind", "have expired")
}

func TestARangeMayIncludeItsEndOrExcludeItsStart(t *testing.T) {
	c := expiredByHour(t)
	c.answers("SELECT count(kw), sum(kw), max(energy), first(energy), last(energy) FROM wind WHERE time >= 1h AND time <= 3h", "wind [3600000 13 33 18 6 18]")
	c.answers("SELECT max(energy) FROM wind WHERE time >= 1h AND time <= 3h", "wind [10800000 18]")
	c.answers("SELECT count(kw), sum(kw), max(kw), last(kw) FROM wind WHERE time > 1h AND time < 3h", "wind [3600000 11 27 5 2]")
	c.answers("SELECT sum(energy) FROM wind WHERE time > 1h AND time <= 2h GROUP BY time(1h)", "wind [3600000 45] [7200000 12]")
	c.answers("SELECT sum(energy) FROM wind WHERE time = 2h", "wind [7200000 12]")
	c.refuses("SELECT min(energy) FROM wind WHERE time > 1h AND time < 3h", "cuts the window")
	c.refuses("SELECT first(kw) FROM wind WHERE time > 1h AND time < 3h", "cuts the window")
}

func TestASpreadIsReadFromARollup(t *testing.T) {
	c := expiredByHour(t)
	c.answers("SELECT spread(energy) FROM wind WHERE time >= 0 AND time < 2d GROUP BY time(1d)", "wind [0 143] [86400000 143]")
	c.answers("SELECT 2 * spread(kw) FROM wind", "wind [0 10]")
}

func TestASpreadIsTheSameIfItsTableIsNamedTwice(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("wind kw=10,rpm=7i 1", "wind kw=13,rpm=2i 2")
	for _, sources := range []string{"wind", "wind, wind", "/^w/, /d$/"} {
		c.answers("SELECT spread(kw), spread(rpm) FROM "+sources, "wind [0 3 5]")
		c.answers("SELECT spread(kw), mean(kw) FROM "+sources+" WHERE time >= 0 AND time < 1s GROUP BY time(1s)", "wind [0 3 11.5]")
	}
}

func TestAWiderRollupThatIsAddedLateCausesNoRefusal(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.writeHours(24)
	c.expire("wind", hour(6).Add(time.Minute), hour(6))
	c.rollUp("wind", "wind_1h", time.Hour)
	c.expire("wind", hour(12).Add(time.Minute), hour(12))
	c.rollUp("wind", "wind_1d", day)
	c.expire("wind", hour(48), hour(24))
	c.answers("SELECT count(kw) FROM wind", "wind [0 18]")
}

func TestADoubtfulSeriesRefusesOnlyTheShowThatItCouldChange(t *testing.T) {
	c := expiredByHour(t, `wind,turbine=t1,code=E17 note="yaw" 2000000`)
	c.answers("SHOW TAG VALUES WITH KEY = turbine WHERE time >= 1000s", "wind [turbine t1]")
	c.answers("SHOW SERIES WHERE code = '' AND time >= 1000s", "[wind,turbine=t1]")
	c.answers("SHOW MEASUREMENTS WHERE time >= 1000s", "measurements [wind]")
	c.refuses("SHOW TAG KEYS WHERE time >= 1000s", "cuts the window")
}
