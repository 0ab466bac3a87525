package maintenance

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// A fault keeps the writers that it strikes from doing some work.
type fault struct {
	name, reason string
	work
	strike func(*cluster) option
}

// work is made due by prepare.
type work struct {
	prepare func(*cluster)
	done    func(*cluster) bool
}

var (
	aRollup = work{(*cluster).dueWindow, func(c *cluster) bool { return len(c.files("sums")) == 1 }}
	aDelete = work{
		func(c *cluster) {
			c.write("raw", point(0, "a", 1), point(0, "b", 2))
			c.delete("raw", model.AllTime(), "a")
		},
		func(c *cluster) bool { return len(c.view().Jobs().Table("raw").Deletes) == 0 },
	}
	aCollection = work{
		func(c *cluster) {
			_, err := c.commit(nil, []model.File{c.write("raw", point(0, "a", 1))})
			c.check(err)
			time.Sleep(settings.Grace + time.Second)
		},
		func(c *cluster) bool { return c.buriedData() == 0 },
	}
	aCheckpoint = work{func(*cluster) {}, func(c *cluster) bool { return c.view().Jobs().Checkpoint() != nil }}
	aSweep      = work{func(*cluster) {}, func(c *cluster) bool { return c.view().Jobs().Sweep().Next != 0 }}
	// anInterruptedRollup leaves a key to seal.
	anInterruptedRollup = work{
		func(c *cluster) {
			c.dueWindow()
			old := c.elect(on("create data", hang))
			time.Sleep(time.Second)
			old.stop()
		},
		aRollup.done,
	}
)

func always(options ...option) func(*cluster) option {
	return func(*cluster) option {
		return func(n *node) {
			for _, o := range options {
				o(n)
			}
		}
	}
}

// onWrite wraps both kinds of PUT, which a bucket's policy does not tell apart.
func onWrite(prefix string, fault func(context.Context, func() error) error) option {
	return always(on("create "+prefix, fault), on("swap "+prefix, fault))(nil)
}

var (
	denied   = failWith(errDenied)
	poisoned = using(toy{afterRead: func(context.Context, []model.File) error { return errors.New("bad page") }})
)

func stuck(c *cluster) option { return using(c.sticking("raw", new(atomic.Int64))) }

var faults = []fault{
	{"probe denied", "probe", aRollup, always(unprobed, onWrite("_keelson/probe", denied))},
	{"bucket hangs", "gate", aRollup, always(onBucket(hang))},
	{"bucket throttles", "gate", aRollup, always(onBucket(failWith(bucket.ErrThrottled)))},
	{"head read-only", "gate", aRollup, always(onWrite(layout.HeadKey, denied))},
	{"seal denied", "seal", anInterruptedRollup, always(onWrite("data", denied))},
	{"seal hangs", "seal", anInterruptedRollup, always(onWrite("data", hang))},
	{"upload denied", "denied", aRollup, always(onWrite("data", denied))},
	{"upload hangs", "upload", aRollup, always(onWrite("data", hang))},
	{"full packets lost", "upload", aRollup, always(using(bulky{}), func(n *node) { n.dropsFullPackets = true })},
	{"read denied", "denied", aRollup, always(on("range data", denied))},
	{"read hangs", "no sign of life", aRollup, always(on("range data", hang))},
	{"no executor", "cannot read", aRollup, always(using(nil))},
	{"executor fails", "bad page", aRollup, always(poisoned)},
	{"executor sticks", "no sign of life", aRollup, stuck},
	{"no executor for a delete", "cannot read", aDelete, always(using(nil))},
	{"rewrite fails", "bad page", aDelete, always(poisoned)},
	{"rewrite sticks", "no sign of life", aDelete, stuck},
	{"delete denied", "denied", aCollection, always(on("delete", denied))},
	{"delete hangs", "no sign of life", aCollection, always(on("delete", hang))},
	{"checkpoint denied", "denied", aCheckpoint, always(onWrite(jobs.CheckpointPrefix, denied))},
	{"listing denied", "denied", aSweep, always(on("list", denied))},
	{"listing hangs", "no sign of life", aSweep, always(on("list", hang))},
}

