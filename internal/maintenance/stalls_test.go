package maintenance

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// unless returns the complaint unless all is well.
func unless(well bool, complaint string) error {
	if well {
		return nil
	}
	return errors.New(complaint)
}

// The old leader may yet upload to the key, and only a seal refuses that. This error is not the bucket's own refusal.
func TestAKeyThatNobodyCanSealIsNamedAndHoldsUpMaintenanceOnlyUntilItIsAllowed(t *testing.T) {
	scenario(t, func(c *cluster) {
		anInterruptedRollup.prepare(c)
		c.rollUp("other", "other-sums", time.Minute)
		c.write("other", point(-time.Hour, "a", 4))
		leader := c.elect(onWrite("data/sums", denied))
		time.Sleep(time.Minute)
		c.equal("windows of another table", len(c.files("other-sums")), 0)
		c.equal("the key is named", strings.Contains(leader.runner.Holdup(), "data/sums"), true)
		leader.set(healthy)
		c.until("both rollups", 5*time.Second, func() bool { return aRollup.done(c) && len(c.files("other-sums")) == 1 })
	})
}

// electWithoutSeals elects a leader that may not write the rollup's keys, and gives it other work.
func (c *cluster) electWithoutSeals(options ...option) {
	c.rollUp("other", "other-sums", time.Minute)
	c.write("other", point(-time.Hour, "a", 4))
	c.elect(append(options, onWrite("data/sums", failWith(bucket.ErrDenied)))...)
}

func TestAKeyThatHasItsObjectNeedsNoSeal(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		f := c.newFreezer()
		c.elect(f.after("create data/sums"))
		f.await()
		c.electWithoutSeals()
		c.await("other-sums", 4)
	})
}

// freezeBeforeTheGate leaves a rollup open whose leader is about to swap the head for it. It counts that leader's uploads.
func (c *cluster) freezeBeforeTheGate() (f *freezer, uploads *atomic.Int32) {
	c.dueWindow()
	f, uploads = c.newFreezer(), new(atomic.Int32)
	c.elect(on("create data/sums", func(_ context.Context, call func() error) error {
		uploads.Add(1)
		return call()
	}), f.before("create "+layout.HeadKey))
	f.await()
	c.equal("the rollup is open", slices.ContainsFunc(c.view().Jobs().Open(), func(job *logpb.Job) bool { return job.Kind == jobs.Rollup }), true)
	return f, uploads
}

func TestAJobThatNeverPassedTheGateNeedsNoSeal(t *testing.T) {
	scenario(t, func(c *cluster) {
		f, uploads := c.freezeBeforeTheGate()
		c.electWithoutSeals()
		c.await("other-sums", 4)
		f.thaw()
		c.equal("the old leader's uploads", uploads.Load(), int32(0))
	})
}

func TestAJobThatPassesTheGateJustBeforeItsSuccessorNeedsItsSeal(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		held := make(chan func() error, 100)
		old := c.elect(onWrite(layout.HeadKey, func(ctx context.Context, call func() error) error {
			held <- call
			return hang(ctx, call)
		}))
		time.Sleep(time.Second)
		old.stop()
		term := c.view().Position().Term
		c.electWithoutSeals(onWrite(layout.HeadKey, once(func(_ context.Context, call func() error) error {
			c.check((<-held)())
			return call()
		})))
		time.Sleep(refusedFor - time.Second)
		c.equal("the head's term", c.head().Term, term)
		time.Sleep(time.Minute)
		c.equal("its job is open", slices.ContainsFunc(c.view().Jobs().Open(), func(job *logpb.Job) bool { return jobs.IsOldRollup(job, term+1) }), true)
	})
}

func TestUploadsThatWereDeniedHoldUpNoLaterLeader(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		forbidden := onWrite("data/sums", failWith(bucket.ErrDenied))
		old := c.elect(forbidden)
		time.Sleep(time.Minute)
		old.stop()
		c.rollUp("other", "other-sums", time.Minute)
		c.write("other", point(-time.Hour, "a", 4))
		c.elect(forbidden)
		c.await("other-sums", 4)
	})
}

