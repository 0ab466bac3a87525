package influx_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// deleteT1 deletes the turbine t1 from the first instant of 1970 up to some time.
func (c cluster) deleteT1(table string, until time.Duration, cut string) {
	_, err := c.Maintenance.Delete(c.t.Context(), connect.NewRequest(&api.DeleteRequest{
		Id: model.NewID().String(), Table: table, Tags: map[string]string{"turbine": "t1"}, MinTime: api.TimeOf(0), MaxTime: api.TimeOf(int64(until) - 1), CutWindows: cut,
	}))
	check(c.t, err)
}

func (c cluster) vouchForTwoDays() {
	_, err := c.Maintenance.Vouch(c.t.Context(), connect.NewRequest(&api.VouchRequest{
		Id: model.NewID().String(), Table: "wind", MinTime: api.TimeOf(0), MaxTime: api.TimeOf(hour(48).UnixNano() - 1),
	}))
	check(c.t, err)
}

// sideBySide returns a cluster in which two days of the table wind are left only in its hours and its days.
func sideBySide(t *testing.T) cluster {
	c := rolledUpByDay(t)
	c.write(fmt.Sprint("wind,turbine=t2 kw=1 ", hour(20).UnixMilli()))
	c.rollUp("wind", "wind_1h", time.Hour)
	c.expire("wind", hour(72), hour(48))
	return c
}

func TestAWidenedDayHidesNoHours(t *testing.T) {
	c := sideBySide(t)
	c.expire("wind_1h", hour(3).Add(time.Minute), hour(3))
	c.deleteT1("wind", 10*time.Hour, "widen")
	c.answers("SELECT count(kw) FROM wind", "wind [0 39]")
	c.answers("SHOW SERIES WHERE time < 1d", "[wind,turbine=t1] [wind,turbine=t2]")
}

func TestANameStaysWhileTheHoursBesideAWidenedDayHaveIt(t *testing.T) {
	c := rolledUpByDay(t)
	c.write("wind,turbine=t1 brief=1,gust=1 0", fmt.Sprint("wind,turbine=t1 gust=1 ", hour(5).UnixMilli()), fmt.Sprint("wind,turbine=t2 kw=1 ", hour(20).UnixMilli()))
	c.rollUp("wind", "wind_1h", time.Hour)
	c.expire("wind", hour(72), hour(48))
	c.expire("wind_1h", hour(1).Add(time.Minute), hour(1))
	c.deleteT1("wind", time.Minute, "widen")
	eventually(t, func(context.Context) error {
		if names := spell(c.ask("SHOW FIELD KEYS FROM wind")); strings.Contains(names, "brief") {
			return errors.New(names)
		}
		return nil
	})
	c.answers("SELECT count(gust) FROM wind_1h", "wind_1h [0 1]")
}

func TestADeleteFromTheDaysTakesTheHoursToo(t *testing.T) {
	c := sideBySide(t)
	request := &api.DeleteRequest{Table: "wind_1d", Tags: map[string]string{"turbine": "t2"}, MinTime: api.TimeOf(0), MaxTime: api.TimeOf(int64(day) - 1), DryRun: true}
	dry, err := c.Maintenance.Delete(t.Context(), connect.NewRequest(request))
	check(t, err)
	if beside := dry.Msg.Rollups; len(beside) != 1 || beside[0].Table != "wind_1h" || !beside[0].Large || !dry.Msg.Impact.Large {
		t.Errorf("one row of the hours does not make the command ask: %v", dry.Msg)
	}
	c.deleteT1("wind_1d", day, "")
	for _, table := range []string{"wind", "wind_1h", "wind_1d"} {
		c.answers("SELECT count(kw) FROM "+table, table+" [0 25]")
	}
}

func TestADeleteFromTheHoursTakesTheDaysToo(t *testing.T) {
	c := sideBySide(t)
	cutting := &api.DeleteRequest{Id: model.NewID().String(), Table: "wind_1h", MinTime: api.TimeOf(0), MaxTime: api.TimeOf(int64(time.Hour) - 1)}
	if _, err := c.Maintenance.Delete(t.Context(), connect.NewRequest(cutting)); err == nil || !strings.Contains(err.Error(), `rollup "wind_1d"`) {
		t.Errorf("a delete that cuts a frozen day gets %v", err)
	}
	c.deleteT1("wind_1h", day, "")
	c.answers("SELECT count(kw) FROM wind", "wind [0 25]")
	c.answers("SELECT count(kw) FROM wind_1d", "wind_1d [0 25]")
	c.answers("SELECT count(kw) FROM wind WHERE time >= 0 AND time < 1d GROUP BY time(12h)", "wind [0 0] [43200000 1]")
}