// writers plays the part of consensus: followers run trials while the leader is behind, and one
// whose pass the leader cannot match takes the lead.
type writers struct {
	mu     sync.Mutex
	leader *node
	moves  int
	// passed, if set, is called between a follower's pass and the leader's match.
	passed func()
}

// newWriters starts a writer for each option. The first leads.
func (c *cluster) newWriters(options ...option) (*writers, []*node) {
	var nodes []*node
	for i, o := range options {
		nodes = append(nodes, c.newNode(fmt.Sprint("w", i), latency(40*time.Millisecond), o))
	}
	w := &writers{leader: nodes[0].lead()}
	for _, n := range nodes {
		c.running.Go(func() {
			for machine.System().Sleep(c.ctx, 100*time.Millisecond) == nil {
				if w.wantTrial(n) {
					if pass, _ := n.runner.Trial(c.ctx, lead.Chores{}); pass != (lead.Pass{}) {
						w.offer(n, pass)
					}
				}
			}
		})
	}
	return w, nodes
}

func (w *writers) wantTrial(n *node) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return n != w.leader && w.leader.whyBehind() != ""
}

func (w *writers) offer(n *node, pass lead.Pass) {
	w.mu.Lock()
	leader, passed := w.leader, w.passed
	w.mu.Unlock()
	if passed != nil {
		passed()
	}
	time.Sleep(100 * time.Millisecond)
	matched, _ := leader.runner.Match(n.c.ctx, pass)
	time.Sleep(100 * time.Millisecond)

	w.mu.Lock()
	defer w.mu.Unlock()
	if !matched && leader == w.leader && leader.whyBehind() != "" && n.c.ctx.Err() == nil {
		leader.stop()
		<-leader.done
		w.leader = n.lead()
		w.moves++
	}
}

func (w *writers) afterEachPass(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.passed = do
}

func (w *writers) moved() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.moves
}

func spared(*node) {}

func TestAFaultOfTheLeaderAloneMovesTheLeadOnce(t *testing.T) {
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				f.prepare(c)
				w, _ := c.newWriters(f.strike(c), f.strike(c), spared)
				t.Log("done after", c.until("the work", 5*time.Second, func() bool { return f.done(c) }))
				time.Sleep(time.Minute)
				c.equal("moves", w.moved(), 1)
			})
		})
	}
}

// A throttled collection first slows down, which is progress. It has failed only at its slowest.
func TestDeletesThatAreThrottledForTheLeaderAloneMoveTheLead(t *testing.T) {
	scenario(t, func(c *cluster) {
		aCollection.prepare(c)
		w, _ := c.newWriters(on("delete", failWith(bucket.ErrThrottled)), spared)
		t.Log("done after", c.until("the collection", 10*time.Second, func() bool { return aCollection.done(c) }))
		c.equal("moves", w.moved(), 1)
	})
}

func TestReadsThatAreThrottledForTheLeaderAloneMoveTheLead(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		w, _ := c.newWriters(on("range data", failWith(bucket.ErrThrottled)), spared)
		t.Log("done after", c.until("the rollup", 10*time.Second, func() bool { return aRollup.done(c) }))
		c.equal("moves", w.moved(), 1)
	})
}

func TestDenialsThatStrikeEveryWriterByChanceMoveNothing(t *testing.T) {
	need.Long(t)
	for _, share := range []float64{0.1, 0.3, 0.6} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				erratic := onBucket(sometimes(share, bucket.ErrDenied))
				c.rollUp("raw", "sums", time.Second)
				w, _ := c.newWriters(erratic, erratic, erratic)
				for range 60 {
					c.write("raw", point(time.Since(epoch), "a", 1))
					time.Sleep(5 * time.Second)
				}
				c.equal("moves", w.moved(), 0)
			})
		})
	}
}

