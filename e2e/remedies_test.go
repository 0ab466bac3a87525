package e2e_test

import (
	"context"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// These tests run the commands that the manual and the errors advise, with the default undo window.

func startAsShipped(t *testing.T) cluster {
	need.Long(t)
	t.Parallel()
	c := cluster{localtest.NewAsShipped(t, local.Config{Writers: 1}), t, nil}
	c.check(c.Start(c.ctx()))
	return c
}

// advised returns the arguments of the first command in a text that begins with some words.
func advised(t *testing.T, text, words string) []string {
	t.Helper()
	found := regexp.MustCompile("`keelson (" + words + "[^`]*)`").FindStringSubmatch(text)
	if found == nil {
		t.Fatalf("no %q is advised in: %s", words, text)
	}
	return strings.Fields(found[1])
}

func TestTheRunbookOfAFullBucketLeavesNoLiveFileWithoutItsObject(t *testing.T) {
	c := startAsShipped(t)
	page, err := os.ReadFile("../docs/operating/bucket-down.md")
	c.check(err)
	c.write("TABLE", readings(hoursAgo(1000), 1))
	c.check(c.objects().Delete(c.ctx(), []string{c.files("TABLE")[0].Key}))
	c.keelson(advised(t, string(page), "policy retention TABLE")...)
	c.awaitFileCount("TABLE", 0)
	c.keelson("audit")
}

func TestTheAdviceForASecondCopyIntoADroppedTableWorks(t *testing.T) {
	c := startAsShipped(t)
	c.write("wind", readings(hoursAgo(1), 1))
	backup, _ := c.backUp()
	again := []string{"backups", "copy", backup, "wind", "--into", "again"}
	c.keelson(again...)
	c.keelson("drop", "again", "--yes")
	c.keelson(append(advised(t, c.try(again...).expect(t, 1).err, "job deletes"), "--yes")...)
	c.eventually("the copy is made", func(context.Context) error { return c.try(again...).is(0) })
}
