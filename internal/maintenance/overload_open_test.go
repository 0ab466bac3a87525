package maintenance

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// The followers have their cores to themselves, and would make the window in half a second.
func TestALeaderThatIngestBuriesIsBehindOnceItsWindowIsLate(t *testing.T) {
	scenario(t, func(c *cluster) {
		computing := func(n *node) { n.executor = computingOn(n, 50) }
		w, nodes := c.newWriters(computing, computing, computing)
		leader := nodes[0]
		for range 80 {
			go func() {
				for leader.compute(c.ctx, model.IngestWork, time.Second) == nil {
					continue
				}
			}()
		}
		c.dueWindow()
		time.Sleep(10 * time.Second)
		noticed := aRollup.done(c) || w.moved() > 0 || leader.whyBehind() != ""
		known.Bug(t, unless(noticed, "the window is 10 s late, and its leader is not behind"), "is not behind")
	})
}

// The bucket takes no write until it has had a delete.
func TestAFullBucketGetsADelete(t *testing.T) {
	scenario(t, func(c *cluster) {
		leader := c.elect()
		c.write("raw", point(-9*time.Hour, "a", 1))
		time.Sleep(time.Second)
		leader.set(onWrite("", failWith(bucket.ErrFull)))
		c.retain("raw", time.Hour)
		time.Sleep(c.view().Settings().Grace + time.Minute)
		known.Bug(t, unless(len(leader.answers("delete")) > 0, "nothing has been deleted to make room"), "nothing has been deleted")
	})
}

// A key that has reached such a cap can never be written again.
func TestRollupsGoOnOnceTheHeadHasAllTheVersionsThatAStoreKeeps(t *testing.T) {
	scenario(t, func(c *cluster) {
		leader := c.elect()
		time.Sleep(time.Second)
		leader.set(on("swap "+layout.HeadKey, failWith(bucket.ErrRewrites)))
		c.dueWindow()
		time.Sleep(time.Minute)
		known.Bug(t, unless(aRollup.done(c), "the window has not landed"), "has not landed")
	})
}
