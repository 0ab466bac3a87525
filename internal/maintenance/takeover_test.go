package maintenance

import (
	"context"
	"errors"
	"sync/atomic"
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

// The store answers for each key once, and for one of them only later. So no attempt can seal them all.
func TestATakeoverKeepsTheSealsOfAFailedAttempt(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		old := c.elect(inParts, on("create data/sums", hang))
		sleepUntil(5 * time.Second)
		c.feed(20 * time.Second)
		sleepUntil(time.Minute + time.Second)
		old.stop()
		job := c.view().Jobs().Open()[0]
		c.equal("it has several keys", len(job.Outputs) > 1, true)

		var ailing []option
		for i, key := range job.Outputs {
			var answered atomic.Bool
			ailing = append(ailing, on("create "+key, func(_ context.Context, call func() error) error {
				if i == 0 && time.Since(epoch) < time.Minute+10*time.Second || answered.Swap(true) {
					return errors.New("the connection was reset")
				}
				return call()
			}))
		}
		c.elect(append(ailing, inParts)...)
		c.until("the window", 20*time.Second, func() bool { return len(c.files("sums")) > 0 })
	})
}
