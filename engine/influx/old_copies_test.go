package influx_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/model"
)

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

// refusesToCutTheLastWindow asks in both ways for a range that begins within that.
func (c cluster) refusesToCutTheLastWindow(t *testing.T) {
	c.refuses("SELECT count(kw) FROM copy WHERE time >= 30h", "cuts the window")
	request := &api.QueryRequest{Table: "copy", Field: "kw", MinTime: api.TimeOf(hour(30).UnixNano())}
	if _, err := c.Query.Query(t.Context(), connect.NewRequest(request)); err == nil || !strings.Contains(err.Error(), "cuts the window") {
		t.Errorf("a range that begins within the last window gives %v", err)
	}
}

func TestAnOlderCopyWithAnEarlierRawPointMissesNoWindowThatIsCut(t *testing.T) {
	c := withEarlierPointInOlderCopy(t)
	c.answers("SELECT count(kw) FROM copy", "copy [0 49]")
	c.refusesToCutTheLastWindow(t)
}

func TestALaterPointInAnOlderCopyHidesNoWindowThatIsCut(t *testing.T) {
	c := withPointInOlderCopy(t, 60)
	c.answers("SELECT count(kw) FROM copy WHERE time >= 2d", "copy [172800000 1]")
	c.refusesToCutTheLastWindow(t)
}

func TestAnEarlierRawPointInAnOlderCopyOfARollupLetsNoDeleteCutAWindow(t *testing.T) {
	c := withEarlierPointInOlderCopy(t)
	erase := func(from, to int) error {
		_, err := c.Maintenance.Delete(t.Context(), connect.NewRequest(&api.DeleteRequest{
			Id: model.NewID().String(), Table: "copy", MinTime: api.TimeOf(hour(from).UnixNano()), MaxTime: api.TimeOf(hour(to).UnixNano()),
		}))
		return err
	}
	for _, err := range []error{erase(23, 25), erase(30, 31), erase(-3, 1)} {
		if api.RefusalIn(err) == nil || !strings.Contains(err.Error(), "may cut one") {
			t.Fatalf("a delete that cuts a window gives %v", err)
		}
	}
	check(t, erase(-3, -1))
	c.answers("SELECT count(kw) FROM copy", "copy [0 48]")
}

func TestARollupOfAnOlderCopyHidesNoWindowThatIsCut(t *testing.T) {
	c := withOlderCopy(t)
	c.rollUp("copy", "halves", day/2)
	c.awaitWhole("halves", hour(48))
	for _, table := range []string{"copy", "halves"} {
		c.refuses("SELECT count(kw) FROM "+table+" WHERE time >= 0 AND time < 2d GROUP BY time(12h)", "cuts the window")
		c.refuses("SELECT count(kw) FROM "+table+" WHERE time >= 12h AND time < 1d", "cuts the window")
		c.answers("SELECT count(kw) FROM "+table+" WHERE time >= 0 AND time < 2d GROUP BY time(1d)", table+" [0 24] [86400000 24]")
	}
}

func TestARollupOfWholeWindowsOfAnOlderCopyAnswers(t *testing.T) {
	c := withOlderCopy(t)
	c.rollUp("copy", "pairs", 2*day)
	c.awaitWhole("pairs", hour(48))
	for _, table := range []string{"copy", "pairs"} {
		c.answers("SELECT count(kw) FROM "+table, table+" [0 48]")
		c.answers("SELECT count(kw) FROM "+table+" WHERE time >= 0 AND time < 2d GROUP BY time(2d)", table+" [0 48]")
	}
}

func TestARollupOfAnOlderCopyThatHasExpiredHidesNoWindowThatIsCut(t *testing.T) {
	c := withOlderCopy(t)
	c.rollUp("copy", "halves", day/2)
	c.awaitWhole("halves", hour(48))
	c.expire("copy", hour(72), hour(48))
	request := &api.QueryRequest{Table: "halves", Field: "kw", MinTime: api.TimeOf(hour(12).UnixNano()), MaxTime: api.TimeOf(hour(24).UnixNano() - 1)}
	var wrong error
	if _, err := c.Query.Query(t.Context(), connect.NewRequest(request)); err == nil {
		wrong = errors.New("half of a window of the copy is answered")
	}
	known.Bug(t, wrong)
}