func TestAnUploadThatWasLostAndThenDeniedIsStillSealed(t *testing.T) {
	for name, first := range map[string]func(context.Context, func() error) error{"reset": failWith(errLost), "hung": hang} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.dueWindow()
				c.elect(onWrite("data/sums", failWith(bucket.ErrDenied)), on("create data/sums", once(first)))
				time.Sleep(2 * time.Minute)
				c.equal("its job is open", slices.ContainsFunc(c.view().Jobs().Open(), func(job *logpb.Job) bool { return job.Kind == jobs.Rollup }), true)
			})
		})
	}
}

// Every copy of the first job's read is lost with it, while the bucket serves the trial between two of them.
func TestAJobWhoseReadIsLostIsBegunAgainOnceItsLeaderHasMatchedATrial(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		const trialEnds = 2200 * time.Millisecond
		began := time.Now()
		lossy := on("range data", func(ctx context.Context, call func() error) error {
			first := slices.ContainsFunc(c.view().Jobs().Open(), func(job *logpb.Job) bool {
				return job.Kind == jobs.Rollup && job.At < began.Add(stallAfter).UnixNano()
			})
			if since := time.Since(began); first && (since < stallAfter || since > trialEnds) {
				return hang(ctx, call)
			}
			return call()
		})
		w, _ := c.newWriters(lossy, spared, spared)
		if took := c.until("the rollup", 5*time.Minute, func() bool { return aRollup.done(c) }); took > 5*time.Second {
			t.Errorf("it landed after %v", took)
		}
		c.equal("moves", w.moved(), 0)
	})
}

// A fault that comes after a write's condition spares every write that cannot land.
var faultsOfStoring = map[string]option{"fail": on("create data", failWith(errLost)), "hang": on("create data", hang)}

// handoverFromUnstored returns how long a rollup takes whose leader can store anything but the job's own keys, where a follower
// may store only a seal.
func (c *cluster) handoverFromUnstored(fault option) time.Duration {
	c.dueWindow()
	w, _ := c.newWriters(fault, fault, spared)
	took := c.until("the rollup", 5*time.Minute, func() bool { return aRollup.done(c) })
	time.Sleep(time.Minute)
	c.equal("moves", w.moved(), 1)
	return took
}

func TestALeaderWhoseUploadsAloneAreNotStoredGivesWay(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.equal("it landed within 5 s", c.handoverFromUnstored(faultsOfStoring["fail"]) <= 5*time.Second, true)
	})
}

func TestALeaderWhoseUploadsAloneHangAsTheyAreStoredGivesWayInTime(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.equal("it landed within 10 s", c.handoverFromUnstored(faultsOfStoring["hang"]) <= 10*time.Second, true)
	})
}

// faultsLateInAJob end a call to the executor that has read its inputs.
var faultsLateInAJob = map[string]func(*cluster) error{
	"fails":  func(*cluster) error { return errors.New("out of memory") },
	"sticks": func(c *cluster) error { <-c.ctx.Done(); return nil },
}

// failingLate spares a small check, which gives the executor one file. It counts the calls that it strikes.
func (c *cluster) failingLate(fault func(*cluster) error, struck *atomic.Int64) option {
	return using(toy{afterRead: func(_ context.Context, inputs []model.File) error {
		if len(inputs) < 2 {
			return nil
		}
		struck.Add(1)
		return fault(c)
	}})
}

func TestALeaderWhoseExecutorAloneFailsLateInAJobGivesWay(t *testing.T) {
	for name, fault := range faultsLateInAJob {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.dueWindow()
				c.write("raw", point(-10*time.Minute, "c", 4))
				faulty := c.failingLate(fault, new(atomic.Int64))
				w, _ := c.newWriters(faulty, faulty, spared)
				t.Log("done after", c.until("the rollup", 5*time.Second, func() bool { return aRollup.done(c) }))
				time.Sleep(time.Minute)
				c.equal("moves", w.moved(), 1)
			})
		})
	}
}

// failingSlowly takes so long over each call with so many files, and then fails a share of them.
func (c *cluster) failingSlowly(files int, takes time.Duration, share float64) option {
	fail := sometimes(share, errors.New("out of memory"))
	return using(toy{afterRead: func(ctx context.Context, inputs []model.File) error {
		if len(inputs) < files {
			return nil
		}
		c.sleep(takes)
		return fail(ctx, func() error { return nil })
	}})
}

