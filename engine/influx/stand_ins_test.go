package influx_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

const day = 24 * time.Hour

func hour(n int) time.Time { return time.Unix(int64(n)*3600, 0) }

// writeHours gives the table wind the value 1 in the middle of each of the first hours of 1970.
func (c cluster) writeHours(hours int) {
	var lines []string
	for n := range hours {
		lines = append(lines, fmt.Sprintf("wind,turbine=t1 kw=1 %d", hour(n).Add(30*time.Minute).UnixMilli()))
	}
	c.write(lines...)
}

func (c cluster) clearPolicy(table, kind, into string) error {
	_, err := c.Maintenance.ClearPolicy(c.t.Context(), connect.NewRequest(&api.PolicyRequest{Id: model.NewID().String(), Table: table, Kind: kind, Into: into, Erase: c.undoes}))
	return err
}

func (s server) warns(statement, want, phrase string) {
	s.t.Helper()
	if got := s.ask(statement); spell(got) != want || !strings.Contains(fmt.Sprint(got.Messages), phrase) {
		s.t.Errorf("%s\n got %s, %v\nwant %s, with %q", statement, spell(got), got.Messages, want, phrase)
	}
}

// rolledUpByDay returns a cluster whose table wind has a point in each hour of two days.
func rolledUpByDay(t *testing.T) cluster {
	t.Parallel()
	c := startCluster(t)
	c.writeHours(48)
	c.rollUp("wind", "wind_1d", day)
	c.awaitWhole("wind_1d", hour(48))
	return c
}

func TestADroppedTableDoesNotAnswerFromItsRollup(t *testing.T) {
	c := rolledUpByDay(t)
	check(t, c.clearPolicy("wind", "rollup", ""))
	_, err := c.Maintenance.DropTable(t.Context(), connect.NewRequest(&api.DropTableRequest{Id: model.NewID().String(), Table: "wind"}))
	check(t, err)
	c.answers("SELECT count(kw) FROM wind", "")
	c.write("wind rpm=1 0", fmt.Sprint("wind rpm=2 ", hour(100).UnixMilli()))
	c.answers("SELECT * FROM wind", "wind [0 1] [360000000 2]")
	_, err = c.Maintenance.SetRollup(t.Context(), connect.NewRequest(&api.SetRollupRequest{Id: model.NewID().String(), Table: "wind", Into: "wind_1d", Window: durationpb.New(day)}))
	if err == nil || !strings.Contains(err.Error(), "could not count") {
		t.Errorf("the rollup is set again over a point that it cannot count: %v", err)
	}
	c.expire("wind", hour(72), hour(48))
	c.answers("SELECT count(rpm), count(kw::float) FROM wind", "wind [0 1 <nil>]")
	c.answers("SHOW SERIES", "[wind]")
	c.answers("SELECT count(kw) FROM wind_1d", "wind_1d [0 48]")
}

func TestADroppedTableIsNotListedWhileItsDropCanBeUndone(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := newCluster(t, t.TempDir)
	c.undoes = true
	c.start(t, keelson.Config{Role: model.Reader})
	drop := func(table string) uint64 {
		reply, err := c.Maintenance.DropTable(t.Context(), connect.NewRequest(&api.DropTableRequest{Id: model.NewID().String(), Table: table}))
		check(t, err)
		return reply.Msg.Index
	}
	c.write("solar kw=1 1", "wind,turbine=t1 kw=1 1")
	c.rollUp("wind", "wind_1h", time.Hour)
	c.comesToAnswer("SELECT count(kw) FROM wind_1h", "wind_1h [0 1]")
	drop("wind_1h")
	c.answers("SHOW MEASUREMENTS", "measurements [solar] [wind]")
	drop("wind")
	solar := drop("solar")
	c.answers("SHOW MEASUREMENTS", "")
	c.answers("SHOW FIELD KEYS FROM wind", "")
	c.write("wind kw=2 2")
	c.answers("SELECT kw FROM wind", "wind [2 2]")
	c.answers("SHOW MEASUREMENTS", "measurements [wind]")
	_, err := c.Maintenance.Undo(t.Context(), connect.NewRequest(&api.UndoRequest{Id: model.NewID().String(), Indexes: []uint64{solar}}))
	check(t, err)
	c.answers("SHOW MEASUREMENTS", "measurements [solar] [wind]")
}

func TestAClearedRollupHidesNoNewerPoint(t *testing.T) {
	c := rolledUpByDay(t)
	check(t, c.clearPolicy("wind", "rollup", ""))
	c.expire("wind", hour(13), hour(12))
	c.answers("SELECT count(kw) FROM wind", "wind [0 48]")
	c.write(fmt.Sprint("wind,turbine=t2 kw=500 ", hour(44).UnixMilli()))
	c.expire("wind", hour(37), hour(24))
	c.answers("SELECT sum(kw) FROM wind", "wind [0 548]")
	c.answers("SELECT sum(kw) FROM wind WHERE turbine = 't2'", "wind [0 500]")
	c.answers("SELECT sum(kw) FROM wind WHERE time >= 42h", "wind [151200000 506]")
	c.expire("wind", hour(49), hour(48))
	c.refuses("SELECT sum(kw) FROM wind", "deleted or overwritten")
	c.answers("SELECT sum(kw) FROM wind WHERE time < 1d", "wind [0 24]")
}

