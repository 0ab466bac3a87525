package maintenance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// asStored strikes only the writes under a prefix that the store would keep, and of those only the picked ones.
func asStored(prefix string, picks func(bucket.Request) bool, fault func(context.Context, func() error) error) option {
	return func(n *node) {
		n.faultOf = func(r bucket.Request) func(context.Context, func() error) error {
			lands := r.Op == bucket.Create && n.c.size(r.Key) < 0 || r.Op == bucket.Swap && r.ETag != bucket.NoETag
			if lands && strings.HasPrefix(r.Key, prefix) && picks(r) {
				return fault
			}
			return nil
		}
	}
}

func anyWrite(bucket.Request) bool    { return true }
func withABody(r bucket.Request) bool { return len(r.Body) > 0 }

// unseenFaults show in no check, and leave no key that a successor could not seal.
var unseenFaults = map[string]option{
	"rows are lost":    asStored("data", withABody, failWith(errLost)),
	"rows get a 400":   asStored("data", withABody, failWith(bucket.ErrBadRequest)),
	"rows are denied":  asStored("data", withABody, failWith(bucket.ErrDenied)),
	"rows hang":        asStored("data", withABody, hang),
	"the head is lost": asStored(layout.HeadKey, anyWrite, failWith(errLost)),
	"the head hangs":   asStored(layout.HeadKey, anyWrite, hang),
}

func TestALeaderWhoseFaultNoCheckShowsGivesWay(t *testing.T) {
	faults := map[string]option{
		"all is lost":    asStored("data", anyWrite, failWith(errLost)),
		"all gets a 400": asStored("data", anyWrite, failWith(bucket.ErrBadRequest)),
		"all hangs":      asStored("data", anyWrite, hang),
	}
	maps.Copy(faults, unseenFaults)
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				limit := 5 * time.Second
				if strings.Contains(name, "hang") { // An upload may be merely slow.
					limit = 8 * time.Second
				}
				c.dueWindow()
				w, _ := c.newWriters(fault, spared, spared, spared, spared)
				t.Log("done after", c.until("the rollup", limit, func() bool { return aRollup.done(c) }))
				time.Sleep(time.Minute)
				c.equal("moves", w.moved(), 1)
			})
		})
	}
}

func TestTheTurnsReachTheOneWriterWithoutTheFault(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		fault := unseenFaults["rows are lost"]
		w, _ := c.newWriters(fault, fault, fault, fault, spared)
		c.until("the rollup", 4*5*time.Second, func() bool { return aRollup.done(c) })
		time.Sleep(time.Minute)
		c.equal("no writer had two turns", w.moved() <= 4, true)
	})
}

// demandRounds lets a fault that all writers share last for a quarter of an hour. Each of the others gets one turn at once. The
// next turn waits for 2 minutes, and each further one for longer than all before it.
func (c *cluster) demandRounds(w *writers, writers int) {
	c.t.Helper()
	time.Sleep(minLaterTurn)
	if moved := w.moved(); moved > writers-1 {
		c.t.Errorf("the lead has moved %d times in the first round", moved)
	}
	time.Sleep(15*time.Minute - minLaterTurn)
	if moved := w.moved(); moved > writers-1+3 {
		c.t.Errorf("the lead has moved %d times in all", moved)
	}
}

func TestAFaultThatAllShareAndNoCheckShowsCostsEachWriterOneTurn(t *testing.T) {
	need.Long(t)
	for name, fault := range unseenFaults {
		for _, writers := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " on ", writers), func(t *testing.T) {
				scenario(t, func(c *cluster) {
					c.dueWindow()
					w, _ := c.newWriters(slices.Repeat([]option{fault}, writers)...)
					c.demandRounds(w, writers)
				})
			})
		}
	}
}

func TestTheTurnsLetUploadsLandThatAreSlowForAll(t *testing.T) {
	scenario(t, func(c *cluster) {
		slow := asStored("data", withABody, func(_ context.Context, call func() error) error {
			c.sleep(15 * time.Second)
			return call()
		})
		c.dueWindow()
		w, _ := c.newWriters(slow, slow, slow)
		t.Log(c.until("the rollup", 40*time.Second, func() bool { return aRollup.done(c) }))
		for i := range 20 {
			c.write("raw", point(-time.Hour+time.Duration(i)*time.Minute, "a", 1))
			t.Log(c.until("the next", 16*time.Second, func() bool { return len(c.files("sums")) == i+2 }))
		}
		c.equal("no writer had two turns", w.moved() <= 2, true)
	})
}

func TestALeaderThatAloneCannotReadAJobsLastFileGivesWay(t *testing.T) {
	for name, fault := range map[string]func(context.Context, func() error) error{"lost": failWith(errLost), "hang": hang, "absent": failWith(bucket.ErrNotFound)} {
		for struck, moves := range map[int]int{1: 1, 3: 0} {
			t.Run(fmt.Sprint(name, " on ", struck), func(t *testing.T) {
				scenario(t, func(c *cluster) {
					c.dueWindow()
					late := c.write("raw", point(-10*time.Minute+59*time.Second, "c", 4))
					options := append(slices.Repeat([]option{on("range "+late.Key, fault)}, struck), spared, spared)
					w, _ := c.newWriters(options[:3]...)
					time.Sleep(5 * time.Second)
					c.equal("it has landed", aRollup.done(c), moves > 0)
					time.Sleep(5 * time.Minute)
					c.equal("moves", w.moved(), moves)
				})
			})
		}
	}
}

