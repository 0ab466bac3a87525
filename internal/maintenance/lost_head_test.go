package maintenance

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

func TestMaintenanceGoesOnAfterTheHeadIsLost(t *testing.T) {
	for name, elects := range map[string]bool{"in the same term": false, "in the next": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				leader := c.elect()
				c.sleep(time.Second)
				c.check(c.store.Delete(c.ctx, []string{layout.HeadKey}))
				if elects {
					leader.stop()
					leader = c.elect()
				}
				c.dueWindow()
				c.sleep(checkpointInterval + 2*lastingHoldup)
				c.equal("the holdup", leader.runner.Holdup(), "")
				c.equal("runs", len(c.runs(jobs.Rollup)), 1)
			})
		})
	}
}

func TestADamagedHeadIsReplacedOnlyOnceTheArchiveVouchesForTheLog(t *testing.T) {
	scenario(t, func(c *cluster) {
		unvouched := c.elect(func(n *node) { n.unarchived = true })
		c.sleep(time.Second)
		c.replaceHead([]byte("damaged"))
		c.dueWindow()
		c.sleep(time.Minute)
		c.equal("runs with no archive", len(c.runs(jobs.Rollup)), 0)
		unvouched.stop()
		c.elect()
		c.until("the rollup", 5*time.Second, func() bool { return aRollup.done(c) })
	})
}

func TestALostHeadIsReplacedWhileTheArchiveWaitsForACheckpoint(t *testing.T) {
	scenario(t, func(c *cluster) {
		waiting := func(n *node) { n.archiveWaits = true }
		first := c.elect(waiting, onWrite(jobs.CheckpointPrefix, failWith(bucket.ErrDenied)))
		c.sleep(time.Second)
		first.stop()
		c.check(c.store.Delete(c.ctx, []string{layout.HeadKey}))
		c.elect(waiting)
		c.sleep(checkpointInterval + 2*lastingHoldup)
		if c.view().Jobs().Checkpoint() == nil {
			t.Error("the head, the archive and the checkpoint wait for each other")
		}
	})
}
