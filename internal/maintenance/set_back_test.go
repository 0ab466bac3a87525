package maintenance

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

func TestADeleteIsErasedOnceEveryClockHasBeenSetBack(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.elect()
		c.retain("kept", 10*time.Second)
		c.write("kept", point(0, "a", 1))
		file := c.write("raw", point(0, "a", 1))
		at := c.delete("raw", model.AllTime(), "a")
		c.locked(func() { c.skew = -time.Hour })
		c.awaitErased(at.Index, 10*settings.Horizon, file.Key)
		c.equal("rows that only elapsed time calls expired", c.values("kept"), []int{1})
	})
}