func TestAChanceFaultOfAllWritersMovesNothingForALargeJob(t *testing.T) {
	need.Long(t)
	for _, failure := range []error{bucket.ErrDenied, bucket.ErrThrottled} {
		for _, share := range []float64{0.3, 0.6} {
			t.Run(fmt.Sprint(failure, share), func(t *testing.T) {
				scenario(t, func(c *cluster) {
					erratic := always(using(silentOnLarge{silence: time.Second}), onWrite("data", sometimes(share, failure)))(c)
					c.largeWindows(8)
					w, _ := c.newWriters(erratic, erratic, erratic)
					time.Sleep(2 * time.Minute)
					c.equal("moves", w.moved(), 0)
				})
			})
		}
	}
}

func TestAFaultOfAllWritersMovesNothing(t *testing.T) {
	need.Long(t)
	unreadable := work{func(c *cluster) {
		old := c.elect()
		time.Sleep(time.Second)
		old.stop()
		c.check(c.store.Delete(c.ctx, []string{layout.HeadKey}))
		c.put(layout.HeadKey, headOfALaterFormat)
		c.dueWindow()
	}, aRollup.done}
	for _, f := range append([]fault{
		{"head unreadable", "", unreadable, always()}, {"deletes throttled", "", aCollection, always(on("delete", failWith(bucket.ErrThrottled)))},
	}, faults...) {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				f.prepare(c)
				w, nodes := c.newWriters(f.strike(c), f.strike(c), f.strike(c))
				time.Sleep(15 * time.Minute)
				c.equal("moves", w.moved(), 0)
				c.equal("done", f.done(c), false)
				if requests := len(nodes[1].answers("")); requests > 5*15*60 {
					t.Errorf("a follower sent %d requests", requests)
				}
			})
		})
	}
}

// misplacing is an executor whose rollups lie outside their windows.
type misplacing struct{ toy }

func (misplacing) Rollup(context.Context, model.Objects, model.RollupTask) (model.Output, error) {
	return encode([]row{point(0, "a", 1)}), nil
}

func TestTheEndOfASharedFaultMovesNothing(t *testing.T) {
	for _, prefix := range []string{"range data", "get " + layout.HeadKey} {
		for lasts := 3 * time.Second; lasts < 20*time.Second; lasts += 1700 * time.Millisecond {
			t.Run(fmt.Sprint(prefix, " for ", lasts), func(t *testing.T) {
				scenario(t, func(c *cluster) {
					c.dueWindow()
					fault := on(prefix, denied)
					w, nodes := c.newWriters(fault, fault, fault)
					time.Sleep(lasts)
					for _, n := range nodes {
						n.set(healthy)
					}
					c.await("sums", 3)
					c.equal("moves", w.moved(), 0)
				})
			})
		}
	}
}

func TestLuckPassesNoTrialOnABucketThatThrottlesEveryone(t *testing.T) {
	need.Long(t)
	for _, calls := range []string{"", "range data", "swap " + layout.HeadKey} {
		for _, share := range []float64{0.5, 0.7, 0.9} {
			t.Run(fmt.Sprint(share, " of ", calls), func(t *testing.T) {
				scenario(t, func(c *cluster) {
					throttled := on(calls, sometimes(share, bucket.ErrThrottled))
					if calls == "" {
						throttled = onBucket(sometimes(share, bucket.ErrThrottled))
					}
					c.rollUp("raw", "sums", time.Second)
					w, _ := c.newWriters(throttled, throttled, throttled)
					for range 60 {
						c.write("raw", point(time.Since(epoch), "a", 1))
						time.Sleep(5 * time.Second)
					}
					c.equal("moves", w.moved(), 0)
				})
			})
		}
	}
}

