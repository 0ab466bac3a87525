package maintenance

import (
	"context"
	"testing"
	"time"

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
