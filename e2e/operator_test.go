package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

func TestResumingARetentionAsksBeforeMuchExpires(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	_, err := c.client().Commit(c.ctx(), adding(foreignFile("old", hoursAgo(48)), foreignFile("old", hoursAgo(49))))
	c.check(err)
	c.keelson("policy", "retention", "old", "10d")
	c.keelson("policy", "pause", "retention", "old")
	c.try("policy", "resume", "retention", "old", "--dry-run").expect(t, 0, "0 of the table's 2 files")
	c.keelson("policy", "retention", "old", "1d", "--yes")
	c.try("policy", "resume", "retention", "old").expect(t, 1, "2 of the table's 2 files", "--yes")
	c.keelson("policy", "resume", "retention", "old", "--yes")
	c.awaitFileCount("old", 0)
}

func TestAuditAcceptsAFileThatStatesNoSize(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	file := foreignFile("logs", time.Now())
	file.Bytes = 0
	_, err := c.objects().Create(c.ctx(), file.Key, []byte("some rows"))
	c.check(err)
	_, err = c.client().Commit(c.ctx(), adding(file))
	c.check(err)
	c.keelson("audit")
}

func TestTheManualsQueryOfARollupIsAnswered(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	manual, err := os.ReadFile("../docs/reference/points.md")
	c.check(err)
	// Each minute has points, so a bound inside any of them would cut a window.
	var lines strings.Builder
	for minute := range time.Duration(90) {
		fmt.Fprintf(&lines, "turbines,site=s0 power=1 %d\n", time.Now().Add(-(minute+2)*time.Minute).UnixNano())
	}
	c.check(c.postLines(c.ctx(), c.leader(), lines.String()))
	c.keelson("policy", "rollup", "turbines", "--into", "turbines_1m", "--window", "1m")
	c.eventually("all is rolled up", func(context.Context) error { return c.try("query", "turbines_1m", "power").is(0, " 90 ") })
	c.try(strings.Fields(string(regexp.MustCompile(`keelson (query turbines_1m .*)`).FindSubmatch(manual)[1]))...).expect(t, 0, "s0")
}

func TestHistoryNamesWhoMovedTheLead(t *testing.T) {
	need.Long(t)
	t.Parallel()
	// A successor that a pause of the machine deposes at once leaves no term in the log.
	c := start(t, local.Config{Writers: 3, TLS: true, Flags: []string{"--min-silence", "1s"}})
	shift := c.administrator("night-shift")
	c.eventually("the lead moves", func(context.Context) error { return c.try("transfer", "--credentials", shift).is(0) })
	c.eventually("that is recorded", func(context.Context) error { return c.try("history").is(0, "transfer the lead") })
	named := func(by, action string) {
		c.eventually(by+" is named", func(context.Context) error {
			if history := c.keelson("history", "--url", c.leader().URL()); !regexp.MustCompile(by + " .*" + action).MatchString(history) {
				return errors.New(history)
			}
			return nil
		})
	}
	named("night-shift", "transfer the lead")

	gone, stays := c.writersBut(c.leader())[0], c.leader()
	shift = c.administrator("day-shift")
	c.eventually("a writer is removed", func(context.Context) error {
		return c.try("member", "remove", gone.Name, "--credentials", shift, "--url", stays.URL()).is(0)
	})
	named("day-shift", gone.Name+" was removed")
}

func TestStatusNamesDeniedUploadsBeforeAnyPointFails(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c, proxy := startBehindProxy(t, local.Config{Writers: 1})
	proxy.Inject(fault.BucketFault{Effect: fault.Reject, Status: http.StatusForbidden, Match: func(r fault.Request) bool {
		return r.Method == http.MethodPut && !strings.Contains(r.Key, model.OwnPrefix)
	}})
	c.eventually("status names it", func(context.Context) error { return c.try("status").is(3, "403") })
}

func TestStatusNamesDeniedUploadsInAnIdleClusterThatHasFiles(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c, proxy := startBehindProxy(t, local.Config{Writers: 1})
	c.write("wind", readings(hoursAgo(2), 90))
	time.Sleep(20 * time.Second) // The trials of a cluster with no file end.
	proxy.Inject(fault.BucketFault{Effect: fault.Reject, Status: http.StatusForbidden, Match: func(r fault.Request) bool {
		return r.Method == http.MethodPut && !strings.Contains(r.Key, model.OwnPrefix)
	}})
	c.check(c.soon(func(context.Context) error { return c.try("status").is(3, "403") }))
}

func TestADeleteDoesNotWaitOutADeadCompactorsLease(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c, proxy := startBehindProxy(t, local.Config{Writers: 1})
	for range 10 {
		c.write("wind", readings(hoursAgo(2), 90))
	}
	upload := proxy.Inject(fault.BucketFault{Node: "compactor-1", Effect: fault.Hold, Match: func(r fault.Request) bool {
		return r.Method == http.MethodPut && strings.HasSuffix(r.Key, ".parquet")
	}})
	defer upload.Lift()
	claimedAfter := time.Now()
	compactor := c.add(model.Compactor)
	<-upload.Hit
	compactor.Kill()
	index := c.erase("t1")

	ctx, cancel := context.WithDeadline(t.Context(), claimedAfter.Add(jobs.Lease-time.Second))
	defer cancel()
	c.check(local.Poll(ctx, func(context.Context) error {
		if report := c.keelson("job", "deletes", fmt.Sprint(index)); strings.Contains(report, "pending") {
			return errors.New(report)
		}
		return nil
	}))
}
