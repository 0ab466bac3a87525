package maintenance

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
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

// unmergedAfter lets some time pass, and returns an error unless the files have become one.
func (c *cluster) unmergedAfter(wait time.Duration) error {
	time.Sleep(wait)
	if len(c.files("raw")) > 1 {
		return errors.New("the files are still unmerged")
	}
	return nil
}

func TestTwoFilesThatTakeOverTheLongestLeaseAreMerged(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		const takes = jobs.Lease<<jobs.MaxLeaseDoublings + time.Minute
		c.mergeSlowly(takes)
		known.Bug(c.t, c.unmergedAfter(4*takes), "still unmerged") // Leases that went on doubling would need three times as long.
	})
}

func TestTwoFilesWhoseCheckTakesOverALeaseAreMerged(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		c.write("raw", point(1, "a", 1))
		c.elect()
		writer := c.newNode("checker", using(toy{afterRead: func(ctx context.Context, _ []model.File) error {
			return machine.System().Sleep(ctx, jobs.Lease*5/4)
		}}))
		n := c.newNode("compactor", forwarding)
		n.start(func(ctx context.Context) error { return n.runner.Compact(ctx, fedBy{n, writer.runner}, n.member) })
		known.Bug(c.t, c.unmergedAfter(10*jobs.Lease), "still unmerged")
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
