package maintenance

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

func (c *cluster) awaitHead(term uint64) {
	c.until("the head", 5*time.Second, func() bool {
		head, _, _ := layout.ReadHead(c.ctx, c.store)
		return head.Term == term
	})
}

func TestAHeadThatWasReadDuringTheElectionIsNotReadAgain(t *testing.T) {
	scenario(t, func(c *cluster) {
		old := c.elect()
		c.awaitHead(old.term)
		old.stop()
		next := c.newNode("next", atRealisticSpeed)
		next.runner.Peek(c.ctx)
		c.awaitHead(next.lead().term)
		c.equal("reads", len(next.answers("get "+layout.HeadKey)), 1)
	})
}

func TestAHeadThatChangedAfterItWasReadStillFences(t *testing.T) {
	scenario(t, func(c *cluster) {
		old := c.elect()
		c.awaitHead(old.term)
		old.stop()
		next := c.newNode("next")
		next.runner.Peek(c.ctx)
		head, etag, err := layout.ReadHead(c.ctx, c.store)
		c.check(err)
		head.Term += 10
		_, err = layout.WriteHead(c.ctx, c.store, head, etag)
		c.check(err)
		next.lead()
		c.until("the halt", time.Second, func() bool { return c.view().Jobs().Halt() != "" })
		c.all412("swaps", next.answers("swap "+layout.HeadKey))
	})
}

func TestALostRequestCostsOneHedge(t *testing.T) {
	for _, lost := range []string{"get " + layout.HeadKey, "swap " + layout.HeadKey, "range data/raw", "create data/sums"} {
		t.Run(lost, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				old := c.elect()
				c.awaitHead(old.term)
				old.stop()
				c.write("raw", point(-time.Hour, "a", 1))
				c.rollUp("raw", "sums", time.Minute)
				var met atomic.Bool
				c.elect(func(n *node) {
					n.around = func(ctx context.Context, op, key string, call func() error) error {
						if strings.HasPrefix(op+" "+key, lost) && !met.Swap(true) {
							<-ctx.Done()
							return ctx.Err()
						}
						return call()
					}
				})
				if took := c.await("sums", 1); took > 200*time.Millisecond || !met.Load() {
					t.Errorf("it landed after %v; the request was made: %v", took, met.Load())
				}
			})
		})
	}
}

func TestAPeekOutlastsASlowFirstCommitAndNoSlowElection(t *testing.T) {
	scenario(t, func(c *cluster) {
		old := c.elect()
		c.awaitHead(old.term)
		old.stop()
		next := c.newNode("next", atRealisticSpeed)
		next.runner.Peek(c.ctx)
		time.Sleep(time.Second)
		c.equal("an old peek is dropped", next.runner.DropOldPeek(), true)
		next.runner.Peek(c.ctx)
		c.equal("a new peek is dropped", next.runner.DropOldPeek(), false)
		time.Sleep(time.Second)
		c.awaitHead(next.lead().term)
		c.equal("reads", len(next.answers("get "+layout.HeadKey)), 2)
	})
}
