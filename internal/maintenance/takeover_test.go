package maintenance

import (
	"context"
	"testing"
	"time"
)

func TestATakeoverPlansWhileOldJobsClose(t *testing.T) {
	const commit = time.Second
	scenario(t, func(c *cluster) {
		c.dueWindow()
		freezer := c.newFreezer()
		c.elect(freezer.before("create data/sums"))
		freezer.await()
		c.rollUp("other", "totals", time.Minute)
		c.write("other", point(-10*time.Minute, "a", 5))

		c.elect(on("propose", func(_ context.Context, call func() error) error {
			c.sleep(commit)
			return call()
		}))
		took := c.await("totals", 5) + c.await("sums", 3)
		if took >= 3*commit {
			t.Errorf("an intent and a landing took %v", took)
		}
	})
}
