package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// dueWindow gives the cluster one window, with the sum 3, to roll up from raw into sums.
func (c *cluster) dueWindow() {
	c.rollUp("raw", "sums", time.Minute)
	c.write("raw", point(-10*time.Minute, "a", 1), point(-10*time.Minute, "b", 2))
}

func (c *cluster) head() layout.Head {
	head, _, err := layout.ReadHead(c.ctx, c.store)
	c.check(err)
	return head
}

func TestAWindowLandsOnceWhereverItsLeaderStops(t *testing.T) {
	for _, call := range []string{"get _keelson", "create _keelson", "range data/raw", "create data/sums", "propose other", "propose land output"} {
		for when, stop := range map[string]func(*freezer, string) option{"before": (*freezer).before, "after": (*freezer).after} {
			t.Run(when+" "+call, func(t *testing.T) {
				scenario(t, func(c *cluster) {
					c.dueWindow()
					freezer := c.newFreezer()
					c.elect(stop(freezer, call), forwarding)
					freezer.await()
					c.locked(func() { c.term++ })
					next := c.elect()
					c.await("sums", 3)
					time.Sleep(time.Second)
					c.equal("term of the head", c.head().Term, next.term)

					freezer.thaw()
					c.equal("rollup files", len(c.files("sums")), 1)
					c.equal("runs", len(c.runs(jobs.Rollup)), 1)
					c.equal("term of the head", c.head().Term, next.term)
					c.equal("halt", c.view().Jobs().Halt(), "")
				})
			})
		}
	}
}

func TestASealOutlastsLaterTermsAndCollection(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		freezer := c.newFreezer()
		old := c.elect(freezer.before("create data/sums"))
		freezer.await()
		key := c.view().Jobs().Open()[slices.IndexFunc(c.view().Jobs().Open(), func(j *logpb.Job) bool { return j.Kind == jobs.Rollup })].Outputs[0]
		orphan := c.upload("raw", point(0, "a", 1))

		second := c.elect()
		c.await("sums", 3)
		second.stop()
		c.elect()
		c.until("a whole sweep and collection", 10*time.Minute, func() bool { return c.size(orphan.Key) < 0 })
		time.Sleep(5 * time.Minute)

		freezer.thaw()
		c.all412("the old write", old.answers("create data"))
		c.equal("size of the seal", c.size(key), 0)
		if old.fenced.Load() == 0 {
			t.Error("the fenced write was not counted")
		}
	})
}

func TestAStaleRetentionTouchesNothingLive(t *testing.T) {
	for _, call := range []string{"create _keelson/head", "propose land drop", "delete"} {
		t.Run("frozen before "+call, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.write("raw", point(-2*time.Hour, "a", 1))
				c.retain("raw", time.Hour)
				freezer := c.newFreezer()
				c.elect(freezer.before(call), forwarding)
				freezer.await()
				want := append(c.values("raw"), 2)

				c.retain("raw", 24*time.Hour)
				c.elect()
				c.write("raw", point(-2*time.Hour, "b", 2))
				time.Sleep(2 * time.Second)
				freezer.thaw()
				time.Sleep(2 * settings.Grace)
				c.equal("values", c.values("raw"), want)
				c.equal("tombstones left", c.buriedData(), 0)
			})
		})
	}
}

func TestTheBucketRefusesAnOldTermsGate(t *testing.T) {
	scenario(t, func(c *cluster) {
		old := c.elect()
		time.Sleep(time.Second)
		freezer := c.newFreezer()
		old.set(freezer.before("swap"))
		c.dueWindow()
		freezer.await()
		c.elect()
		c.await("sums", 3)

		inTerm := len(old.answers("swap"))
		freezer.thaw()
		c.all412("the old gate", old.answers("swap")[inTerm:])
		c.equal("the old leader's uploads", old.answers("create data"), []string{})
		c.equal("halt", c.view().Jobs().Halt(), "")
	})
}

