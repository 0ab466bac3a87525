package maintenance

import (
	"context"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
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

// mergedAfter lets some time pass, and demands that the files have become one.
func (c *cluster) mergedAfter(wait time.Duration) {
	c.t.Helper()
	time.Sleep(wait)
	c.equal("files", len(c.files("raw")), 1)
}

func TestTwoFilesThatTakeOverTheLongestLeaseAreMerged(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		const takes = jobs.Lease<<jobs.MaxLeaseDoublings + time.Minute
		c.mergeSlowly(takes)
		c.mergedAfter(4 * takes) // The executor is silent, and the waits for it double.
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
		c.mergedAfter(10 * jobs.Lease)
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

func TestNoJobIsGivenUpWhileItMakesProgress(t *testing.T) {
	need.Long(t)
	const takes = 2*executeLimit + time.Minute
	for name, play := range map[string]func(*cluster){
		"a rollup": func(c *cluster) {
			c.rollUp("raw", "sums", time.Minute)
			c.elect(working(takes, nil))
			time.Sleep(takes + 10*time.Second)
			c.equal("it has landed", aRollup.done(c), true)
		},
		"a merge": func(c *cluster) {
			c.elect()
			c.compactor("slow", working(takes, nil))
			c.mergedAfter(takes + 10*time.Second)
		},
		"the check of a merge": func(c *cluster) {
			c.elect()
			writer, n := c.newNode("checker", working(takes, nil)), c.newNode("compactor", forwarding)
			n.start(func(ctx context.Context) error { return n.runner.Compact(ctx, fedBy{n, writer.runner}, n.member) })
			c.mergedAfter(takes + 10*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.write("raw", point(-time.Hour, "a", 1))
				c.write("raw", point(-time.Hour+1, "a", 1))
				play(c)
			})
		})
	}
}

func TestARenewedClaimHoldsUpNoDelete(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		c.write("raw", point(1, "b", 1))
		c.elect()
		c.compactor("slow", working(time.Hour, nil))
		time.Sleep(2 * jobs.Lease)
		c.delete("raw", model.AllTime(), "a")
		c.until("the delete", time.Second, func() bool { return aDelete.done(c) })
	})
}

func TestALongMergeLandsWithNoRenewalBeforeTheFinish(t *testing.T) {
	scenarioAt(t, level.Seven, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		c.write("raw", point(1, "a", 1))
		c.elect()
		c.compactor("slow", working(jobs.Lease*5/4, nil))
		c.mergedAfter(5 * jobs.Lease)
	})
}
