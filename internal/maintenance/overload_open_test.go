package maintenance

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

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