// handoverFrom returns how long a leader stays whose executor fails slowly at a rollup of two files.
func (c *cluster) handoverFrom(files int, takes time.Duration) time.Duration {
	c.dueWindow()
	c.write("raw", point(-10*time.Minute, "c", 4))
	w, _ := c.newWriters(c.failingSlowly(files, takes, 1), c.failingSlowly(files, takes, 0))
	took := c.until("the lead moves", time.Minute, func() bool { return w.moved() > 0 })
	c.until("the rollup", takes+time.Second, func() bool { return aRollup.done(c) })
	return took
}

func TestALeaderWhoseExecutorAloneFailsSlowlyGivesWayInTime(t *testing.T) {
	scenario(t, func(c *cluster) {
		if took := c.handoverFrom(1, 700*time.Millisecond); took > 5*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestALeaderWhoseExecutorAloneFailsLateInALongJobGivesWayInTime(t *testing.T) {
	for _, job := range []time.Duration{400 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(job.String(), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				if took := c.handoverFrom(2, job); took > 5*time.Second {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestSlowExecutorsThatAllFailByChanceMoveNothing(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		erratic := c.failingSlowly(1, 700*time.Millisecond, 0.4)
		c.rollUp("raw", "sums", time.Second)
		w, _ := c.newWriters(erratic, erratic, erratic)
		for range 60 {
			c.write("raw", point(time.Since(epoch), "a", 1))
			time.Sleep(5 * time.Second)
		}
		c.equal("moves", w.moved(), 0)
	})
}

func TestAJobThatFailsLateForAllMovesNothingAndIsSeldomRehearsed(t *testing.T) {
	for name, fault := range faultsLateInAJob {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.dueWindow()
				c.write("raw", point(-10*time.Minute, "c", 4))
				var rehearsals atomic.Int64
				w, _ := c.newWriters(c.failingLate(fault, new(atomic.Int64)), c.failingLate(fault, &rehearsals))
				time.Sleep(8 * time.Minute)
				c.equal("moves", w.moved(), 0)
				if n := rehearsals.Load(); n == 0 || n > 8 {
					t.Errorf("the follower has rehearsed the job %d times", n)
				}
			})
		})
	}
}

func TestAJobThatTheBucketFailsForAllIsSeldomRehearsed(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		late := c.write("raw", point(-10*time.Minute+59*time.Second, "c", 4))
		var rehearsals atomic.Int64
		ailing := on("range "+late.Key, failWith(errLost))
		w, nodes := c.newWriters(ailing, always(ailing, using(countingLate{calls: &rehearsals}))(c))
		time.Sleep(8 * time.Minute)
		c.equal("the leader is behind, and has stayed", nodes[0].whyBehind() != "" && w.moved() == 0, true)
		if n := rehearsals.Load(); n > 8 {
			t.Errorf("the follower has rehearsed the job %d times", n)
		}
	})
}

// countingLate counts the rollups of several files that it begins.
type countingLate struct {
	toy
	calls *atomic.Int64
}

func (x countingLate) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	if len(task.Inputs) > 1 {
		x.calls.Add(1)
	}
	return x.toy.Rollup(ctx, objects, task)
}

// bulky is an executor whose rollups are long.
type bulky struct{ toy }

func (x bulky) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	output, err := x.toy.Rollup(ctx, objects, task)
	output.Body = append(output.Body, bytes.Repeat([]byte{' '}, longUpload)...)
	return output, err
}

// A proxy's limit, or a link that drops full packets, spares every short write.
func TestALeaderWhoseLongUploadsAloneFailGivesWay(t *testing.T) {
	need.Long(t)
	for name, fault := range map[string]func(context.Context, func() error) error{"fail": failWith(errLost), "hang": hang} {
		for struck, moves := range map[int]int{1: 1, 3: 0} {
			t.Run(fmt.Sprint(name, " on ", struck), func(t *testing.T) {
				scenario(t, func(c *cluster) {
					c.dueWindow()
					options := slices.Repeat([]option{using(bulky{})}, 3)
					for i := range struck {
						options[i] = always(using(bulky{}), func(n *node) { n.longWrites = fault })(c)
					}
					w, _ := c.newWriters(options...)
					if moves > 0 {
						t.Log("done after", c.until("the rollup", 10*time.Second, func() bool { return aRollup.done(c) }))
					}
					time.Sleep(4 * time.Minute)
					c.equal("moves", w.moved(), moves)
					stored := slices.DeleteFunc(c.keys(), func(key string) bool { return c.size(key) < longUpload })
					c.equal("long objects", len(stored), moves)
				})
			})
		}
	}
}