func TestAPartialWindowStandsInOnlyForTablesThatAgreeWithIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.writeHours(24)
	c.expire("wind", hour(6).Add(time.Minute), hour(6))
	c.rollUp("wind", "wind_1h", time.Hour)
	c.rollUp("wind", "wind_1d", day)
	c.expire("wind", hour(48), hour(24))
	c.answers("SELECT count(kw) FROM wind WHERE time >= 0 AND time < 24h GROUP BY time(12h)", "wind [0 6] [43200000 12]")
	c.expire("wind_1h", hour(9), hour(8))
	c.refuses("SELECT count(kw) FROM wind", "may each hold points that the other lacks")
	c.answers("SELECT count(kw) FROM wind WHERE time >= 12h", "wind [43200000 12]")
}

func TestAKeptWindowShowsNoDeletedPoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.writeHours(24)
	c.write("wind,turbine=t2 kw=9999 5")
	c.rollUp("wind", "wind_1h", time.Hour)
	c.rollUp("wind_1h", "wind_1d", day)
	c.expire("wind_1h", hour(48), hour(24))
	c.awaitWhole("wind_1d", hour(24))
	c.expire("wind_1h", hour(48), hour(24))
	_, err := c.Maintenance.Delete(t.Context(), connect.NewRequest(&api.DeleteRequest{
		Id: model.NewID().String(), Table: "wind", MinTime: api.TimeOf(0), MaxTime: api.TimeOf(int64(time.Second)), CutWindows: "keep",
	}))
	check(t, err)
	c.answers("SELECT sum(kw) FROM wind", "wind [0 24]")
	c.answers("SHOW SERIES", "[wind,turbine=t1]")
	c.expire("wind", hour(48), hour(24))
	c.refuses("SELECT sum(kw) FROM wind", "may also count points that were deleted")
	c.refuses("SHOW SERIES", "may also count points that were deleted")
	c.answers("SELECT sum(kw) FROM wind_1d", "wind_1d [0 10023]")
}

func TestARangeNeverCountsAllOfAWindowThatItCuts(t *testing.T) {
	c := rolledUpByDay(t)
	c.expire("wind", hour(72), hour(48))
	c.refuses("SELECT count(kw) FROM wind WHERE time >= 6h", "time >= '1970-01-01T00:00:00Z'")
	c.refuses("SELECT last(kw) FROM wind WHERE time < 6h", "time < '1970-01-02T00:00:00Z'")
	c.refuses("SELECT cumulative_sum(count(kw)) FROM wind WHERE time >= 6h AND time < 2d GROUP BY time(1d)", "cuts the window")
	c.answers("SELECT count(kw) FROM wind WHERE time > 0 AND time <= 1d", "wind [0 24]")
	c.answers("SELECT last(kw) FROM wind WHERE time >= 30h", "wind [171000000 1]")
	c.warns("SELECT count(kw) FROM wind WHERE time >= 6h AND time < 2d GROUP BY time(1d)", "wind [86400000 24]", "left out")
	c.warns("SELECT count(kw) FROM wind WHERE time >= 0 AND time < 30h GROUP BY time(1d)", "wind [0 24]", "left out")
	c.warns("SELECT sum(n) FROM (SELECT count(kw) AS n FROM wind GROUP BY turbine) WHERE time >= 6h AND time < 2d GROUP BY time(1d)", "wind [86400000 24]", "left out")
	c.answers("SELECT max(kw) FROM wind", "wind [1800000 1]")
}

func TestACopyOfARollupAnswersAsTheRollupDoes(t *testing.T) {
	c := rolledUpByDay(t)
	_, err := c.Recovery.CopyFiles(t.Context(), connect.NewRequest(&api.CopyFilesRequest{
		Id: model.NewID().String(), Into: "copy", First: true, Window: durationpb.New(day), Files: api.FilesOf(c.list(t.Context(), "wind_1d", model.AllTime()).Files),
	}))
	check(t, err)
	for _, columns := range []string{"kw", "kw::float", "*", "median(kw)"} {
		c.refuses("SELECT "+columns+" FROM copy", "has no single points")
	}
	c.refuses("SELECT count(kw) FROM copy WHERE time < 6h", "cuts")
	c.answers("SELECT last(kw) FROM copy", "copy [171000000 1]")
	if r := c.offer("/write", "copy,turbine=t1 kw=1 1"); !strings.Contains(r.body, "copy of a rollup") {
		t.Errorf("a point got %d %s", r.status, r.body)
	}
	_, err = c.Maintenance.SetRollup(t.Context(), connect.NewRequest(&api.SetRollupRequest{Id: model.NewID().String(), Table: "copy", Into: "odd", Window: durationpb.New(36 * time.Hour)}))
	if err == nil || !strings.Contains(err.Error(), "not a multiple") {
		t.Fatalf("a rollup that cuts its windows: %v", err)
	}
	for _, step := range []struct{ cut, left string }{{"", "copy [0 48]"}, {"keep", "copy [0 24]"}, {"widen", ""}} {
		order := &api.DeleteRequest{Id: model.NewID().String(), Table: "copy", MinTime: api.TimeOf(0), MaxTime: api.TimeOf(hour(30).UnixNano()), CutWindows: step.cut}
		for attempt := range 2 {
			if _, err := c.Maintenance.Delete(t.Context(), connect.NewRequest(order)); (err != nil) != (step.cut == "") {
				t.Errorf("attempt %d of a delete with cutWindows %q: %v", attempt, step.cut, err)
			}
		}
		c.answers("SELECT count(kw::float) FROM copy", step.left)
	}
}