func TestOnceATermIsInTheHeadNoOlderUploadLands(t *testing.T) {
	slow := func(ctx context.Context, call func() error) error {
		return cmp.Or(machine.System().Sleep(ctx, time.Second), call())
	}
	for name, seal := range map[string]func(context.Context, func() error) error{"slow": slow, "lost once": once(hang), "refused once": once(failWith(errDenied))} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.dueWindow()
				freezer := c.newFreezer()
				old := c.elect(freezer.before("create data/sums"))
				freezer.await()
				next := c.elect(on("create data/sums", seal))
				c.until("the new term is in the head", 5*time.Second, func() bool { return c.head().Term == next.term })
				freezer.thaw()
				c.all412("the old upload", old.answers("create data"))
				c.await("sums", 3)
			})
		})
	}
}

func TestASealThatKeepsFailingIsNamedAndHoldsTheTakeover(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		freezer := c.newFreezer()
		old := c.elect(freezer.before("create data/sums"))
		freezer.await()
		next := c.elect(on("create data/sums", failWith(errDenied)))
		c.staysBehind(next, "seal data/sums", 10*time.Minute)
		c.equal("term of the head", c.head().Term, old.term)
		if s := c.setbacks(); len(s) != 1 || !jobs.Parked(s[0]) || !strings.Contains(s[0].Failure, "seal data/sums") {
			t.Errorf("the setbacks are %v", s)
		}

		next.set(healthy)
		c.until("the takeover, whatever the back-off", 2*time.Second, func() bool { return c.head().Term == next.term })
	})
}

func TestUnclearAnswersCostOnlyTime(t *testing.T) {
	late := func(_ context.Context, call func() error) error {
		time.AfterFunc(3*time.Second, func() { _ = call() })
		return errLost
	}
	faults := map[string]func(context.Context, func() error) error{
		"lost reply": loseReply, "lost request": failWith(errLost), "409": failWith(bucket.ErrConflict), "503": failWith(bucket.ErrThrottled), "hang": hang,
	}
	calls := []string{"get", "create _keelson", "swap", "range", "create data"}
	play := func(t *testing.T, fault option) {
		scenario(t, func(c *cluster) {
			c.elect(fault)
			time.Sleep(time.Second)
			c.dueWindow()
			c.until("the rollup", 2*executeLimit, func() bool { return len(c.runs(jobs.Rollup)) > 0 })
			time.Sleep(5 * time.Second)
			c.write("raw", point(-10*time.Minute, "c", 4))
			c.await("sums", 7)
			time.Sleep(time.Second)
			c.equal("runs", len(c.runs(jobs.Rollup)), 2)
			c.equal("setbacks", c.setbacks(), []string{})
			synctest.Wait()
			c.equal("open jobs", c.view().Jobs().Open(), []string{})
		})
	}
	for name, fault := range faults {
		for _, call := range calls {
			t.Run(name+" of "+call, func(t *testing.T) { play(t, on(call, once(fault))) })
		}
	}
	t.Run("late swap", func(t *testing.T) { play(t, on("swap", once(late))) })
	for _, call := range []string{"propose other", "propose land output"} {
		t.Run("lost reply of "+call, func(t *testing.T) { play(t, on(call, once(loseReply))) })
		t.Run("lost request of "+call, func(t *testing.T) { play(t, on(call, once(failWith(errLost)))) })
	}
}

func TestARolledBackClusterHalts(t *testing.T) {
	// The lost history reaches term 4. The restored one may lead in a lower, equal or higher term.
	for _, term := range []uint64{3, 4, 9} {
		t.Run(fmt.Sprint("term ", term), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				leader := c.elect()
				time.Sleep(time.Second)
				backup := c.view().Position()
				for range 2 {
					leader.stop()
					leader = c.elect()
					time.Sleep(time.Second)
				}
				saved := c.write("raw", point(0, "a", 1))
				leader.stop()
				<-leader.done

				c.rollBack(backup)
				time.Sleep(time.Minute) // the restored log passes the index that the head names
				c.locked(func() { c.term = term - 1 })
				leader = c.elect()
				c.until("the halt", time.Second, func() bool { return closed(leader.done) })
				_, err := c.commit([]model.File{foreign("raw", 0, 0)}, nil)
				c.refused(err, model.Precondition, "rolled back")

				c.elect()
				time.Sleep(10 * settings.Horizon)
				c.equal("term of the head", c.head().Term, 4)
				c.equal("size of an object that the lost history saved", c.size(saved.Key), saved.Bytes)
			})
		})
	}
}