func TestAVouchLetsNoLaterRollupHideAnEarlierOne(t *testing.T) {
	for first, second := range map[time.Duration]time.Duration{time.Hour: day, day: time.Hour} {
		t.Run(first.String(), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.writeHours(48)
			c.rollUp("wind", "first", first)
			c.expire("wind", hour(30).Add(time.Minute), hour(30).Truncate(first))
			c.rollUp("wind", "second", second)
			c.expire("wind", hour(72), hour(48))
			c.vouchForTwoDays()
			c.answers("SELECT count(kw) FROM wind", "wind [0 48]")
			c.answers("SHOW SERIES WHERE time < 1d", "[wind,turbine=t1]")
			check(t, c.failsToAnswer("SELECT count(kw) FROM wind WHERE time < 12h", "wind [0 12]"))
		})
	}
}

// Hours that expire before their raw points never freeze, and yet have missed nothing.
func TestARollupThatExpiresBeforeItsSourceCausesNoRefusal(t *testing.T) {
	for name, beside := range map[string]bool{"alone": false, "beside another": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.writeHours(48)
			c.rollUp("wind", "wind_1h", time.Hour)
			c.rollUp("wind_1h", "wind_1d", day)
			if beside {
				c.rollUp("wind", "wind_2h", 2*time.Hour)
				c.awaitWhole("wind_2h", hour(48))
				c.expire("wind_2h", hour(26).Add(time.Minute), hour(26))
			}
			c.awaitWhole("wind_1d", hour(48))
			c.expire("wind_1h", hour(72), hour(48))
			c.expire("wind", hour(30).Add(time.Minute), hour(30))
			c.answers("SELECT count(kw) FROM wind", "wind [0 48]")
			c.answers("SELECT count(kw) FROM wind WHERE time >= 0 AND time < 2d GROUP BY time(1d)", "wind [0 24] [86400000 24]")
		})
	}
}

func TestAVouchLetsNoLaterChainHideAnEarlierRollup(t *testing.T) {
	for _, expiring := range [][]string{{"wind"}, {"wind", "wind_2h"}, {"wind_2h", "wind"}} {
		t.Run(strings.Join(expiring, " then "), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.writeHours(48)
			c.rollUp("wind", "wind_1h", time.Hour)
			c.expire("wind", hour(30).Add(time.Minute), hour(30))
			c.rollUp("wind", "wind_2h", 2*time.Hour)
			c.rollUp("wind_2h", "wind_1d", day)
			eventually(t, func(context.Context) error {
				return c.failsToAnswer("SELECT count(kw) FROM wind_1d", "wind_1d [0 18]")
			})
			for _, table := range expiring {
				c.expire(table, hour(72), hour(48))
			}
			c.vouchForTwoDays()
			c.answers("SELECT count(kw) FROM wind", "wind [0 48]")
		})
	}
}

func TestAKeptWindowRefusesNoLaterValue(t *testing.T) {
	c := sideBySide(t)
	c.deleteT1("wind", time.Minute, "keep")
	c.answers("SELECT last(kw) FROM wind", "wind [171000000 1]")
	c.refuses("SELECT last(kw) FROM wind WHERE time < 1h", "may also count")
}

func TestAKeptWindowRefusesNoOtherSeries(t *testing.T) {
	c := sideBySide(t)
	c.deleteT1("wind", 20*time.Hour+45*time.Minute, "keep")
	c.rollUp("wind_1h", "wind_2h", 2*time.Hour)
	c.expire("wind_1h", hour(72), hour(48))
	c.answers("SELECT count(kw) FROM wind WHERE turbine = 't2'", "wind [0 1]")
	c.answers("SELECT count(kw) FROM wind WHERE turbine !~ /1/", "wind [0 1]")
	c.refuses("SELECT count(kw) FROM wind", "may also count")
}

func TestAnExpiredWindowRefusesOnlyTheTimesAtWhichItMayHavePoints(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,k=a v=1 0", "m,k=b v=2 1200000", "m,k=b v=4 1500000", "m,k=a v=8 3540000")
	c.rollUp("m", "m_1h", time.Hour)
	c.expire("m", hour(2), hour(1))
	c.answers("SELECT v FROM m WHERE k = 'b' AND time > 25m", "")
	c.answers("SELECT sum(v) FROM m WHERE k = 'b' AND time >= 0 AND time < 20m GROUP BY time(10m)", "")
	c.refuses("SELECT v FROM m WHERE k = 'b' AND time >= 25m", "have expired")
	c.refuses("SELECT v FROM m WHERE k = 'b' AND time <= 20m", "have expired")
	c.refuses("SELECT v FROM m WHERE time > 25m", "have expired")
}
