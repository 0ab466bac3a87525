package e2e_test

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// between is the flags of a range that ends just before a time.
func between(from, before time.Time) []string {
	return []string{"--from", stamp(from), "--to", stamp(before.Add(-1))}
}

func without(points []point, gone func(point) bool) []point {
	return slices.DeleteFunc(slices.Clone(points), gone)
}

func (c cluster) awaitExactly(table string, every time.Duration, points []point) {
	c.t.Helper()
	cl := c.client()
	c.eventually(table+" is right", func(ctx context.Context) error { return holdsExactly(ctx, cl, table, every, points) })
}

func (c cluster) wholeUntil(table string) time.Time {
	c.t.Helper()
	listing, err := c.client().List(c.ctx(), model.Selection{Table: table}, model.Freshness{Linearizable: true})
	c.check(err)
	return listing.Read.WholeUntil
}

// delete runs the command, and returns the index of the delete.
func (c cluster) delete(args ...string) string {
	c.t.Helper()
	var saved api.DeleteResponse
	c.check(protojson.Unmarshal([]byte(c.keelson(slices.Concat([]string{"delete", "--yes", "--json"}, args)...)), &saved))
	return fmt.Sprint(saved.Index)
}

func TestSeveralRollupsOfATableAreRunPausedAndDroppedApart(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	early, late := readings(hoursAgo(5), 90), readings(hoursAgo(3), 90)
	c.write("wind", slices.Concat(early, late))
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.keelson("policy", "rollup", "wind_1m", "--into", "wind_1h", "--window", "1h")
	c.keelson("policy", "rollup", "wind", "--into", "recent", "--window", "5m", "--from", stamp(hoursAgo(4)))
	c.keelson("policy", "stripe", "wind", "turbine")
	_, _, err := c.post(c.ctx(), c.leader().URL()+"/api/v2/write?bucket=prod", "text/plain", strings.NewReader("solar power=1"))
	c.check(err)
	c.try("policy", "list", "--table", "solar").expect(t, 0, "solar takes rows from", "prod")
	c.awaitExactly("wind_1h", time.Hour, slices.Concat(early, late))
	c.awaitExactly("recent", 5*time.Minute, late)
	if raw, top := c.wholeUntil("wind"), c.wholeUntil("wind_1h"); !raw.IsZero() || top.Before(hoursAgo(1)) {
		t.Errorf("the raw table is whole until %v, and the top tier until %v", raw, top)
	}

	c.try("policy", "pause", "rollup", "wind").expect(t, 1, "nothing was changed", "recent, wind_1m")
	c.keelson("policy", "pause", "rollup", "wind", "--into", "wind_1m")
	more := readings(hoursAgo(2), 30)
	c.write("wind", more)
	c.awaitExactly("recent", 5*time.Minute, slices.Concat(late, more))
	if until := c.wholeUntil("wind_1h"); !until.Equal(more[0].at) {
		t.Errorf("above a paused rollup, the top tier is whole until %v, want %v", until, more[0].at)
	}
	c.try("files", "wind_1h").expect(t, 0, "whole until "+stamp(more[0].at))
	c.try("policy").expect(t, 0, "waits for wind_1m", "wind is striped by turbine", "from "+stamp(late[0].at.Add(-time.Hour)))
	c.keelson("policy", "resume", "rollup", "wind", "--into", "wind_1m")
	c.awaitExactly("wind_1h", time.Hour, slices.Concat(early, late, more))

	c.try("drop", "wind", "--yes").expect(t, 1, "clear that rollup first")
	c.try("drop", "recent").expect(t, 1, "nothing was changed", "--yes")
	drop := []string{"drop", "recent", "--yes", "--id", model.NewID().String()}
	dropped := c.keelson(drop...)
	c.eventually("the table is gone", func(context.Context) error {
		return c.try("drop", "recent", "--dry-run").is(1, "no file and no policy")
	})
	c.try(drop...).expect(t, 0, dropped)
	c.keelson("policy", "clear", "rollup", "wind")
	c.keelson("drop", "wind", "--yes")
	c.awaitFileCount("wind", 0)
	c.awaitExactly("wind_1h", time.Hour, slices.Concat(early, late, more))
	c.try("history").expect(t, 0, `pause rollup into "wind_1m"`, "drop the table", `stripe by "turbine"`)
}

