package maintenance

import (
	"context"
	"fmt"
	"strings"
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
				c.equal("runs in 30 s: the first, and a revision every 9 s", len(c.runs(jobs.Rollup)), 5)
				c.until("the last revision", 2*time.Second, func() bool { return len(c.runs(jobs.Rollup)) == 6 })
				c.equal("the sum", total(c.values("sums")), 1+posts)
			})
		})
	}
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
