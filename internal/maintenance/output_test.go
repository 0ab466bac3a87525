package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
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

// The keys that the first upload reaches stay out of order, so that they cannot be sealed either.
func TestALongJobOutlastsTheFailureOfAnUpload(t *testing.T) {
	scenario(t, func(c *cluster) {
		const job = 10 * time.Second
		c.dueWindow()
		var mu sync.Mutex
		ailing := map[string]bool{}
		began := time.Now()
		c.elect(c.failingSlowly(1, job, 0), func(n *node) {
			n.around = func(_ context.Context, op, key string, call func() error) error {
				mu.Lock()
				if op == "create" && strings.HasPrefix(key, "data/") && time.Since(began) < job+time.Second {
					ailing[key] = true
				}
				fails := ailing[key]
				if mu.Unlock(); fails {
					c.sleep(time.Second)
					return errors.New("the connection was reset")
				}
				return call()
			}
		})
		c.until("the window lands", 2*job, func() bool { return aRollup.done(c) })
		c.equal("the sum", c.values("sums"), []int{3})
	})
}

// Each new attempt would wait twice as long as the last.
func TestAJobOutlastsAFirstReadThatTimesOutForAWhile(t *testing.T) {
	for ails := 15 * time.Second; ails < maxPatience; ails += 2 * time.Second {
		t.Run(ails.String(), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.dueWindow()
				began := time.Now()
				c.elect(on("range data", func(_ context.Context, call func() error) error {
					if time.Since(began) < ails {
						c.sleep(2 * time.Second)
						return errors.New("the connection has timed out")
					}
					return call()
				}))
				c.until("the window lands", ails+4*time.Second, func() bool { return aRollup.done(c) })
			})
		})
	}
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
