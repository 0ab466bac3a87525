package maintenance

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

func TestAChoreThatKeepsFailingIsNamedUntilItWorks(t *testing.T) {
	for failing, prefix := range map[chore]string{trimming: layout.LogPrefix, findingStrays: jobs.CheckpointPrefix} {
		t.Run(choreComplaints[failing], func(t *testing.T) {
			scenario(t, func(c *cluster) {
				leader := c.elect(on("list "+prefix, failWith(bucket.ErrDenied)))
				c.until("it is named", 2*checkpointInterval, func() bool { return strings.HasPrefix(leader.runner.FailingChore(), choreComplaints[failing]) })
				leader.set(healthy)
				c.until("it has ended", lastChorePause+time.Second, func() bool { return leader.runner.FailingChore() == "" })
			})
		})
	}
}

func TestNoChoreIsNamedForAnOutageOfTheWholeBucket(t *testing.T) {
	scenario(t, func(c *cluster) {
		leader := c.elect(on("list", failWith(errLost)))
		c.sleep(time.Second)
		leader.set(onBucket(failWith(errLost)))
		c.sleep(2 * time.Minute)
		c.equal("the failing chore", leader.runner.FailingChore(), "")
	})
}
