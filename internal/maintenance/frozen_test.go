package maintenance

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestRetentionInAChainWaitsForTheRollupThatFeedsIt(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(c *cluster) {
		c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "minutes", Window: int64(time.Minute), Delay: int64(10 * time.Second)}}})
		c.rollUp("minutes", "hours", time.Hour)
		c.retain("minutes", 30*time.Minute)
		c.write("raw", point(-time.Hour, "a", 1))
		c.write("raw", point(-time.Second, "a", 2)) // due only after its hour is
		c.elect()
		time.Sleep(9 * time.Second)
		c.equal("an hour that is not whole", c.values("hours"), []int{})
		c.equal("what it has yet to read", c.values("minutes"), []int{1})
		c.await("hours", 3)
		time.Sleep(29 * time.Minute)
		c.equal("an hour that the cutoff has yet to pass", c.values("minutes"), []int{1, 2})
		time.Sleep(time.Minute)
		c.await("minutes")
	})
}

// expiringHour goes to the middle of an hour whose first row has expired.
func (c *cluster) expiringHour() {
	c.write("raw", point(0, "a", 1))
	c.retain("raw", 10*time.Minute)
	c.elect()
	time.Sleep(30 * time.Minute)
	c.equal("raw", c.values("raw"), []int{})
}

func TestANewRollupTakesAWindowThatHasBegunToExpire(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(c *cluster) {
		c.expiringHour()
		c.write("raw", point(29*time.Minute, "a", 2))
		c.rollUp("raw", "hours", time.Hour)
		c.write("raw", point(30*time.Minute, "a", 4))
		time.Sleep(30 * time.Minute)
		c.await("hours", 6)
		time.Sleep(10 * time.Minute)
		c.await("raw")
	})
}

func TestAWiderWindowThatWouldFreezeThePresentIsRefused(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		c.expiringHour()
		_, err := c.tryOrder(&logpb.Order{Table: "raw", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "sums", Window: int64(time.Hour)}}})
		c.refused(err, model.Precondition, "new table")
		c.write("raw", point(30*time.Minute, "a", 4))
	})
}

func TestARollupThatIsSetAgainKeepsWhatItCannotRecompute(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Hour)
		c.write("raw", point(-3*time.Hour, "a", 1))
		c.write("raw", point(-2*time.Hour-time.Minute, "a", 2))
		c.elect()
		c.await("sums", 3)
		c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
		c.retain("raw", 150*time.Minute)
		c.await("raw", 2)
		c.rollUp("raw", "sums", time.Hour)
		time.Sleep(time.Minute)
		c.equal("sums", c.values("sums"), []int{3})
	})
}
