package maintenance

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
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