// A follower's pass may be the luckiest of many, or from just before the throttling began.
func TestASpotlessPassWinsNoLeadFromAThrottledLeaderThatGetsThrough(t *testing.T) {
	need.Long(t)
	for name, pass := range map[string]lead.Pass{"lucky": {Succeeded: 2, Took: 600 * time.Millisecond}, "early": {Succeeded: passingRuns, Took: 200 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.dueWindow()
				leader := c.elect(on("range data", denied))
				time.Sleep(time.Second)
				leader.stop()
				leader.set(func(n *node) {
					n.around = func(ctx context.Context, op, _ string, call func() error) error {
						// With one source for all, the draws would follow the order in which the checks happen to run.
						dice := rand.New(rand.NewPCG(xxhash.Sum64String(fmt.Sprint(op, time.Since(epoch))), 4))
						if err := machine.System().Sleep(ctx, time.Duration(dice.Int64N(int64(time.Second/2)))); err != nil {
							return err
						} else if dice.Float64() < 0.5 {
							return bucket.ErrThrottled
						}
						return call()
					}
				})
				pass.Work = undoneWork(c.view())[0].exactly()
				lost := 0
				for range 40 {
					if matched, _ := leader.runner.Match(c.ctx, pass); !matched {
						lost++
					}
				}
				c.equal("matches lost", lost, 0)
			})
		})
	}
}

// A few slow calls in a row come by chance. A run is silent only once it has stalled, on the leader as on a follower.
func TestALeaderThatIsMerelySlowerMatchesAQuickPass(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		leader := c.elect(on("range data", denied))
		time.Sleep(time.Second)
		leader.stop()
		leader.set(always(healthy, latency(400*time.Millisecond))(c))
		matched, err := leader.runner.Match(c.ctx, lead.Pass{Work: undoneWork(c.view())[0].exactly(), Succeeded: passingRuns, Took: 200 * time.Millisecond})
		c.equal("the leader's answer", []any{matched, err}, []any{true, nil})
	})
}

// A follower's earlier trials count too, so its pass may be a poor one. That takes many runs to tell from none at all.
func TestAPoorPassSoonOutdoesALeaderThatNeverGetsThrough(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		leader := c.elect(on("range data", failWith(bucket.ErrThrottled)))
		time.Sleep(2 * time.Second)
		began, pass := time.Now(), lead.Pass{Work: undoneWork(c.view())[0].exactly(), Succeeded: passingRuns, Failed: 6, Took: 300 * time.Millisecond}
		matched, err := leader.runner.Match(c.ctx, pass)
		c.equal("matched, and within 4 s", []any{matched, err, time.Since(began) < 4*time.Second}, []any{false, nil, true})
	})
}

// sometimes fails a share of the calls.
func sometimes(share float64, err error) func(context.Context, func() error) error {
	var mu sync.Mutex
	dice := rand.New(rand.NewPCG(1, 2))
	return func(_ context.Context, call func() error) error {
		mu.Lock()
		fails := dice.Float64() < share
		if mu.Unlock(); fails {
			return err
		}
		return call()
	}
}

func TestASharedFaultDoesNotHideTheLeadersOwn(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("foreign", "foreign-sums", time.Minute)
		c.add(foreign("foreign", -time.Hour, -time.Hour))
		w, _ := c.newWriters(on("range data", denied), spared, spared)
		time.Sleep(time.Minute)
		c.equal("moves for the shared fault", w.moved(), 0)
		c.dueWindow()
		c.until("the rollup", 5*time.Second, func() bool { return aRollup.done(c) })
		time.Sleep(time.Minute)
		c.equal("moves", w.moved(), 1)
	})
}

