package maintenance

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
)

func TestAKeyThatNobodyCanSealHoldsUpOnlyItsOwnWindow(t *testing.T) {
	scenario(t, func(c *cluster) {
		anInterruptedRollup.prepare(c)
		c.rollUp("other", "other-sums", time.Minute)
		c.write("other", point(-time.Hour, "a", 4))
		c.elect(onWrite("data/sums", denied))
		time.Sleep(time.Minute)
		var wrong error
		if len(c.files("other-sums")) == 0 {
			wrong = errors.New("another table is not rolled up")
		}
		known.Bug(c.t, wrong)
	})
}
