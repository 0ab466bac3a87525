package influx_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// withOlderCopy adds the table copy, as level 5 made it from wind_1d.
func withOlderCopy(t *testing.T) cluster {
	c := rolledUpByDay(t)
	_, err := c.Recovery.CopyFiles(t.Context(), connect.NewRequest(&api.CopyFilesRequest{
		Id: model.NewID().String(), Into: "copy", First: true, Files: api.FilesOf(c.list(t.Context(), "wind_1d", model.AllTime()).Files),
	}))
	check(t, err)
	return c
}

func (c cluster) declare(table string, window time.Duration) error {
	_, err := c.Maintenance.DeclareWindow(c.t.Context(), connect.NewRequest(&api.DeclareWindowRequest{Id: model.NewID().String(), Table: table, Window: durationpb.New(window)}))
	return err
}

func (c cluster) deleteHours(table string, from, to int, cut string) error {
	_, err := c.Maintenance.Delete(c.t.Context(), connect.NewRequest(&api.DeleteRequest{
		Id: model.NewID().String(), Table: table, MinTime: api.TimeOf(hour(from).UnixNano()), MaxTime: api.TimeOf(hour(to).UnixNano() - 1), CutWindows: cut,
	}))
	return err
}

func (c cluster) offerRollup(table, into string, window time.Duration) error {
	_, err := c.Maintenance.SetRollup(c.t.Context(), connect.NewRequest(&api.SetRollupRequest{Id: model.NewID().String(), Table: table, Into: into, Window: durationpb.New(window)}))
	return err
}

func (c cluster) queryFrom(table string, fromHour int) error {
	_, err := c.Query.Query(c.t.Context(), connect.NewRequest(&api.QueryRequest{Table: table, Field: "kw", MinTime: api.TimeOf(hour(fromHour).UnixNano())}))
	return err
}

func refused(t *testing.T, err error, why string) {
	t.Helper()
	if api.RefusalIn(err) == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("got %v, want a refusal with %q", err, why)
	}
}

func TestAnOlderCopyOfARollupTakesNoWriteUntilItIsDropped(t *testing.T) {
	c := withOlderCopy(t)
	for _, at := range []int{-1, 1, 100} {
		if r := c.offer("/write", fmt.Sprint("copy,turbine=t1 kw=1 ", hour(at).UnixNano())); r.status != http.StatusBadRequest || !strings.Contains(r.body, "copy of a rollup") {
			t.Errorf("a point at hour %d got %d %s", at, r.status, r.body)
		}
	}
	_, err := c.Maintenance.DropTable(t.Context(), connect.NewRequest(&api.DropTableRequest{Id: model.NewID().String(), Table: "copy"}))
	check(t, err)
	c.write("copy,turbine=t1 kw=1 1")
	c.answers("SELECT count(kw) FROM copy", "copy [0 1]")
}

func withPointInOlderCopy(t *testing.T, atHour int) cluster {
	c := withOlderCopy(t)
	c.write(fmt.Sprint("stray,turbine=t1 kw=1 ", hour(atHour).UnixMilli()))
	_, err := c.Recovery.CopyFiles(t.Context(), connect.NewRequest(&api.CopyFilesRequest{ // as if the last release had taken that write
		Id: model.NewID().String(), Into: "copy", Files: api.FilesOf(c.list(t.Context(), "stray", model.AllTime()).Files),
	}))
	check(t, err)
	return c
}

func withEarlierPointInOlderCopy(t *testing.T) cluster { return withPointInOlderCopy(t, -2) }

func TestAnOlderCopyWithAnEarlierRawPointTakesNoWrite(t *testing.T) {
	r := withEarlierPointInOlderCopy(t).offer("/write", fmt.Sprint("copy,turbine=t1 kw=1 ", hour(1).UnixNano()))
	if r.status != http.StatusBadRequest || !strings.Contains(r.body, "copy of a rollup") {
		t.Errorf("a point that its window may count already gets %d %s", r.status, r.body)
	}
}

// eachOlderCopy tries one with no raw point, with one before its windows, and with one after them.
func eachOlderCopy(t *testing.T, test func(t *testing.T, c cluster)) {
	t.Run("plain", func(t *testing.T) { test(t, withOlderCopy(t)) })
	t.Run("earlier", func(t *testing.T) { test(t, withEarlierPointInOlderCopy(t)) })
	t.Run("later", func(t *testing.T) { test(t, withPointInOlderCopy(t, 60)) })
}

func TestAnOlderCopyIsRefusedUntilItsWindowIsDeclared(t *testing.T) {
	eachOlderCopy(t, func(t *testing.T, c cluster) {
		const cure = "keelson policy window"
		for _, what := range []string{"count(kw)", "last(kw)", "kw"} {
			for _, when := range []string{"", " WHERE time < 6h", " WHERE time >= 30h", " WHERE time >= 30h AND time < 31h"} {
				c.refuses("SELECT "+what+" FROM copy"+when, cure)
			}
		}
		refused(t, c.queryFrom("copy", 30), cure)
		refused(t, c.offerRollup("copy", "halves", day/2), cure)
		for _, cut := range []string{"", "keep", "widen"} {
			refused(t, c.deleteHours("copy", 0, 6, cut), cure)
		}
		c.answers("SELECT count(kw) FROM wind", "wind [0 48]")
		c.answers("SHOW FIELD KEYS FROM wind", "wind [kw float]")
	})
}