func TestAFaultThatNoTrialShowsSendsTheLeadRoundOnce(t *testing.T) {
	need.Long(t)
	sealed := on("create data", func(_ context.Context, call func() error) error {
		_ = call()
		return bucket.ErrPrecondition // as if each key had been sealed
	})
	locked := func(c *cluster) option {
		return func(n *node) { n.locked = slices.Collect(c.view().Jobs().Tombstones())[0].Key }
	}
	for _, f := range []fault{
		{"keys sealed", "", aRollup, always(sealed)}, {"result refused", "", aRollup, always(using(misplacing{}))}, {"object locked", "", aCollection, locked},
	} {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				f.prepare(c)
				w, nodes := c.newWriters(f.strike(c), f.strike(c), f.strike(c))
				c.demandRounds(w, len(nodes))
				c.equal("done", f.done(c), false)
				c.equal("a leader is behind", slices.ContainsFunc(nodes, func(n *node) bool { return n.whyBehind() != "" }), true)
				if requests := len(nodes[1].answers("")); requests > 5*15*60 {
					t.Errorf("a writer sent %d requests", requests)
				}
			})
		})
	}
}

func TestAWriterThatMadeGoodItsPassMayPassAgain(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		w, nodes := c.newWriters(spared, spared)
		for round := range 6 {
			nodes[round%2].set(onBucket(denied))
			nodes[1-round%2].set(healthy)
			c.write("raw", point(-time.Hour+time.Duration(round)*time.Minute, "a", 1))
			c.until("the rollup", 5*time.Second, func() bool { return len(c.files("sums")) == round+1 })
			c.equal("moves", w.moved(), round+1)
			time.Sleep(time.Second)
		}
	})
}

func TestATrialOfALargeJobMovesOnlyAFewBytes(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.largeWindows(1)
		c.elect(on("range data", denied))
		time.Sleep(2 * time.Second)
		follower := c.newNode("follower")
		c.equal("passed", c.passes(follower), true)
		if moved := follower.bytes.Load(); moved > 128<<10 {
			t.Errorf("it has read and sent %d bytes", moved)
		}
	})
}

func TestATrialChangesOnlyItsProbe(t *testing.T) {
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				f.prepare(c)
				c.elect(f.strike(c))
				time.Sleep(2 * time.Second)
				follower := c.newNode("follower", latency(40*time.Millisecond))
				start := time.Now()
				before := c.keys()
				c.equal("passed", c.passes(follower), true)
				for _, key := range before {
					if c.size(key) < 0 && !strings.HasPrefix(key, "_keelson/probe/") {
						t.Errorf("%s is gone", key)
					}
				}
				t.Log("it took", time.Since(start), "and", len(follower.answers("")), "requests")
				for _, a := range follower.calls {
					op, key, _ := strings.Cut(a.call, " ")
					if a.err == nil && (op == "propose" || op == "create" || op == "swap") && key != "_keelson/probe/follower" {
						t.Errorf("the follower's %s succeeded", a.call)
					}
				}
			})
		})
	}
}

// passes gives a follower a trial of the gate, and one of a job.
func (c *cluster) passes(follower *node) bool {
	for range 2 {
		pass, err := follower.runner.Trial(c.ctx, lead.Chores{})
		if c.check(err); pass != (lead.Pass{}) {
			return true
		}
	}
	return false
}

func (c *cluster) keys() (keys []string) {
	for o, err := range bucket.Objects(c.ctx, c.store, "") {
		c.check(err)
		keys = append(keys, o.Key)
	}
	return keys
}

func TestATrialFailsWhileTheLeaderKeepsUp(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		c.elect()
		c.await("sums", 3)
		follower := c.newNode("follower")
		for range 10 {
			c.equal("it passes", c.passes(follower), false)
			time.Sleep(time.Second)
		}
		c.equal("requests", len(follower.answers("")), 1)
	})
}

func TestALostRequestOfTheFirstProbeFailsNoTrial(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		c.elect(on("range data", denied))
		var lost atomic.Bool
		follower := c.newNode("follower", unprobed, func(n *node) {
			n.around = func(ctx context.Context, _, _ string, call func() error) error {
				if !lost.Swap(true) {
					<-ctx.Done()
					return ctx.Err()
				}
				return call()
			}
		})
		follower.start(follower.runner.Probe)
		time.Sleep(3 * time.Second)
		c.equal("it passes", c.passes(follower), true)
	})
}

