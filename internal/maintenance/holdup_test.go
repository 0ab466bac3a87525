package maintenance

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

func TestAGateThatKeepsFailingIsNamedUntilItWorks(t *testing.T) {
	scenarioAt(t, level.Four, func(c *cluster) {
		leader := c.elect()
		c.sleep(time.Second)
		head, _, err := c.store.Get(c.ctx, layout.HeadKey)
		c.check(err)
		c.check(c.store.Delete(c.ctx, []string{layout.HeadKey}))
		c.sleep(checkpointInterval + lastingHoldup/2)
		c.equal("the holdup at first", leader.runner.Holdup(), "")
		c.until("it is named", lastingHoldup, func() bool { return strings.Contains(leader.runner.Holdup(), errHeadMissing.Error()) })

		_, err = c.store.Create(c.ctx, layout.HeadKey, head)
		c.check(err)
		c.until("it has ended", 5*time.Second, func() bool { return leader.runner.Holdup() == "" })
	})
}

func TestACheckThatKeepsALeaderFromStartingIsNamed(t *testing.T) {
	scenario(t, func(c *cluster) {
		runner, lacks := c.elect().runner, errors.New("it lacks an object")
		c.sleep(time.Second)
		ctx, cancel := context.WithCancel(context.Background())
		go runner.HoldUntil(ctx, func(string) {}, time.Second, func(context.Context) error { return lacks })
		c.sleep(lastingHoldup + time.Second)
		c.equal("it is named", strings.Contains(runner.Holdup(), lacks.Error()), true)
		cancel()
		c.until("it has ended", time.Second, func() bool { return runner.Holdup() == "" })
	})
}