// working takes so long over each task of several files, reads once a second meanwhile, and then returns the failure, which may be nil.
func working(takes time.Duration, failure error) option {
	return using(busy{takes: takes, failure: failure})
}

type busy struct {
	toy
	takes   time.Duration
	failure error
}

func (x busy) work(ctx context.Context, objects model.Objects, inputs []model.File) error {
	if len(inputs) < 2 {
		return nil
	}
	for range x.takes / time.Second {
		time.Sleep(time.Second)
		if _, err := objects.GetRange(ctx, inputs[0].Key, 0, 1); err != nil {
			return err
		}
	}
	return x.failure
}

func (x busy) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	if err := x.work(ctx, objects, task.Inputs); err != nil {
		return model.Output{}, err
	}
	return x.toy.Rollup(ctx, objects, task)
}

func (x busy) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	if err := x.work(ctx, objects, inputs); err != nil {
		return model.Output{}, err
	}
	return x.toy.Rewrite(ctx, objects, inputs)
}

// The follower's rehearsal is as silent as the leader's attempts.
func TestALeaderWhoseExecutorAloneFailsAfterASilenceGivesWay(t *testing.T) {
	scenario(t, func(c *cluster) {
		if took := c.handoverFrom(2, 3*time.Second); took > stallAfter+5*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestALeaderWhoseExecutorAloneFailsLateInAVeryLongJobGivesWayInTime(t *testing.T) {
	scenario(t, func(c *cluster) {
		const job = 6 * time.Second
		c.dueWindow()
		c.write("raw", point(-10*time.Minute, "c", 4))
		w, _ := c.newWriters(working(job, errors.New("out of memory")), working(job, nil))
		took := c.until("the lead moves", 2*job+2*time.Second, func() bool { return w.moved() > 0 }) - job
		known.Bug(t, unless(took <= 5*time.Second, fmt.Sprint("it took ", took, " from the first failure")), "it took")
	})
}

func TestALeaderWhoseUploadsAloneHangGivesWayWithinFiveSeconds(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		w, _ := c.newWriters(unseenFaults["rows hang"], spared)
		took := c.until("the lead moves", 8*time.Second, func() bool { return w.moved() > 0 })
		known.Bug(t, unless(took <= 5*time.Second, fmt.Sprint("it took ", took)), "it took")
	})
}

func TestNewWindowsOfATableThatFailsForAllEarnNoFurtherRound(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", 10*time.Second)
		c.write("raw", point(-time.Minute, "a", 1))
		fault := unseenFaults["rows get a 400"]
		w, nodes := c.newWriters(fault, fault, fault)
		for range 11 {
			c.write("raw", point(time.Since(epoch), "a", 1))
			time.Sleep(10 * time.Second)
		}
		c.equal("no writer had two turns", w.moved() < len(nodes), true)
	})
}

func TestTablesThatFailForAllOneAfterAnotherEarnTwoRounds(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		fault := unseenFaults["rows get a 400"]
		w, nodes := c.newWriters(fault, fault, fault)
		for i := range 11 {
			c.rollUp(fmt.Sprint("raw", i), fmt.Sprint("sums", i), time.Minute)
			c.write(fmt.Sprint("raw", i), point(-time.Hour, "a", 1))
			time.Sleep(10 * time.Second)
		}
		c.equal("no writer had three turns", w.moved() <= 2*len(nodes), true)
	})
}

// The store takes every body at once, and answers when it has worked through all of them.
func TestManyUploadsThatShareANarrowStoreMoveNothing(t *testing.T) {
	for _, rate := range []int64{400_000, 100_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				const tables = 4
				takes := time.Duration(tables * longUpload * int64(time.Second) / rate)
				narrow := always(using(bulky{}), onLongWrites(slowly(takes)))(c)
				for i := range tables {
					c.rollUp(fmt.Sprint("raw", i), fmt.Sprint("sums", i), time.Minute)
					c.write(fmt.Sprint("raw", i), point(-time.Hour, "a", 1))
				}
				w, nodes := c.newWriters(narrow, narrow, narrow)
				c.until("all land", takes+2*time.Second, func() bool { return len(c.runs(jobs.Rollup)) == tables })
				c.equal("moves", w.moved(), 0)
				if sent := nodes[1].bytes.Load(); rate >= 400_000 && sent >= longUpload {
					t.Errorf("a follower has moved %d bytes", sent)
				}
			})
		})
	}
}

func TestTheLeadMovesBetweenThisBuildAndTheReleaseOfLevel7(t *testing.T) {
	scenarioAt(t, level.Seven, func(c *cluster) {
		c.dueWindow()
		c.write("raw", point(-10*time.Minute, "c", 4))
		leader, follower := c.elect(working(0, errors.New("out of memory"))), c.newNode("follower")
		time.Sleep(time.Second)
		var pass lead.Pass
		c.until("the follower reports its rehearsal, as the release's leader needs", 5*time.Second, func() bool {
			pass, _ = follower.runner.Trial(c.ctx, lead.Chores{})
			return strings.HasPrefix(pass.Work, "whole rollup raw ")
		})
		own, _ := leader.runner.Match(c.ctx, pass)
		pass.Succeeded = passingRuns
		released, _ := leader.runner.Match(c.ctx, pass)
		c.equal("the leader matches this build's pass, and the release's", []bool{own, released}, []bool{true, false})
	})
}
