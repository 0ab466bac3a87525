package e2e_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func (c cluster) awaitFileCount(table string, want int) {
	c.t.Helper()
	c.eventually(fmt.Sprint(table, " has ", want, " files"), func(context.Context) error {
		if got := len(c.files(table)); got != want {
			return fmt.Errorf("it has %d", got)
		}
		return nil
	})
}

func TestLargeChangesAreRehearsedConfirmedAndRecorded(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	var files []model.File
	for age := range time.Duration(20) {
		files = append(files, foreignFile("logs", time.Now().Add(-age*24*time.Hour-time.Hour)))
	}
	_, err := c.client().Commit(c.ctx(), adding(files...))
	c.check(err)

	c.try("policy", "retention", "logs", "10d", "--dry-run").expect(t, 0, "10 of the table's 20 files (10 kB of 20 kB)")
	c.try("policy", "retention", "logs", "10d").expect(t, 1, "nothing was changed", "--yes")
	c.try("delete", "logs", "--from", "now-5d", "--to", "now", "--dry-run", "--yes").expect(t, 0, "5 of the table's 20 files")
	c.try("delete", "logs", "--from", "now-5d", "--to", "now").expect(t, 1, "nothing was changed", "--yes")
	c.try("policy", "retention", "logs", "6M", "--yes").expect(t, 2, "minutes or months")
	if history := c.keelson("history"); strings.Contains(history, "logs") || len(c.files("logs")) != 20 {
		t.Fatalf("something was changed:\n%s", history)
	}

	// A small delete needs no confirmation, and a repeat with its id gets the first answer.
	small := []string{"delete", "logs", "--from", hoursAgo(3).UTC().Format(time.DateTime), "--to", "2100-01-01", "--id", model.NewID().String()}
	first := c.keelson(small...)
	c.awaitFileCount("logs", 19)
	c.try(small...).expect(t, 0, first)
	c.try("delete", "lgos", "--from", "now-1d", "--to", "now", "--dry-run").expect(t, 0, "has no files")

	c.keelson("policy", "retention", "logs", "10d", "--yes")
	c.awaitFileCount("logs", 9)
	c.try("history", "--table", "logs").expect(t, 0, "delete", "retention")
}

func TestAPausedPolicyWaitsAndSaysSo(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	for _, table := range []string{"paused", "active"} {
		c.keelson("policy", "rollup", table, "--into", table+"_1m", "--window", "1m")
	}
	c.keelson("policy", "pause", "rollup", "paused")
	points := readings(hoursAgo(2), 90)
	c.write("paused", points)
	c.write("active", points)
	c.awaitRollups(c.client(), "active_1m", points)
	if files := c.files("paused_1m"); len(files) > 0 {
		t.Errorf("the paused policy wrote %d files", len(files))
	}
	c.try("policy").expect(t, 0, "paused  every 1m into paused_1m")

	c.keelson("policy", "resume", "rollup", "paused")
	c.awaitRollups(c.client(), "paused_1m", points)
	c.keelson("policy", "clear", "rollup", "paused")
	c.try("policy", "pause", "rollup", "paused").expect(t, 1, "nothing was changed")
}

func TestAParkedJobIsNamedBlocksNoOtherAndCanBeRetried(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	points := readings(hoursAgo(2), 30)
	c.write("broken", points)
	c.write("sound", points)
	lost := c.files("broken")[0].Key
	body, _, err := c.objects().Get(c.ctx(), lost)
	c.check(err)
	c.check(c.objects().Delete(c.ctx(), []string{lost}))
	for _, table := range []string{"broken", "sound"} {
		c.keelson("policy", "rollup", table, "--into", table+"_1m", "--window", "1m")
	}
	c.awaitRollups(c.client(), "sound_1m", points)
	c.eventually("status names the parked job", func(context.Context) error { return c.try("status").is(3, "parked", lost) })

	_, err = c.objects().Create(c.ctx(), lost, body)
	c.check(err)
	_, row, _ := strings.Cut(c.keelson("job", "list", "--table", "broken"), "\n")
	c.keelson("job", "retry", strings.Fields(row)[0])
	c.awaitRollups(c.client(), "broken_1m", points)
	c.eventually("status is calm", func(context.Context) error { return c.try("status").is(0) })
}
