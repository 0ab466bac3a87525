package e2e_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// A laterHistory does something to a table, and returns a check of what must hold from then on.
type laterHistory func(c cluster, rig *fault.Rig, table string) (check func())

// No listing of the bucket can tell what each of these leaves. Only the log can.
var laterHistories = map[string]laterHistory{
	"corrected_beside_a_held_object": func(c cluster, _ *fault.Rig, table string) func() {
		c.write(table, readings(hoursAgo(2), 5))
		c.backUp()
		var last []point
		for range 19 {
			last = readings(hoursAgo(2), 5)
			c.write(table, last)
		}
		c.awaitFewerFiles(table, 20)
		return func() { c.check(holdsExactly(c.ctx(), c.client(), table, time.Second, last)) }
	},
	"corrected_after_a_backfill": func(c cluster, _ *fault.Rig, table string) func() {
		c.keelson("policy", "rollup", table, "--into", table+"_1m", "--window", "1m")
		var minutes [][]point
		for minute := range time.Duration(1440) {
			minutes = append(minutes, readings(hoursAgo(26).Add(minute*time.Minute), 1))
		}
		c.write(table, slices.Concat(minutes...))
		minutes[1400] = readings(minutes[1400][0].at, 1)
		c.write(table, minutes[1400])
		return func() {
			c.check(holdsExactly(c.ctx(), c.client(), table, time.Minute, slices.Concat(minutes...)))
			c.awaitRollups(c.client(), table+"_1m", slices.Concat(minutes...))
		}
	},
	"corrected_after_a_lost_reply": func(c cluster, rig *fault.Rig, table string) func() {
		spoiled := false
		lost := rig.Bucket.Inject(fault.BucketFault{Effect: fault.LoseReply, Match: func(r fault.Request) bool {
			first := !spoiled && r.Method == http.MethodPut && strings.Contains(r.Key, table)
			spoiled = spoiled || first
			return first
		}})
		c.write(table, readings(hoursAgo(2), 5))
		<-lost.Hit
		corrected := readings(hoursAgo(2), 5)
		c.write(table, corrected)
		return func() { c.check(holdsExactly(c.ctx(), c.client(), table, time.Second, corrected)) }
	},
	"deleted_and_loaded_again": func(c cluster, _ *fault.Rig, table string) func() {
		c.write(table, readings(hoursAgo(2), 10))
		c.keelson("delete", table, "--from", "now-1d", "--to", "now", "--yes")
		good := readings(hoursAgo(2), 5)
		c.write(table, good)
		return func() { c.check(holdsExactly(c.ctx(), c.client(), table, time.Second, good)) }
	},
	"written_by_a_writer_that_slept_through_a_delete": func(c cluster, _ *fault.Rig, table string) func() {
		c.write(table, readings(hoursAgo(2), 10))
		leader, later := c.leader(), readings(hoursAgo(2), 1)
		sleeper := c.writersBut(leader)[0]
		sleeper.Freeze()
		c.keelson("delete", table, "--from", "now-1d", "--to", "now", "--yes", "--url", leader.URL())
		sleeper.Thaw()
		c.eventually("the writer that woke saves", func(ctx context.Context) error { return c.postLines(ctx, sleeper, lineProtocol(table, later)) })
		return func() { c.check(holdsExactly(c.ctx(), c.client(), table, time.Second, later)) }
	},
	"erased_from_a_rollup_that_outlived_its_rows": func(c cluster, _ *fault.Rig, table string) func() {
		rollup, points, sold := table+"_1m", readings(hoursAgo(5), 90), turbineNames[0]
		c.keelson("policy", "rollup", table, "--into", rollup, "--window", "1m")
		c.write(table, points)
		c.awaitRollups(c.client(), rollup, points)
		c.keelson("policy", "retention", table, "1h", "--yes")
		c.awaitFewerFiles(table, 1)
		c.keelson("delete", rollup, "--from", hoursAgo(6).Format(time.RFC3339), "--to", hoursAgo(4).Format(time.RFC3339), "--tag", "turbine="+sold, "--yes")
		return func() { c.check(holdsExactly(c.ctx(), c.client(), rollup, time.Minute, except(sold, points))) }
	},
	"begun_from_one_bucket": func(c cluster, _ *fault.Rig, table string) func() {
		expect := func(bucket string, want int) {
			body := strings.NewReader(lineProtocol(table, readings(hoursAgo(2), 1)))
			code, answer, err := c.post(c.ctx(), c.leader().URL()+"/api/v2/write?bucket="+bucket, "text/plain", body)
			if c.check(err); code != want {
				c.t.Fatalf("a write to the bucket %s got %d %s", bucket, code, answer)
			}
		}
		expect("prod", http.StatusNoContent)
		return func() {
			expect("test", http.StatusUnprocessableEntity)
			expect("prod", http.StatusNoContent)
		}
	},
}

func TestTwoRestoresKeepEveryHistoryThatFollowedABackup(t *testing.T) {
	need.Long(t)
	t.Parallel()
	config := local.Config{Writers: 3, Compactors: 1, Flags: shortGrace}
	rig := fault.Attach(&config, fault.Layers{Bucket: true})
	t.Cleanup(rig.Close)
	c := start(t, config)
	c.backUp()
	var checks []func()
	for _, table := range slices.Sorted(maps.Keys(laterHistories)) {
		checks = append(checks, laterHistories[table](c, rig, table))
	}
	for range 2 {
		c.killWriters()
		for _, w := range c.Nodes(model.Writer) {
			c.check(w.Wipe())
		}
		c.restore()
		for _, check := range checks {
			check()
		}
	}
}

func (c cluster) awaitFewerFiles(table string, than int) {
	c.t.Helper()
	c.eventually(table+" has fewer files", func(ctx context.Context) error {
		files, err := list(ctx, c.client(), table)
		if err == nil && len(files) >= than {
			return fmt.Errorf("it has %d", len(files))
		}
		return err
	})
}
