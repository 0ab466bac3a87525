package maintenance

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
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

func TestTwoFilesThatTakeOverALeaseAreMerged(t *testing.T) {
	var wrong error
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		c.write("raw", point(1, "a", 1))
		c.elect()
		c.compactor("slow", using(toy{afterRead: func(ctx context.Context, _ []model.File) error {
			return machine.System().Sleep(ctx, jobs.Lease*5/4)
		}}))
		time.Sleep(5 * jobs.Lease)
		if files := len(c.files("raw")); files != 1 {
			wrong = fmt.Errorf("%d files are left", files)
		}
	})
	known.Bug(t, wrong)
}