func TestShowNamesNoSeriesFromOutsideARangeThatCutsAWindow(t *testing.T) {
	c := rolledUpByDay(t)
	c.write("wind,turbine=early kw=1 0", fmt.Sprint("wind,site=late rpm=1 ", hour(47).UnixMilli()))
	c.expire("wind", hour(72), hour(48))
	c.answers("SHOW SERIES WHERE time >= 6h", "[wind,site=late] [wind,turbine=t1]")
	c.answers("SHOW SERIES WHERE time >= 6h AND time < 30h", "[wind,turbine=t1]")
	c.answers("SHOW TAG VALUES WITH KEY = turbine WHERE time < 6h", "wind [turbine early] [turbine t1]")
	c.answers("SHOW SERIES FROM wind_1d WHERE time >= 6h AND time < 1d", "[wind_1d,turbine=t1]")
	c.answers("SHOW SERIES FROM wind_1d WHERE time >= 1d AND time < 30h", "[wind_1d,turbine=t1]")
	c.refuses("SHOW SERIES WHERE time >= 6h AND time < 7h", "cuts the window")
}

func TestATotalIsAnsweredWhereACutWindowCannotChangeIt(t *testing.T) {
	c := rolledUpByDay(t)
	c.write(fmt.Sprint("wind,turbine=t1 kw=9 ", hour(100).UnixMilli()), "wind,turbine=early kw=50 0")
	c.expire("wind", hour(72), hour(48))
	c.answers("SELECT max(kw) FROM wind WHERE time >= 6h", "wind [360000000 9]")
	c.answers("SELECT first(kw) FROM wind WHERE time < 30h", "wind [0 50]")
	c.answers("SELECT count(n) FROM (SELECT count(kw) AS n FROM wind WHERE time >= 6h GROUP BY turbine)", "wind [0 1]")
	c.answers("SELECT sum(n) FROM (SELECT min(kw) AS n FROM wind WHERE time >= 6h GROUP BY turbine)", "wind [0 1]")
	c.refuses("SELECT min(kw) FROM wind WHERE time >= 6h", "cuts the window")
	if got := c.askNearest("SELECT min(kw) FROM wind WHERE time >= 6h"); spell(got) != "wind [88200000 1]" || !strings.Contains(fmt.Sprint(got.Messages), "may have been reached before") {
		t.Errorf("the nearest min is %s, with %v", spell(got), got.Messages)
	}
	c.refuses("SELECT mean(kw) FROM wind WHERE time >= 6h", "cuts the window")
	c.refuses("SELECT count(n) FROM (SELECT count(kw) AS n FROM wind WHERE time >= 6h) WHERE n > 30", "cuts the window")
}

func TestALatePointUnderAClearedRollupIsCountedOnceThatIsSetAgain(t *testing.T) {
	c := rolledUpByDay(t)
	check(t, c.clearPolicy("wind", "rollup", ""))
	c.write(fmt.Sprint("wind,turbine=t2 kw=1 ", hour(44).UnixMilli()))
	c.expire("wind", hour(37), hour(24))
	c.rollUp("wind", "wind_1d", day)
	c.expire("wind", hour(72), hour(48))
	c.answers("SELECT count(kw) FROM wind_1d", "wind_1d [0 49]")
}

func TestALatePointThatAClearedRollupCouldNeverCountIsRefused(t *testing.T) {
	c := rolledUpByDay(t)
	check(t, c.clearPolicy("wind", "rollup", ""))
	c.expire("wind", hour(13), hour(12))
	lines := fmt.Sprintf("wind,turbine=t2 kw=1 %d\nwind,turbine=t2 kw=1 %d", hour(20).UnixNano(), hour(30).UnixNano())
	if r := c.offer("/write?db=grid", lines); r.status != http.StatusBadRequest || !strings.Contains(r.body, "saved 1 of 2") {
		t.Errorf("got %d %s", r.status, r.body)
	}
	c.rollUp("wind", "wind_1d", day)
	c.expire("wind", hour(72), hour(48))
	c.answers("SELECT count(kw) FROM wind", "wind [0 49]")
}