func TestLongUploadsThatHangByChanceOrAreSlowForAllCostOneRoundAtMost(t *testing.T) {
	need.Long(t)
	hangs := func(share float64) func(context.Context, func() error) error {
		lost := sometimes(share, errLost)
		return func(ctx context.Context, call func() error) error {
			if err := lost(ctx, call); !errors.Is(err, errLost) {
				return err
			}
			return hang(ctx, call)
		}
	}
	slow := func(ctx context.Context, call func() error) error {
		return cmp.Or(machine.System().Sleep(ctx, 20*time.Second), call())
	}
	for name, fault := range map[string]option{
		"3 writes in 10 hang":      onWrite("", hangs(0.3)),
		"6 writes in 10 hang":      onWrite("", hangs(0.6)),
		"3 long writes in 10 hang": onLongWrites(hangs(0.3)),
		"6 long writes in 10 hang": onLongWrites(hangs(0.6)),
		"long writes take 20 s":    onLongWrites(slow),
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				struck := always(using(bulky{}), fault)(c)
				c.rollUp("raw", "sums", time.Second)
				w, _ := c.newWriters(struck, struck, struck)
				for range 30 {
					c.write("raw", point(time.Since(epoch), "a", 1))
					time.Sleep(10 * time.Second)
				}
				if !strings.HasPrefix(name, "6 long") {
					c.equal("moves", w.moved(), 0)
				} else if w.moved() > 2 { // Every request of an upload may hang, and a follower's one check get through.
					t.Errorf("the lead has moved %d times, which is more than one round", w.moved())
				}
			})
		})
	}
}

func onLongWrites(fault func(context.Context, func() error) error) option {
	return func(n *node) { n.longWrites = fault }
}

func TestAnUploadThatKeepsMovingHasNotStalled(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		leader := c.elect(using(bulky{}), func(n *node) {
			n.longWrites = func(ctx context.Context, call func() error) error {
				for range 100 {
					c.sleep(100 * time.Millisecond)
					movedBy(ctx).Add(longUpload / 100)
				}
				return call()
			}
		})
		c.until("the rollup", 11*time.Second, func() bool { return aRollup.done(c) })
		leader.set(func(n *node) { c.equal("what the leader has said", n.behind, []string{}) })
	})
}

// The store takes each body at once, and is then silent for as long as its disk needs.
func TestUploadsOnASlowStoreSetOffNoLargeRequestAndStallOnlyAtFirst(t *testing.T) {
	scenario(t, func(c *cluster) {
		slow := always(using(bulky{}), func(n *node) {
			n.longWrites = func(_ context.Context, call func() error) error {
				c.sleep(6 * time.Second)
				if n.name != "w0" {
					c.t.Errorf("%s has sent a long upload", n.name)
				}
				return call()
			}
		})(c)
		c.dueWindow()
		w, nodes := c.newWriters(slow, slow, slow)
		c.until("the rollup", 7*time.Second, func() bool { return aRollup.done(c) })
		time.Sleep(time.Second)
		nodes[0].set(func(n *node) { n.behind = nil })
		c.write("raw", point(-5*time.Minute, "a", 4))
		c.until("the next", 7*time.Second, func() bool { return len(c.files("sums")) == 2 })
		nodes[0].set(func(n *node) { c.equal("what the leader has said since", n.behind, []string{}) })
		c.equal("moves", w.moved(), 0)
	})
}

func TestOnlySlowUploadsOfSomeSizeLengthenTheWaitForTheNext(t *testing.T) {
	const large = 16 << 20
	p := newProgress(machine.System())
	p.uploaded(100<<10, 300*time.Millisecond)
	p.uploaded(1<<10, time.Minute)
	if got := p.uploadTime(large); got != timeFor(large) {
		t.Errorf("a round trip and a small object have made it %v", got)
	}
	p.uploaded(100<<10, time.Hour)
	if got := p.uploadTime(large); got <= timeFor(large) || got > 5*time.Minute {
		t.Errorf("an outage has made it %v", got)
	}
}

