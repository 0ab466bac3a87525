package maintenance

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

func TestAJobsUploadGetsNoCopyWhileItsBytesLeave(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		var sent atomic.Int32
		c.elect(func(n *node) {
			n.around = func(ctx context.Context, op, key string, call func() error) error {
				if op == "create" && strings.HasPrefix(key, "data/") {
					sent.Add(1)
					for i := 0; i < 200 && machine.Sleep(ctx, 50*time.Millisecond); i++ {
						movedBy(ctx).Add(25_000)
					}
				}
				return call()
			}
		})
		c.until("the window lands", time.Minute, func() bool { return aRollup.done(c) })
		c.equal("uploads", sent.Load(), 1)
	})
}

func TestJobsThatWaitForTheNodesOwnLimitHaveNotStalled(t *testing.T) {
	const tables, files = 20, 30
	scenario(t, func(c *cluster) {
		for i := range tables {
			c.rollUp(fmt.Sprint("raw", i), fmt.Sprint("sums", i), time.Minute)
			for range files {
				c.write(fmt.Sprint("raw", i), point(-time.Hour, "a", 1))
			}
		}
		limit := rate.NewLimiter(8, 8)
		leader := c.elect(on("range data", func(_ context.Context, call func() error) error {
			if !limit.Allow() {
				return bucket.ErrThrottled
			}
			return call()
		}))
		c.until("the rollups", 10*time.Minute, func() bool { return len(c.runs(jobs.Rollup)) >= tables })
		leader.set(func(n *node) {
			if i := slices.IndexFunc(n.behind, func(why string) bool { return strings.Contains(why, errStalled.Error()) }); i >= 0 {
				t.Errorf("it was behind: %s", n.behind[i])
			}
		})
	})
}
