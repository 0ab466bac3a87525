package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

func TestAWriterThatWasRemovedStaysOutOfTheRestoredCluster(t *testing.T) {
	c := newSettledCluster(t)
	removed := c.follower()
	if removed == "w1" { // The backup is that writer's.
		removed = "w2"
	}
	c.staysOutOnceRemoved(removed)
}

func TestARemovedWritersFirstHostStaysOutOfTheRestoredCluster(t *testing.T) {
	need.Long(t)
	for _, startsOver := range []bool{false, true} {
		t.Run(fmt.Sprint("it has started over: ", startsOver), func(t *testing.T) {
			c := newSettledCluster(t)
			c.stop("w3")
			second, err := c.open("w3", model.Writer, t.TempDir())
			c.must(err)
			c.nodes["w3"] = second
			c.awaitReady()
			if startsOver {
				first, err := c.open("w3", model.Writer, filepath.Join(c.dir, "w3"))
				c.must(err)
				c.await("the first host gives way", func() bool { return len(first.ended) > 0 })
				first.stop()
			}
			c.staysOutOnceRemoved("w3")
		})
	}
}

// staysOutOnceRemoved removes a writer, restores the cluster, and starts that writer on its first directory.
func (c *cluster) staysOutOnceRemoved(removed string) {
	c.stop(removed)
	c.await("it is removed", func() bool {
		_, _ = c.nodes["w1"].Remove(c.Context(), removed) // The roster tells.
		members := c.nodes["w1"].replica.Roster()
		_, named := members.Named(removed)
		return !named
	})
	c.await("the removal is archived, as the order of a real one is", func() bool { return c.order("w1") == nil })
	backup := c.backUp()
	c.stopAll()
	c.restore(backup, 1)
	returned := c.start(removed, model.Writer)
	c.await("it stops or is ready", func() bool { return len(returned.ended) > 0 || returned.Status().Waiting == "" })
	if len(returned.ended) == 0 || !strings.Contains(fmt.Sprint(<-returned.ended), "removed") {
		c.Error("it was not kept out")
	}
}

func TestUptimeVouchesForNoTimeAcrossARestore(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := newSite(t, bucket.NewMemory(time.Now), 1)
	booted := time.Now()
	c.uptime = func() (string, time.Duration) { return "boot", time.Since(booted) }
	c.startWriters("w1")
	c.await("it has noted its boot", func() bool {
		_, err := os.Stat(filepath.Join(c.dir, "w1", "boot.json"))
		return err == nil
	})
	backup := c.backUp()
	c.stopAll()
	const gap = 4 * time.Second
	time.Sleep(gap)
	c.restore(backup, 1)
	c.startWriters("w1")
	c.awaitReady()
	time.Sleep(2 * gap)
	if lag := c.nodes["w1"].replica.View().Clock().Lag(); lag < gap/2 {
		t.Errorf("retention is only %v late", lag)
	}
}

func TestARestoredClusterFormsThoughItsFirstWriterLosesItsDisk(t *testing.T) {
	need.Long(t)
	c := newSettledCluster(t)
	backup := c.backUp()
	c.stopAll()
	c.restore(backup, 3)
	c.startWriters("w1")
	c.awaitWaiting("w1", "waiting for 3 writers")
	c.stop("w1")
	c.must(os.RemoveAll(filepath.Join(c.dir, "w1")))
	c.startWriters(threeWriters...)
	time.Sleep(15 * time.Second)
	var unformed error
	if waiting := c.nodes["w2"].Status().Waiting; waiting != "" {
		unformed = errors.New(waiting)
	}
	known.Bug(t, unformed, "waiting for a leader")
}

func TestAWriterThatReturnsAfterTheSeedIsGoneStillListsItsCommits(t *testing.T) {
	c := newSettledCluster(t)
	c.await("an order is archived", func() bool { return c.order("w1") == nil })
	c.uploadSaved()
	c.bucket.archiveDown.Store(true)
	c.save("w1")
	c.checkSaved()
	c.stopAll()
	c.bucket.archiveDown.Store(false)
	c.restore(nil, 1)
	c.must(c.bucket.Delete(t.Context(), c.keys("_keelson/checkpoints/seeds/")))
	c.startWriters("w1")
	aside := filepath.Join(c.dir, "w1", disk.SetAsideDir, "*")
	c.await("the commit is listed", func() bool {
		lists, _ := filepath.Glob(filepath.Join(aside, node.UnarchivedFile))
		return slices.ContainsFunc(lists, func(path string) bool {
			list, _ := os.ReadFile(path)
			return strings.Contains(string(list), c.saved[1].String())
		})
	})
}