// The leader backs off, and has not found out that the fault has ended. A new follower never saw it.
func TestAFollowerThatStartsAfterASharedFaultTakesNoLead(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		leader := c.elect(on("range data", denied))
		time.Sleep(time.Minute)
		leader.set(healthy)
		follower := c.newNode("follower")
		for range 2 {
			pass, err := follower.runner.Trial(c.ctx, lead.Chores{})
			c.check(err)
			matched, err := leader.runner.Match(c.ctx, pass)
			c.equal("the leader's answer", []any{matched, err}, []any{true, nil})
		}
	})
}

// The leader is behind by a fault that all share and no check shows. Another strikes all, just as a follower has passed.
func TestASharedFaultThatBeginsAfterAPassMovesNothing(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		w, nodes := c.newWriters(faultsOfStoring["fail"], faultsOfStoring["fail"])
		time.Sleep(10 * time.Second)
		c.equal("moves for the first fault", w.moved(), 0)
		w.afterEachPass(func() {
			for _, n := range nodes {
				n.set(on("range data", denied))
			}
		})
		time.Sleep(time.Minute)
		known.Bug(c.t, unless(w.moved() == 0, "the lead has moved to a writer with the same faults"), "the lead has moved")
	})
}

func TestOneStuckCallCostsNoTermAndLittleTime(t *testing.T) {
	scenario(t, func(c *cluster) {
		var first atomic.Bool
		c.dueWindow()
		w, _ := c.newWriters(using(toy{afterRead: func(context.Context, []model.File) error {
			if !first.Swap(true) {
				<-c.ctx.Done()
			}
			return nil
		}}), spared, spared)
		c.until("the rollup", 5*time.Second, func() bool { return aRollup.done(c) })
		c.equal("moves", w.moved(), 0)
	})
}

func TestALeaderThatCannotMaintainGivesWayOnASlowBucket(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		slow := latency(900 * time.Millisecond)
		w, _ := c.newWriters(always(slow, onWrite(layout.HeadKey, denied))(c), slow, slow)
		c.until("the rollup", 30*time.Second, func() bool { return aRollup.done(c) })
		time.Sleep(time.Minute)
		c.equal("moves", w.moved(), 1)
	})
}

// The leader's next attempt costs a few requests, and each follower's trial on such a store over a hundred.
func TestAThrottledFollowerWaitsForTheLeadersSecondAttemptAtACheckpoint(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.elect(onWrite(jobs.CheckpointPrefix, failWith(bucket.ErrThrottled)))
		failed := func(times uint32) func() bool {
			return func() bool { return len(c.setbacks()) > 0 && c.setbacks()[0].Attempts == times }
		}
		tries := func(name string, troubled bool) bool {
			follower := c.newNode(name)
			for range 2 {
				_, err := follower.runner.Trial(c.ctx, lead.Chores{Troubled: troubled})
				c.check(err)
			}
			return len(follower.answers("swap "+jobs.CheckpointPrefix)) > 0
		}
		c.until("the first failure", time.Minute, failed(1))
		c.equal("a sound follower and a troubled one try", []bool{tries("sound", false), tries("troubled", true)}, []bool{true, false})
		c.until("the second failure", time.Minute, failed(2))
		c.equal("a troubled one tries then", tries("later", true), true)
	})
}

func TestATrialOnAStoreThatRefusesMostRequestsSendsFew(t *testing.T) {
	scenario(t, func(c *cluster) {
		const trials = 100
		c.elect()
		time.Sleep(time.Second)
		var requests atomic.Int64
		count := func(_ context.Context, call func() error) error { requests.Add(1); return call() }
		follower := c.newNode("follower", onBucket(sometimes(0.7, bucket.ErrThrottled)), onBucket(count))
		for range trials {
			_, err := follower.runner.Trial(c.ctx, lead.Chores{CutOff: true})
			c.check(err)
			time.Sleep(maxTrialRest)
		}
		if mean := requests.Load() / trials; mean > 27 {
			t.Errorf("a trial took %d requests", mean)
		}
	})
}