func TestUploadsThatAreStoredForNoWriterMoveNothing(t *testing.T) {
	for name, fault := range faultsOfStoring {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.dueWindow()
				w, _ := c.newWriters(fault, fault, fault)
				time.Sleep(3 * time.Minute)
				c.equal("moves", w.moved(), 0)
			})
		})
	}
}

// largeWindows makes a window due in each of some tables, four of which fill the pool of rollups.
func (c *cluster) largeWindows(tables int) {
	for i := range tables {
		table := fmt.Sprint("large", i)
		c.rollUp(table, table+"-sums", time.Minute)
		large := foreign(table, -time.Hour, -time.Hour)
		large.Key, large.Bytes, large.Meta = toy{}.Key(table, "", large.ID), 8<<20, []byte("toy")
		_, err := c.store.Create(c.ctx, large.Key, make([]byte, large.Bytes))
		c.check(err)
		c.add(large)
	}
}

// silentOnLarge is an executor that shows no sign of life for so long on each of those tables.
type silentOnLarge struct {
	toy
	silence time.Duration
}

func (x silentOnLarge) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	if strings.HasPrefix(task.Table, "large") {
		return encode([]row{point(-time.Hour, "a", 1)}), machine.System().Sleep(ctx, x.silence)
	}
	return x.toy.Rollup(ctx, objects, task)
}

func TestFourLargeJobsThatHangHoldUpNoOtherTable(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.largeWindows(4)
		c.elect(using(silentOnLarge{silence: time.Hour}))
		for i, limit := range []time.Duration{40 * time.Second, time.Second, time.Second} {
			table := fmt.Sprint("other", i)
			time.Sleep(time.Second + time.Duration(i)*4*time.Minute)
			c.rollUp(table, table+"-sums", time.Minute)
			c.write(table, point(-time.Hour, "a", 4))
			c.until("another table is rolled up", limit, func() bool { return len(c.files(table+"-sums")) == 1 })
		}
	})
}

func TestLargeJobsThatAreSlowAndSilentAllLand(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.largeWindows(6)
		c.elect(using(silentOnLarge{silence: time.Minute}))
		c.until("all land", 4*time.Minute, func() bool { return len(c.runs(jobs.Rollup)) == 6 })
	})
}

func TestADeleteGoesOnSoonAfterUploadsHaveLongFailed(t *testing.T) {
	need.Long(t)
	for name, fault := range map[string]func(context.Context, func() error) error{"hung": hang, "reset": failWith(errLost)} {
		for _, lasts := range []time.Duration{30 * time.Minute, 33 * time.Minute} {
			t.Run(fmt.Sprint(name, " for ", lasts), func(t *testing.T) {
				scenario(t, func(c *cluster) {
					aDelete.prepare(c)
					leader := c.elect(onWrite("data", fault))
					time.Sleep(lasts)
					leader.set(healthy)
					c.until("the delete", 40*time.Second, func() bool { return aDelete.done(c) })
				})
			})
		}
	}
}

func TestTheSweepOutwaitsASlowPage(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.elect(on("list data", func(ctx context.Context, call func() error) error {
			return cmp.Or(machine.System().Sleep(ctx, 90*time.Second), call())
		}))
		c.until("a pass", 10*time.Minute, func() bool { return aSweep.done(c) })
	})
}

func TestAnOrphanThatCannotBeDeletedIsNamedAndHoldsUpErasures(t *testing.T) {
	scenario(t, func(c *cluster) {
		orphan := c.upload("raw", point(0, "a", 1))
		c.write("raw", point(0, "a", 1))
		at := c.delete("raw", model.AllTime(), "a")
		c.elect(func(n *node) { n.refusesOnly = orphan.Key })
		time.Sleep(10 * settings.Horizon)
		c.equal("it is erased while the orphan holds its rows", c.erased(at.Index), false)
		c.equal("the collection is parked", slices.ContainsFunc(c.setbacks(), jobs.Parked), true)
		for erasure := range c.view().Jobs().Erasures() {
			c.equal("the delete says so", c.view().Jobs().HeldByUndeleted(erasure), true)
		}
	})
}

func TestASweepWhoseListingsHangIsSoonParked(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.elect(on("list data", hang))
		c.until("it is parked", 150*time.Second, func() bool { return slices.ContainsFunc(c.setbacks(), jobs.Parked) })
	})
}