func TestAHeadOfAnEarlierEpochIsTakenOver(t *testing.T) {
	scenario(t, func(c *cluster) {
		roster := c.view().Roster()
		restoredOver := layout.Head{Cluster: roster.Cluster, Epoch: roster.Epoch - 1, Term: 99, Index: 1 << 40}
		c.check(fence.CheckHead(restoredOver, 2, c.view()))
		for _, h := range []layout.Head{{Cluster: roster.Cluster, Epoch: roster.Epoch + 1}, {Cluster: "another", Epoch: roster.Epoch}} {
			if err := fence.CheckHead(h, 2, c.view()); !errors.Is(err, fence.ErrOvertaken) {
				t.Errorf("%+v: got %v", h, err)
			}
		}
	})
}

func TestAMissingOrUnknownHeadStopsMaintenanceAloud(t *testing.T) {
	for name, body := range map[string]string{"deleted": "", "format 2": `{"format":2}`, "damaged": "{"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				first := c.elect()
				time.Sleep(time.Second)
				first.stop()
				c.check(c.store.Delete(c.ctx, []string{layout.HeadKey}))
				if body != "" {
					_, err := c.store.Create(c.ctx, layout.HeadKey, []byte(body))
					c.check(err)
				}
				c.dueWindow()
				next := c.elect(func(n *node) { n.unarchived = name != "format 2" }) // Otherwise it would replace it.
				time.Sleep(time.Minute)
				c.equal("runs", len(c.runs(jobs.Rollup)), 0)
				if !strings.Contains(next.whyBehind(), name) {
					t.Errorf("the leader is behind for %q", next.whyBehind())
				}
			})
		})
	}
}

// The limits leave a quarter of a round trip for everything but the bucket.
func TestATakeoverTakesFewRoundTrips(t *testing.T) {
	const trip = 40 * time.Millisecond
	scenario(t, func(c *cluster) {
		old := c.elect()
		time.Sleep(time.Second)
		freezer := c.newFreezer()
		old.set(freezer.before("create data/sums"))
		c.dueWindow()
		freezer.await()
		c.delete("other", c.add(foreign("other", 0, 0)).Span, "")

		start := time.Now()
		c.elect(latency(trip))
		c.until("the delete", time.Second, func() bool { return len(c.files("other")) == 0 })
		deleted := time.Since(start)
		c.await("sums", 3)
		t.Logf("the delete landed after %s, and the interrupted rollup after %s", deleted, time.Since(start))
		if deleted > 2*trip+trip/4 || time.Since(start) > 3*trip+trip/4 {
			t.Error("want at most 2 and 3 round trips of", trip)
		}
	})
}

func TestABucketFaultPutsTheLeaderBehindPromptly(t *testing.T) {
	for name, fault := range map[string]func(context.Context, func() error) error{"hang": hang, "403": failWith(errors.New("access denied")), "503": failWith(bucket.ErrThrottled)} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				leader := c.elect()
				time.Sleep(time.Second)
				leader.set(onBucket(fault))
				c.dueWindow()
				c.until("a report", time.Second, func() bool { return leader.whyBehind() != "" })

				time.Sleep(time.Minute)
				c.equal("jobs blamed for the bucket's fault", c.setbacks(), []string{})
				leader.set(healthy)
				c.until("the rollup", executeLimit+time.Minute, func() bool { return len(c.runs(jobs.Rollup)) == 1 })
			})
		})
	}
}

