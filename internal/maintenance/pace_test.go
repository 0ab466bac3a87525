package maintenance

import (
	"context"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestAMergeThatOutlastsItsLeaseIsMadeSmaller(t *testing.T) {
	scenario(t, func(c *cluster) {
		for i := range 8 {
			c.write("raw", point(time.Duration(i), "a", 1))
		}
		c.elect()
		c.compactor("slow", using(toy{afterRead: func(ctx context.Context, inputs []model.File) error {
			return machine.System().Sleep(ctx, time.Duration(len(inputs))*jobs.Lease/5)
		}}))
		c.until("one file", 10*jobs.Lease, func() bool { return len(c.files("raw")) == 1 })
		c.equal("rows", len(c.values("raw")), 8)
	})
}

// mergeSlowly has a compactor take some time over each merge of two files.
func (c *cluster) mergeSlowly(takes time.Duration) {
	c.write("raw", point(0, "a", 1))
	c.write("raw", point(1, "a", 1))
	c.elect()
	c.compactor("slow", using(toy{afterRead: func(ctx context.Context, _ []model.File) error {
		return machine.System().Sleep(ctx, takes)
	}}))
}

func TestTwoFilesThatTakeOverALeaseAreMerged(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.mergeSlowly(jobs.Lease * 5 / 4)
		time.Sleep(5 * jobs.Lease)
		c.equal("files", len(c.files("raw")), 1)
	})
}

func TestALongerLeaseHoldsUpNoDelete(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.mergeSlowly(time.Hour)
		var claim *logpb.Job
		c.until("a longer lease", 10*jobs.Lease, func() bool {
			for _, job := range c.view().Jobs().Open() {
				if jobs.LeaseOf(job) >= 4*jobs.Lease {
					claim = job
				}
			}
			return claim != nil
		})
		c.delete("raw", model.AllTime(), "a")
		c.until("the claim's end", jobs.Lease+time.Second, func() bool { return c.view().Jobs().Job(claim.Id) == nil })
	})
}