func TestADeleteWhoseJobHasStalledIsIdle(t *testing.T) {
	scenario(t, func(c *cluster) {
		aDelete.prepare(c)
		c.elect(on("range data", hang))
		time.Sleep(time.Minute)
		c.equal("idle", c.view().Jobs().Idle(jobs.Delete, "raw", time.Minute, time.Now()), time.Minute)
	})
}

func TestDeniedCheckpointsHoldUpNoLaterLeader(t *testing.T) {
	scenario(t, func(c *cluster) {
		forbidden := onWrite(jobs.CheckpointPrefix, failWith(bucket.ErrDenied))
		old := c.elect(forbidden)
		time.Sleep(time.Minute)
		old.stop()
		c.dueWindow()
		c.elect(forbidden)
		c.await("sums", 3)
	})
}

func TestADeleteGoesOnSoonAfterUploadsHaveLongBeenDenied(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		aDelete.prepare(c)
		var denials atomic.Int64
		leader := c.elect(onWrite("data", func(context.Context, func() error) error {
			denials.Add(1)
			return bucket.ErrDenied
		}))
		time.Sleep(30 * time.Minute)
		before := denials.Load()
		c.until("another attempt", 6*time.Minute, func() bool { return denials.Load() > before })
		time.Sleep(time.Second)
		leader.set(healthy)
		time.Sleep(40 * time.Second)
		c.equal("it is done after 40 s", aDelete.done(c), true)
	})
}

func TestADeleteGoesOnWithinTheLongestBackOffAfterCostlyFailures(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		aDelete.prepare(c)
		leader := c.elect(on("range data", func(context.Context, func() error) error {
			c.sleep(10 * time.Second)
			return bucket.ErrDenied
		}))
		time.Sleep(30 * time.Minute)
		attempts := c.setbacks()[0].Attempts
		c.until("another failure", 10*time.Minute, func() bool { return c.setbacks()[0].Attempts > attempts })
		leader.set(healthy)
		time.Sleep(5*time.Minute + 5*time.Second)
		c.equal("it is done", aDelete.done(c), true)
	})
}

func TestALeaderThatIsDeniedADamagedHeadGivesWay(t *testing.T) {
	scenario(t, func(c *cluster) {
		w, _ := c.newWriters(on("swap "+layout.HeadKey, failWith(errDenied)), spared, spared)
		c.sleep(time.Second)
		c.replaceHead([]byte("damaged"))
		c.dueWindow()
		c.until("the rollup", 10*time.Second, func() bool { return aRollup.done(c) })
		c.equal("moves", w.moved(), 1)
	})
}

// The store still answers the leader 412 at a key that a follower has sealed.
func TestALeaderThatCannotStoreGivesWayThoughFollowersSealEveryKey(t *testing.T) {
	scenario(t, func(c *cluster) {
		afterTheCondition := func(n *node) {
			n.around = func(_ context.Context, op, key string, call func() error) error {
				if op == "create" && strings.HasPrefix(key, "data") && len(c.present(key)) == 0 {
					return errLost
				}
				return call()
			}
		}
		c.dueWindow()
		w, _ := c.newWriters(afterTheCondition, spared, spared, spared, spared)
		c.until("the rollup", 5*time.Second, func() bool { return aRollup.done(c) })
		c.equal("moves", w.moved(), 1)
	})
}

// landsWithUploadsOf reports whether a rollup lands at its first attempt, if the store takes so long over each request with rows.
func (c *cluster) landsWithUploadsOf(takes time.Duration) bool {
	c.dueWindow()
	c.elect(asStored("data", withABody, func(ctx context.Context, call func() error) error {
		if err := machine.System().Sleep(ctx, takes); err != nil {
			return err
		}
		return call()
	}))
	time.Sleep(takes + time.Second)
	return aRollup.done(c)
}

func TestAJobLandsThoughEachOfItsUploadsTakes26Seconds(t *testing.T) {
	scenario(t, func(c *cluster) { c.equal("it has landed", c.landsWithUploadsOf(26*time.Second), true) })
}

func TestAJobLandsThoughEachOfItsUploadsTakesAMinute(t *testing.T) {
	scenario(t, func(c *cluster) {
		known.Bug(t, unless(c.landsWithUploadsOf(time.Minute), "it has not landed"), "it has not landed")
	})
}