func TestASlowBucketStillWorks(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		c.elect(latency(5 * time.Second))
		c.until("the rollup", 2*time.Minute, func() bool { return len(c.runs(jobs.Rollup)) == 1 })
		c.await("sums", 3)
	})
}

func TestOneSwapGatesManyJobs(t *testing.T) {
	scenario(t, func(c *cluster) {
		for i := range 50 {
			table := fmt.Sprint("raw-", i)
			c.rollUp(table, table+"-sums", time.Minute)
			c.write(table, point(-10*time.Minute, "a", 1), point(-8*time.Minute, "a", 1))
		}
		leader := c.elect(latency(70 * time.Millisecond))
		c.until("the rollups", time.Second, func() bool { return len(c.runs(jobs.Rollup)) == 150 })
		if swaps := len(leader.answers("swap")); swaps > 5 {
			t.Errorf("150 jobs took %d swaps", swaps)
		}
	})
}

func TestAStoreThatTakesOneWriteASecondToAKeyLeavesNoLeaderBehind(t *testing.T) {
	scenario(t, func(c *cluster) {
		var written time.Time // the fence makes one call at a time
		leader := c.elect(latency(40*time.Millisecond), on("swap "+layout.HeadKey, func(_ context.Context, call func() error) error {
			if time.Since(written) < time.Second {
				return bucket.ErrThrottled
			}
			written = time.Now()
			return call()
		}))
		c.rollUp("raw", "sums", time.Second)
		for range 100 {
			c.write("raw", point(time.Since(epoch), "a", 1))
			time.Sleep(300 * time.Millisecond)
			c.equal("why it is behind", leader.whyBehind(), "")
		}
		c.until("every point is counted", 3*time.Second, func() bool {
			sum := 0
			for _, value := range c.values("sums") {
				sum += value
			}
			return sum == 100
		})
	})
}

func TestAJobThatHasPassedTheGateWaitsForNoLaterSwap(t *testing.T) {
	scenario(t, func(c *cluster) {
		n := c.elect()
		c.awaitHead(n.term)
		n.stop()
		<-n.done
		n.set(latency(bucketTrip))
		l := newLeader(n.runner, n)
		_, err := l.fence.Inspect(c.ctx)
		c.check(err)
		intend := func() uint64 {
			view, err := l.intend(c.ctx)
			c.check(err)
			return view.Position().Index
		}
		began, first := time.Now(), intend()
		l.tasks.Go(func() { c.check(l.fence.Pass(c.ctx, first)) })
		time.Sleep(bucketTrip / 2)
		later := intend()
		l.tasks.Go(func() { c.check(l.fence.Pass(c.ctx, later)) })
		time.Sleep(time.Millisecond)
		c.check(l.fence.Pass(c.ctx, first))
		c.equal("its wait", time.Since(began), fence.GatherWait+bucketTrip)
		l.tasks.Wait()
		c.equal("the later job's wait", time.Since(began), fence.GatherWait+2*bucketTrip)
	})
}

// So many refusals use up the budget for repeats, and these seals must not wait for it to refill.
func TestATakeoversSealsAreRepeatedWithoutRation(t *testing.T) {
	scenario(t, func(c *cluster) {
		const tables, refusals = 8, 80
		for i := range tables {
			c.rollUp(fmt.Sprint("raw", i), fmt.Sprint("sums", i), time.Minute)
			c.write(fmt.Sprint("raw", i), point(-10*time.Minute, "a", 1))
		}
		old := c.elect(on("create data/sums", hang))
		time.Sleep(time.Second)
		old.stop()

		var seals atomic.Int64
		c.elect(on("create data/sums", func(_ context.Context, call func() error) error {
			if seals.Add(1) <= refusals {
				return bucket.ErrThrottled
			}
			return call()
		}))
		c.until("a rollup lands", 5*time.Second, func() bool { return len(c.runs(jobs.Rollup)) > 0 })
	})
}
