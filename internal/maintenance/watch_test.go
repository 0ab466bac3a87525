package maintenance

import (
	"testing"
	"time"
)

func TestWatchersSeeWhatMaintenanceAddsAndDrops(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		raw := c.files("raw")
		c.retain("raw", time.Minute)
		start := c.view().Position().Index
		c.elect()
		c.await("sums", 3)
		c.await("raw")

		rolled, _, err := c.replica.Watch("sums", start)
		c.check(err)
		dropped, _, err := c.replica.Watch("raw", start)
		c.check(err)
		if len(rolled) != 1 || len(dropped) != 1 {
			t.Fatalf("got the events %v and %v", rolled, dropped)
		}
		c.equal("added", rolled[0].Add, c.files("sums"))
		c.equal("removed", dropped[0].Remove, raw)
	})
}
