package maintenance

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// staysBehind demands that a leader says so within 2 s, and then never takes it back.
func (c *cluster) staysBehind(n *node, phrase string, d time.Duration) {
	c.t.Helper()
	c.until("the leader is behind", 2*time.Second, func() bool { return n.whyBehind() != "" })
	var said int
	n.set(func(n *node) { said = len(n.behind) - 1 })
	time.Sleep(d)
	n.set(func(n *node) {
		for _, reason := range n.behind[said:] {
			if reason == "" {
				c.t.Fatalf("the leader took it back: %q", n.behind[said:])
			}
		}
		if !strings.Contains(strings.Join(n.behind[said:], "\n"), phrase) {
			c.t.Errorf("the leader said %q, and not %q", n.behind[said:], phrase)
		}
	})
}

// sticking is an executor whose calls on a table ignore their context until the test ends.
func (c *cluster) sticking(table string, calls *atomic.Int64) toy {
	return toy{afterRead: func(_ context.Context, inputs []model.File) error {
		if inputs[0].Table == table {
			calls.Add(1)
			<-c.ctx.Done()
		}
		return nil
	}}
}

func TestALeaderIsBehindForAsLongAsDueWorkFails(t *testing.T) {
	need.Long(t)
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				f.prepare(c)
				c.staysBehind(c.elect(f.strike(c)), f.reason, 25*time.Minute)
			})
		})
	}
}

func TestALeaderIsNoLongerBehindOnceTheWorkLandsOrIsNotDue(t *testing.T) {
	for name, end := range map[string]func(*cluster, *node){
		"it lands": func(c *cluster, n *node) {
			n.set(healthy)
			c.order(&logpb.Order{Action: &logpb.Order_Retry{Retry: c.setbacks()[0].Id}})
		},
		"the policy is paused": func(c *cluster, _ *node) {
			c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Pause{Pause: jobs.Rollup}})
		},
		"the policy is cleared": func(c *cluster, _ *node) {
			c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.dueWindow()
				leader := c.elect(on("range data", failWith(errDenied)))
				c.staysBehind(leader, "denied", time.Minute)
				end(c, leader)
				time.Sleep(2 * watchInterval)
				c.equal("behind", leader.whyBehind(), "")
			})
		})
	}
}

func TestSlowWorkThatProgressesIsNotBehind(t *testing.T) {
	// Each call reads once a second for a minute, and they run one at a time.
	queueing := func(c *cluster) option {
		core := machine.System().NewSemaphore(1)
		return using(rolling{do: func(ctx context.Context, objects model.Objects, file model.File) error {
			c.check(core.Acquire(c.ctx))
			defer core.Release()
			for range 60 {
				time.Sleep(time.Second)
				if _, err := objects.GetRange(ctx, file.Key, 0, 1); err != nil {
					return err
				}
			}
			return nil
		}})
	}
	play := func(t *testing.T, want int, fault option) {
		scenario(t, func(c *cluster) {
			c.dueWindow()
			c.write("raw", point(-9*time.Minute, "a", 4))
			leader := c.elect(queueing(c), fault)
			time.Sleep(4 * time.Second)
			c.equal("behind", leader.whyBehind() != "", want > 0) // A failure counts until its work has landed.
			c.until("the rollups", 3*time.Minute, func() bool { return len(c.runs(jobs.Rollup)) == 2 })
			time.Sleep(2 * watchInterval)
			leader.set(func(n *node) { c.equal("reports", len(n.behind), want) })
		})
	}
	t.Run("in a queue", func(t *testing.T) { play(t, 0, healthy) })
	t.Run("after one failure", func(t *testing.T) { play(t, 2, on("range data", once(failWith(bucket.ErrDenied)))) })
}

// rolling is an executor that does something before each rollup.
type rolling struct {
	toy
	do func(context.Context, model.Objects, model.File) error
}

func (x rolling) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	if err := x.do(ctx, objects, task.Inputs[0]); err != nil {
		return model.Output{}, err
	}
	return x.toy.Rollup(ctx, objects, task)
}