func TestAnOlderCopyWithADeclaredWindowCutsNone(t *testing.T) {
	eachOlderCopy(t, func(t *testing.T, c cluster) {
		check(t, c.declare("copy", day))
		check(t, c.declare("copy", day))
		c.answers("SELECT count(kw) FROM copy WHERE time >= 0 AND time < 2d GROUP BY time(1d)", "copy [0 24] [86400000 24]")
		for _, rest := range []string{"time < 6h", "time >= 6h", "time >= 30h", "time >= 0 AND time < 2d GROUP BY time(6h)"} {
			c.refuses("SELECT count(kw) FROM copy WHERE "+rest, "window")
		}
		refused(t, c.queryFrom("copy", 30), "window")
		refused(t, c.offerRollup("copy", "halves", day/2), "not a multiple")
		refused(t, c.deleteHours("copy", 23, 25, ""), "cuts its window")
		check(t, c.deleteHours("copy", 24, 48, ""))
		c.answers("SELECT count(kw) FROM copy WHERE time >= 0 AND time < 2d", "copy [0 24]")
	})
}

func TestTheRawPointsOfADeclaredCopyStillCount(t *testing.T) {
	c := withEarlierPointInOlderCopy(t)
	check(t, c.declare("copy", day))
	c.answers("SELECT count(kw) FROM copy", "copy [0 49]")
}

func TestARollupOfWholeWindowsOfAnOlderCopyAnswers(t *testing.T) {
	c := withOlderCopy(t)
	check(t, c.declare("copy", day))
	c.rollUp("copy", "pairs", 2*day)
	c.awaitWhole("pairs", hour(48))
	for _, table := range []string{"copy", "pairs"} {
		c.answers("SELECT count(kw) FROM "+table, table+" [0 48]")
		c.answers("SELECT count(kw) FROM "+table+" WHERE time >= 0 AND time < 2d GROUP BY time(2d)", table+" [0 48]")
	}
}

// withHalvesOfOlderCopy has a rollup whose windows cut those of the copy.
func withHalvesOfOlderCopy(t *testing.T) cluster {
	c := rolledUpByDay(t)
	c.rollUp("copy", "halves", day/2) // The last release took this order after the copy too.
	_, err := c.Recovery.CopyFiles(t.Context(), connect.NewRequest(&api.CopyFilesRequest{
		Id: model.NewID().String(), Into: "copy", Files: api.FilesOf(c.list(t.Context(), "wind_1d", model.AllTime()).Files),
	}))
	check(t, err)
	c.awaitWhole("halves", hour(48))
	return c
}

func TestARollupOfAnOlderCopyThatHasExpiredHidesNoWindowThatIsCut(t *testing.T) {
	c := withHalvesOfOlderCopy(t)
	c.retain("copy", hour(72))
	eventually(t, func(ctx context.Context) error {
		listed, err := c.Maintenance.ListJobs(ctx, connect.NewRequest(&api.ListJobsRequest{Table: "copy"}))
		if err == nil && !strings.Contains(listed.Msg.String(), "keelson policy window") {
			return fmt.Errorf("the retention does not wait for the window: %v", listed.Msg)
		}
		return err
	})
	check(t, c.clearPolicy("copy", "rollup", ""))
	_, err := c.Maintenance.DropTable(t.Context(), connect.NewRequest(&api.DropTableRequest{Id: model.NewID().String(), Table: "copy"}))
	refused(t, err, "keelson policy window")
	refused(t, c.queryFrom("halves", 12), "keelson policy window")
}

func TestARollupOfAnOlderCopyHidesNoWindowThatIsCut(t *testing.T) {
	c := withHalvesOfOlderCopy(t)
	c.refuses("SELECT count(kw) FROM halves WHERE time >= 12h AND time < 1d", "keelson policy window")
	refused(t, c.queryFrom("halves", 12), "keelson policy window")
	refused(t, c.declare("copy", day), `rollup "halves" has windows of 12h0m0s, which cut`)
}

func TestAWindowIsDeclaredOnlyWhereItCanBeTrue(t *testing.T) {
	c := withOlderCopy(t)
	for _, table := range []string{"wind", "wind_1d", "absent"} {
		refused(t, c.declare(table, day), "is not the copy of a rollup")
	}
	for _, window := range []time.Duration{0, -day, time.Nanosecond} {
		refused(t, c.declare("copy", window), "window")
	}
	refused(t, c.declare("copy", 7*time.Hour), "begins at 1970-01-02")
	refused(t, c.declare("copy", 2*day), "begins at 1970-01-02")
	check(t, c.declare("copy", day))
	refused(t, c.declare("copy", time.Hour), "cannot change")
}

func TestASeriesIsErasedFromAnOlderCopyWithNoDeclaration(t *testing.T) {
	c, all := withOlderCopy(t), model.AllTime()
	_, err := c.Maintenance.Delete(t.Context(), connect.NewRequest(&api.DeleteRequest{
		Id: model.NewID().String(), Table: "copy", MinTime: api.TimeOf(all.Min), MaxTime: api.TimeOf(all.Max), Tags: map[string]string{"turbine": "t1"},
	}))
	check(t, err)
}
