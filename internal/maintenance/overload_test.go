package maintenance

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// compute takes one turn on a node's cores.
func (n *node) compute(ctx context.Context, work model.Work, turn time.Duration) error {
	release, err := n.runner.deps.Resources.Cores(work).Acquire(ctx)
	if err != nil {
		return err
	}
	defer release()
	n.c.sleep(turn)
	return ctx.Err()
}

// computingOn is an executor whose calls take so many short turns on the cores, once they have read their files.
func computingOn(n *node, turns int) toy {
	return toy{afterRead: func(ctx context.Context, _ []model.File) (err error) {
		for range turns {
			err = n.compute(ctx, model.RollupWork, 10*time.Millisecond)
		}
		return err
	}}
}

// crowd keeps four seconds of other rollups' work in line for a node's cores.
func (n *node) crowd() {
	for range 80 {
		go func() {
			for err := error(nil); err == nil; {
				err = n.compute(n.c.ctx, model.RollupWork, 100*time.Millisecond)
			}
		}()
	}
}

func TestAJobThatWaitsForBusyCoresHasNotStalled(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		leader := c.writer("leader", func(n *node) { n.executor = computingOn(n, 3) })
		leader.crowd()
		time.Sleep(time.Second)
		leader.lead()
		took := c.until("the rollup", time.Minute, func() bool {
			c.equal("why it is behind", leader.whyBehind(), "")
			return aRollup.done(c)
		})
		c.equal("it waited for longer than a silent call may", took > 3*stallAfter, true)
	})
}

func TestAFoldedWindowWaitsForTheCoresBehindNoBacklog(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		leader := c.elect(func(n *node) { n.executor = foldingToy{streamingToy: streamingToy{toy: computingOn(n, 1)}} })
		leader.crowd()
		c.feed(time.Minute)
		if took := c.await("sums", 60); took > 150*time.Millisecond {
			t.Errorf("it landed after %v", took)
		}
	})
}

func TestAStreamOfLatePostsRevisesACostlyWindowOnlyNowAndThen(t *testing.T) {
	slow := streamingToy{during: func([]model.File, model.Budget) { time.Sleep(time.Second) }}
	for name, executor := range map[string]model.Executor{"from files": slow, "from a fold": foldingToy{streamingToy: slow, size: 16 << 20}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				const posts = 150
				c.rollUp("raw", "sums", time.Minute)
				c.elect(using(executor))
				c.write("raw", point(0, strings.Repeat("a", 1<<20), 1))
				sleepUntil(time.Minute + 2*time.Second)
				for i := range posts {
					c.write("raw", point(0, fmt.Sprint(i), 1))
					time.Sleep(200 * time.Millisecond)
				}
				c.equal("runs in 30 s: the first, and one revision", len(c.runs(jobs.Rollup)), 2)
				c.until("the last revision", 2500*time.Millisecond, func() bool { return len(c.runs(jobs.Rollup)) == 3 })
				c.equal("the sum", total(c.values("sums")), 1+posts)
			})
		})
	}
}

func TestGatewaysThatCatchUpOneByOneCostAWindowFewRevisions(t *testing.T) {
	scenario(t, func(c *cluster) {
		const gateways = 12
		slow := streamingToy{during: func([]model.File, model.Budget) { time.Sleep(300 * time.Millisecond) }}
		c.rollUp("raw", "sums", time.Minute)
		c.elect(using(slow))
		c.write("raw", point(0, strings.Repeat("a", 1<<20), 1))
		sleepUntil(time.Minute + 2*time.Second)
		for i := range gateways {
			c.write("raw", point(0, fmt.Sprint(i), 1))
			time.Sleep(2 * time.Second)
		}
		c.until("the last revision", 2*time.Second, func() bool { return total(c.values("sums")) == 1+gateways })
		c.equal("runs: the first, and one each for the first and the last late post", len(c.runs(jobs.Rollup)), 3)
	})
}

func TestAMinuteWhosePostsKeepComingCostsTheFoldAboveNoRecount(t *testing.T) {
	scenario(t, func(c *cluster) {
		const minutes, posts = 5, 25
		var begun atomic.Int64
		folding := func(n *node) { n.executor, n.foldsAll = foldingToy{size: 16 << 20}, true }
		c.rollUp("raw", "minutes", time.Minute)
		c.rollUp("minutes", "sums", minutes*time.Minute)
		c.elect(folding)
		follower := c.writer("follower", folding, using(foldingToy{begun: &begun}))
		for minute := range time.Duration(minutes - 2) {
			sleepUntil(minute * time.Minute)
			c.write("raw", point(minute*time.Minute, "a", 1))
		}
		sleepUntil((minutes-2)*time.Minute + time.Second)
		for i := range posts {
			c.write("raw", point((minutes-3)*time.Minute, fmt.Sprint(i), 1))
			time.Sleep(2 * time.Second)
		}
		sleepUntil(minutes*time.Minute - time.Second)
		c.equal("its folds: one for each minute, and one above", begun.Load(), int64(minutes-2+1))
		c.equal("its reads of the minutes", len(follower.answers("range data/minutes")), minutes-2)
		c.equal("its reads of the points, which are those that came in time", len(follower.answers("range data/raw")), minutes-2)
		c.awaitSum(minutes - 2 + posts)
	})
}

func TestLatePointsAreAddedOnceTheFoldAboveHasTheirMinute(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "minutes", time.Minute)
		c.rollUp("minutes", "sums", 3*time.Minute)
		leader := c.elect(adding, using(addingToy{foldingToy{size: 32 << 20}}))
		c.write("raw", point(0, "a", 1))
		sleepUntil(time.Minute + 45*time.Second)
		c.write("raw", point(0, "b", 1), point(0, "c", 1), point(0, "d", 1))
		sleepUntil(2 * time.Minute)
		c.equal("the minute's files", len(c.files("minutes")), 2)
		sleepUntil(3 * time.Minute)
		c.awaitSum(4)
		if reads := len(leader.answers("range data/minutes")); reads > 2 {
			t.Errorf("%d reads for 2 files", reads)
		}
	})
}

func TestAMinuteThatIsRevisedLateCostsTheFoldAboveNoRecount(t *testing.T) {
	var wrong error
	scenario(t, func(c *cluster) {
		const minutes = 20
		c.rollUp("raw", "minutes", time.Minute)
		c.rollUp("minutes", "sums", minutes*time.Minute)
		leader := c.elect(using(foldingToy{}))
		for minute := range time.Duration(minutes) {
			sleepUntil(minute*time.Minute + 40*time.Second)
			c.write("raw", point(minute*time.Minute, "a", 1))
		}
		c.write("raw", point((minutes-2)*time.Minute, "late", 1))
		c.awaitSum(minutes + 1)
		if reads := len(leader.answers("range data/minutes")); reads > minutes+2 {
			wrong = fmt.Errorf("%d reads for %d minutes", reads, minutes)
		}
	})
	known.Bug(t, wrong, "reads for")
}