func TestAStuckCallHoldsUpNeitherItsTermNorTheNext(t *testing.T) {
	scenario(t, func(c *cluster) {
		var first sync.Once
		c.write("raw", point(0, "a", 1), point(0, "b", 2))
		c.delete("raw", instant(at(0)), "a")
		leader := c.elect(using(toy{afterRead: func(context.Context, []model.File) error {
			stuck := false
			if first.Do(func() { stuck = true }); stuck {
				<-c.ctx.Done()
			}
			return nil
		}}))
		c.staysBehind(leader, "the executor shows no sign of life", time.Second)
		c.write("raw", point(1, "a", 4), point(1, "b", 8))
		c.delete("raw", instant(at(1)), "a")
		c.until("another delete of the table", time.Second, func() bool { return len(c.runs(jobs.Delete)) == 1 })

		leader.stop()
		c.until("Lead returns", time.Millisecond, func() bool { return closed(leader.done) })
		leader.lead()
		c.awaitDeletes()
		c.equal("values", c.values("raw"), []int{2, 8})
	})
}

func TestStuckCallsOfOneTableAreBoundedAndLeaveRoomForOthers(t *testing.T) {
	scenario(t, func(c *cluster) {
		var calls atomic.Int64
		c.dueWindow()
		leader := c.elect(using(c.sticking("raw", &calls)))
		for range 2 * workLimit.all {
			time.Sleep(time.Second)
			leader.stop()
			<-leader.done
			leader.lead()
		}
		c.equal("stuck calls", calls.Load(), workLimit.table)
		c.staysBehind(leader, "have not returned", time.Second)
		c.rollUp("other", "other-sums", time.Minute)
		c.write("other", point(-time.Hour, "a", 4))
		c.await("other-sums", 4)
	})
}

func TestAnUnfitStoreStopsWhoeverFindsIt(t *testing.T) {
	scenario(t, func(c *cluster) {
		unfit := on("swap _keelson/probe", failWith(errors.ErrUnsupported))
		for _, n := range []*node{c.elect(unprobed, unfit), c.compactor("compactor", unprobed, unfit)} {
			<-n.done
			c.equal(n.name+" is stopped", errors.Is(n.failure, bucket.ErrUnfit), true)
		}
		_, err := c.newNode("follower", unprobed, unfit).runner.Trial(c.ctx, lead.Chores{})
		c.equal("the follower is stopped", errors.Is(err, bucket.ErrUnfit), true)
		c.equal("size of the head", c.size(layout.HeadKey), -1)
	})
}

// oneCore is an executor whose rollups run one at a time, for a second each, and read as they go.
func (c *cluster) oneCore() option {
	core := machine.System().NewSemaphore(1)
	return using(rolling{do: func(ctx context.Context, objects model.Objects, file model.File) error {
		if err := core.Acquire(ctx); err != nil {
			return err
		}
		defer core.Release()
		for range 4 {
			if _, err := objects.GetRange(ctx, file.Key, 0, 1); err != nil {
				return err
			}
			time.Sleep(time.Second / 4)
		}
		return nil
	}})
}

// The leader's rehearsal waits behind the backlog, and a follower's does not. It would, if that follower led.
func TestABacklogAfterASharedFaultMovesNothing(t *testing.T) {
	scenario(t, func(c *cluster) {
		const tables = 30
		for i := range tables {
			c.rollUp(fmt.Sprint("raw", i), fmt.Sprint("sums", i), time.Minute)
			c.write(fmt.Sprint("raw", i), point(-time.Hour, "a", 1))
		}
		writer := func() option { return always(c.oneCore(), on("range data", denied))(c) }
		w, nodes := c.newWriters(writer(), writer(), writer())
		time.Sleep(10 * time.Second)
		for _, n := range nodes {
			n.set(healthy)
		}
		c.until("the rollups", 2*tables*time.Second, func() bool { return len(c.runs(jobs.Rollup)) == tables })
		c.equal("moves", w.moved(), 0)
	})
}