func TestADeleteIsFollowedUntilNoObjectHoldsItsRows(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: append([]string{"--id-horizon", "10s"}, shortGrace...)})
	points := readings(hoursAgo(2), 120)
	c.write("wind", points)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.awaitRollups(c.client(), "wind_1m", points)
	all := slices.Concat([]string{"delete", "wind"}, between(hoursAgo(3), hoursAgo(0)))

	c.try(append(all, "--tag", "power=7", "--dry-run")...).expect(t, 0, "no row matches", `"power" is a field`)
	c.try(append(all, "--tag", "turbine=nroth", "--yes")...).expect(t, 0, "no row matches", "matched no row")
	rehearsed := c.try(append(all, "--tag", "turbine=north", "--dry-run")...).expect(t, 0, "120 of its 480 rows", "rollup wind_1m", "2 of its 8 rows")
	if strings.Contains(rehearsed.err, "Warning") {
		t.Errorf("a delete that matches rows is warned of: %s", rehearsed.err)
	}

	before := slices.Concat(c.files("wind"), c.files("wind_1m"))
	c.try(append(all, "--tag", "turbine=north", "--yes", "--wait")...).expect(t, 0, "removed 120 rows from wind.", "removed 2 rows from wind_1m.", "may still hold")
	c.awaitRollups(c.client(), "wind_1m", without(points, func(p point) bool { return p.turbine == "north" }))
	orphan := model.File{Key: path.Join(path.Dir(before[0].Key), model.NewID().String()+".parquet")}
	_, err := c.objects().Create(c.ctx(), orphan.Key, []byte("the first attempt at a write"))
	c.check(err)
	before = append(before, orphan)
	c.keelson("job", "hold-sweep")
	index := c.delete(slices.Concat(all[1:], []string{"--tag", "turbine=east"})...)
	c.eventually("the delete names the sweep", func(context.Context) error { return c.try("job", "deletes", index).is(0, "the sweep, which is held") })
	c.keelson("job", "release-sweep")
	c.eventually("the delete is erased", func(context.Context) error {
		return c.try("job", "deletes", index).is(0, "removed 120 rows from wind.", "No object in the bucket holds its rows")
	})
	for _, file := range before {
		if _, _, err := c.objects().Get(c.ctx(), file.Key); err == nil {
			t.Errorf("%s is still in the bucket", file.Key)
		}
	}
	c.try("job", "deletes", "1").expect(t, 1, "no delete is remembered")
}

func TestAFrozenWindowIsCutOrReloadedOnlyOnPurpose(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	first := hoursAgo(3)
	points := readings(first, 180)
	c.write("wind", points)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.keelson("policy", "retention", "wind", "1h", "--yes")
	c.awaitFileCount("wind", 0)
	c.awaitRollups(c.client(), "wind_1m", points)

	cutting := slices.Concat([]string{"delete", "wind", "--yes"}, between(first.Add(30*time.Second), first.Add(2*time.Minute)))
	c.try(append(cutting, "--tag", "turbine=north")...).expect(t, 1, "nothing was changed", "--cut-windows")
	c.try(append(cutting, "--tag", "turbine=north", "--cut-windows", "keep")...).expect(t, 0, "wind_1m goes on counting")
	c.keelson(append(cutting, "--tag", "turbine=east", "--cut-windows", "widen")...)
	points = without(points, func(p point) bool {
		minute := p.at.Sub(first) / time.Minute
		return p.turbine == "north" && minute == 1 || p.turbine == "east" && minute <= 1
	})
	c.awaitRollups(c.client(), "wind_1m", points)

	third := first.Add(2 * time.Minute)
	reopen := slices.Concat([]string{"policy", "reopen", "wind"}, between(third, third.Add(time.Minute)))
	c.try(append(reopen, "--yes")...).expect(t, 1, "lengthen or clear its retention")
	c.keelson("policy", "retention", "wind", "1d")
	reloaded := readings(third, 45)
	if err := c.postLines(c.ctx(), c.leader(), lineProtocol("wind", reloaded)); err == nil || !strings.Contains(err.Error(), "reopen") {
		t.Fatalf("a write into a frozen window: %v", err)
	}
	c.try(reopen...).expect(t, 1, "rollup wind_1m", "--yes")
	c.keelson(append(reopen, "--yes")...)
	c.write("wind", reloaded)
	c.awaitRollups(c.client(), "wind_1m", append(without(points, func(p point) bool { return !p.at.Before(third) }), reloaded...))
}
