package maintenance

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// headOfALaterFormat stops every leader, since none may replace it.
const headOfALaterFormat = `{"format":1000}`

func TestAGateThatKeepsFailingIsNamedUntilItWorks(t *testing.T) {
	scenario(t, func(c *cluster) {
		leader := c.elect()
		c.sleep(time.Second)
		head, _, err := c.store.Get(c.ctx, layout.HeadKey)
		c.check(err)
		c.replaceHead([]byte(headOfALaterFormat))
		c.sleep(checkpointInterval + lastingHoldup/2)
		c.equal("the holdup at first", leader.runner.Holdup(), "")
		c.until("it is named", lastingHoldup, func() bool { return strings.Contains(leader.runner.Holdup(), layout.HeadKey) })

		c.replaceHead(head)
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

// leadInTurn gives each of some terms of 20 s to the next of the writers, and calls look at its end.
func (c *cluster) leadInTurn(writers []*node, terms int, look func(leader *node)) {
	for term := range terms {
		leader := writers[term%len(writers)].lead()
		c.sleep(20 * time.Second)
		look(leader)
		leader.stop()
		<-leader.done
	}
}

func TestAGateThatFailsThroughShortTermsIsNamedUntilItWorks(t *testing.T) {
	scenario(t, func(c *cluster) {
		writers := []*node{c.writer("writer-1"), c.writer("writer-2"), c.writer("writer-3")}
		unnamed := func(leader *node) { c.equal("the holdup", leader.runner.Holdup(), "") }
		c.leadInTurn(writers, 3, unnamed)
		head, _, err := c.store.Get(c.ctx, layout.HeadKey)
		c.check(err)
		c.replaceHead([]byte(headOfALaterFormat))
		c.leadInTurn(writers, 3, unnamed)
		c.leadInTurn(writers, 3, func(leader *node) {
			c.equal("it is named", strings.Contains(leader.runner.Holdup(), layout.HeadKey), true)
		})

		c.replaceHead(head)
		c.leadInTurn(writers, 3, unnamed)
	})
}

func TestBriefHoldupsDoNotAddUpAcrossACheckpoint(t *testing.T) {
	scenario(t, func(c *cluster) {
		well, faulty := c.writer("well"), c.writer("faulty", onBucket(failWith(errLost)))
		c.leadInTurn([]*node{well, faulty}, 12, func(leader *node) {
			c.equal("the holdup", leader.runner.Holdup(), "")
		})
	})
}

func (c *cluster) replaceHead(body []byte) {
	c.check(c.store.Delete(c.ctx, []string{layout.HeadKey}))
	_, err := c.store.Create(c.ctx, layout.HeadKey, body)
	c.check(err)
}
