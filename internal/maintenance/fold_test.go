package maintenance

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// foldingToy is a model.Folder whose folds keep the objects that they have read, and take Replace at its word.
type foldingToy struct {
	streamingToy
	// size is what each fold says that it takes.
	size int64
	// tooLarge has every Add refused.
	tooLarge bool
	begun    *atomic.Int64
	// hangsUntil, if set, holds up every Add.
	hangsUntil <-chan struct{}
}

func (x foldingToy) BeginFold(task model.RollupTask) model.Fold {
	if x.begun != nil {
		x.begun.Add(1)
	}
	return &toyFold{foldingToy: x, stripeTag: task.StripeTag, bodies: map[string][]byte{}, standsFor: map[model.ID][]model.File{}}
}

type toyFold struct {
	foldingToy
	stripeTag string
	mu        sync.Mutex
	bodies    map[string][]byte
	standsFor map[model.ID][]model.File
}

func (f *toyFold) Size() int64 { return max(1, f.size) }

func (f *toyFold) GetRange(_ context.Context, key string, _, _ int64) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bodies[key], nil
}

func (f *toyFold) Add(ctx context.Context, objects model.Objects, files ...model.File) error {
	if f.tooLarge {
		return model.ErrTooLarge
	}
	if f.hangsUntil != nil {
		<-f.hangsUntil
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	for _, file := range files {
		if body, _ := f.GetRange(ctx, file.Key, 0, 0); body == nil {
			reads.Go(func() {
				body, _ := objects.GetRange(ctx, file.Key, 0, int64(file.Bytes))
				f.mu.Lock()
				defer f.mu.Unlock()
				f.bodies[file.Key] = body
			})
		}
	}
	return nil
}

func (f *toyFold) Replace(inputs, outputs []model.File) { f.standsFor[outputs[0].ID] = inputs }

// originals returns the files that were read for a listed one.
func (f *toyFold) originals(file model.File) (files []model.File) {
	for _, input := range f.standsFor[file.ID] {
		input.PendingDeletes = slices.Concat(input.PendingDeletes, file.PendingDeletes)
		files = append(files, f.originals(input)...)
	}
	if files == nil {
		return []model.File{file}
	}
	return files
}

func (f *toyFold) Finish(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	if task.StripeTag != f.stripeTag {
		return f.StreamRollup(ctx, objects, task, sink)
	}
	byID := map[model.ID]model.File{}
	for _, listed := range task.Inputs {
		for _, file := range f.originals(listed) {
			byID[file.ID] = file
		}
	}
	task.Inputs = slices.Collect(maps.Values(byID))
	if err := f.Add(ctx, objects, task.Inputs...); err != nil {
		return err
	}
	return f.StreamRollup(ctx, f, task, sink)
}

const bucketTrip, logTrip = 40 * time.Millisecond, 5 * time.Millisecond

func atRealisticSpeed(n *node) {
	n.around = func(_ context.Context, op, _ string, call func() error) error {
		if op == "propose" {
			n.c.sleep(logTrip)
		} else {
			n.c.sleep(bucketTrip)
		}
		return call()
	}
}

// feed writes a file with a point of value 1 each second, for a time.
func (c *cluster) feed(lasting time.Duration) {
	for range lasting / time.Second {
		c.write("raw", point(time.Since(epoch), "a", 1))
		time.Sleep(time.Second)
	}
}

func sleepUntil(d time.Duration) { time.Sleep(d - time.Since(epoch)) }

func TestAFoldedWindowLandsOneUploadAndOneCommitAfterItIsDue(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute+100*time.Millisecond) // so that it closes between two ticks
		leader := c.elect(using(foldingToy{}), atRealisticSpeed)
		due := time.Duration(spans.Window(at(0), int64(time.Minute+100*time.Millisecond)).Max+1-at(0)) + time.Minute + 100*time.Millisecond
		sleepUntil(due - 50*time.Second)
		c.feed(20 * time.Second)
		c.compactor("compactor")
		c.feed(20 * time.Second)
		sleepUntil(due)
		reads := len(leader.answers("range data/raw"))
		c.equal("landed early", len(c.runs(jobs.Rollup)), 0)
		if took := c.await("sums", 40); took > bucketTrip+logTrip+3*time.Millisecond {
			t.Errorf("it landed after %v", took)
		}
		c.equal("reads once it was due", len(leader.answers("range data/raw"))-reads, 0)
	})
}

func TestAFoldPassesOverMergesAndFollowsAllElse(t *testing.T) {
	for name, test := range map[string]struct {
		happen func(c *cluster)
		want   int
		// starts counts how often the window is summed.
		starts int64
	}{
		"a merge":      {func(c *cluster) { c.compactor("compactor") }, 20, 1},
		"an overwrite": {func(c *cluster) { c.write("raw", point(3*time.Second, "a", 5)) }, 24, 1},
		"a delete that rewrites": {func(c *cluster) {
			c.write("raw", point(time.Second, "b", 100), point(2*time.Second, "c", 7))
			time.Sleep(time.Second)
			c.delete("raw", model.AllTime(), "b")
		}, 27, 1},
		"a delete that drops": {func(c *cluster) { c.delete("raw", model.Span{Min: at(0), Max: at(4 * time.Second)}, "") }, 15, 2},
		"a client's swap": {func(c *cluster) {
			_, err := c.commit([]model.File{c.upload("raw", point(0, "a", 9))}, c.files("raw")[:2])
			c.check(err)
		}, 27, 2},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.keepsTags = true
				c.rollUp("raw", "sums", time.Minute)
				x := foldingToy{begun: new(atomic.Int64)}
				leader := c.elect(using(x), atRealisticSpeed)
				c.feed(20 * time.Second)
				test.happen(c)
				sleepUntil(59 * time.Second)
				reads := len(leader.answers("range data/raw"))
				c.awaitSum(test.want)
				c.equal("starts", x.begun.Load(), test.starts)
				c.equal("reads once it was due", len(leader.answers("range data/raw"))-reads, 0)
			})
		})
	}
}

func TestAFoldDoesNotTakeARevisedRollupForACopy(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "seconds", time.Second)
		c.rollUp("seconds", "sums", time.Minute)
		c.elect(using(foldingToy{}))
		c.feed(30 * time.Second)
		c.write("raw", point(3*time.Second, "a", 5))
		c.awaitSum(34)
	})
}

func TestALatePointReadsOnlyItsOwnFile(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		leader := c.elect(using(foldingToy{}))
		c.feed(time.Minute)
		c.awaitSum(60)
		reads := len(leader.answers("range data/raw"))
		c.write("raw", point(time.Second, "b", 1))
		c.awaitSum(61)
		c.equal("reads", len(leader.answers("range data/raw"))-reads, 1)
	})
}

func TestAWindowWhoseFoldIsGivenUpIsMadeLikeAnyOther(t *testing.T) {
	for name, x := range map[string]foldingToy{"by the executor": {tooLarge: true}, "for the budget": {size: 4 << 30}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				x.begun = new(atomic.Int64)
				c.rollUp("raw", "sums", time.Minute)
				leader := c.elect(using(x))
				c.feed(50 * time.Second)
				if reads := len(leader.answers("range data/raw")); reads > 17 {
					t.Errorf("it has read %d files", reads)
				}
				c.awaitSum(50)
				c.equal("starts", x.begun.Load(), 1)
				c.equal("setbacks", len(c.setbacks()), 0)
			})
		})
	}
}

func TestANewLeaderMakesTheWindowThatIsDueInOnePass(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		c.stripe("raw")
		c.feed(time.Minute)
		var memory atomic.Int64
		leader := c.elect(using(foldingToy{streamingToy: streamingToy{during: func(_ []model.File, budget model.Budget) { memory.Add(budget.Memory) }}}))
		c.awaitSum(60)
		c.equal("reads", len(leader.answers("range data/raw")), 60)
		c.equal("the memory of all calls", memory.Load(), leader.runner.deps.foldMemory())
	})
}

func TestAJobThatWasGatedEarlyIsSealedByTheNextLeader(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		old := c.elect(using(foldingToy{}), forwarding)
		c.feed(50 * time.Second)
		sleepUntil(time.Minute - 200*time.Millisecond)
		if !slices.ContainsFunc(c.view().Jobs().Open(), func(job *logpb.Job) bool { return job.Kind == jobs.Rollup }) {
			t.Fatal("no job is open yet")
		}
		c.elect(using(foldingToy{}))
		c.awaitSum(50)
		time.Sleep(time.Second)
		c.all412("the old leader's upload", old.answers("create data/sums")[:1])
		c.equal("runs", len(c.runs(jobs.Rollup)), 1)
	})
}

func TestASuccessorReadsNothingOnceAWindowIsDue(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.stripe("raw")
		c.rollUp("raw", "sums", time.Minute)
		c.elect(using(foldingToy{}), atRealisticSpeed)
		second, third := c.writer("second", using(foldingToy{}), atRealisticSpeed), c.writer("third", using(foldingToy{}), atRealisticSpeed)
		c.feed(50 * time.Second)
		sleepUntil(time.Minute)
		c.equal("a follower's calls other than reads", len(third.answers(""))-len(third.answers("range data/raw")), 0)
		c.equal("its whole folds", third.runner.warmth().Whole, 1)
		second.lead()
		time.Sleep(bucketTrip)
		second.stop()
		third.lead()
		// The seals, the head and the upload, and the commits between them.
		if took := c.await("sums", 50); took > 3*bucketTrip+6*logTrip {
			t.Errorf("it landed after %v", took)
		}
		c.equal("reads", len(third.answers("range data/raw")), 50)

		<-second.done
		fourth := second.lead()
		c.write("raw", point(time.Second, "b", 1))
		c.awaitSum(51)
		c.equal("reads with a late point", len(fourth.answers("range data/raw")), 51)
	})
}

func TestASuccessorIsWarmInEachTier(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "seconds", time.Second)
		c.rollUp("seconds", "sums", time.Minute)
		c.elect(using(foldingToy{}))
		successor := c.writer("successor", using(foldingToy{}))
		c.feed(50 * time.Second)
		sleepUntil(time.Minute - time.Millisecond)
		c.equal("reads as a follower", len(successor.answers("range data/seconds")), 50)
		successor.lead()
		c.awaitSum(50)
		c.equal("reads", len(successor.answers("range data/seconds")), 50)
	})
}

func TestAFollowerWhoseReadsHangIsColdAndMovesNothing(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		c.elect(using(foldingToy{}))
		follower := c.writer("follower", using(foldingToy{}), func(n *node) {
			n.around = func(ctx context.Context, _, _ string, _ func() error) error {
				<-ctx.Done()
				return ctx.Err()
			}
		})
		c.feed(50 * time.Second)
		if lag := follower.runner.warmth().Lag; lag < 30*time.Second {
			t.Errorf("its folds lag by %v", lag)
		}
		c.equal("its holdup", follower.runner.Holdup(), "")
		c.awaitSum(50)
	})
}

func TestASuccessorDoesWithoutAFoldThatHasHung(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		successor := c.writer("successor", using(foldingToy{hangsUntil: c.ctx.Done()}))
		c.feed(time.Minute)
		successor.lead()
		if took := c.await("sums", 60); took > stallAfter {
			t.Errorf("it landed after %v", took)
		}
		c.equal("setbacks", len(c.setbacks()), 0)
	})
}

func TestAWindowBelowIsNotFetchedByTheLeaderThatMadeIt(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "thirds", 20*time.Second)
		c.rollUp("thirds", "sums", 10*time.Minute)
		leader := c.elect(using(foldingToy{}))
		for range 29 { // These windows are too small to be folded.
			c.write("raw", point(time.Since(epoch), "a", 1))
			time.Sleep(20 * time.Second)
		}
		c.feed(19 * time.Second)
		c.awaitSum(48)
		c.equal("reads", len(leader.answers("range data/thirds")), 29)
	})
}

func TestAFoldBeginsAgainWithItsTablesFirstStripeTagIfThereIsTime(t *testing.T) {
	for after, want := range map[time.Duration]int64{30 * time.Second: 2, 59 * time.Second: 1} {
		t.Run(after.String(), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				var begun atomic.Int64
				c.rollUp("raw", "sums", time.Minute)
				c.elect(using(foldingToy{begun: &begun}))
				c.feed(after)
				c.stripe("raw")
				time.Sleep(time.Second)
				c.equal("folds", begun.Load(), want)
			})
		})
	}
}

// stripedToy counts the folds that it has begun and that have not been closed.
type stripedToy struct {
	foldingToy
	open *atomic.Int64
}

func (x stripedToy) BeginFold(task model.RollupTask) model.Fold {
	x.open.Add(1)
	return stripedToyFold{x.foldingToy.BeginFold(task), sync.OnceFunc(func() { x.open.Add(-1) })}
}

type stripedToyFold struct {
	model.Fold
	closed func()
}

func (f stripedToyFold) Update(ctx context.Context, objects model.Objects, inputs []model.File) error {
	return f.Add(ctx, objects, inputs...)
}

func (stripedToyFold) Limit(context.Context, int64) error { return nil }
func (stripedToyFold) Stripes() int                       { return model.StripeCount }
func (f stripedToyFold) Close()                           { f.closed() }

func TestAFoldIsClosedWhenItsTimeIsUpThoughACallOnItHangs(t *testing.T) {
	scenario(t, func(c *cluster) {
		var open atomic.Int64
		freed := make(chan struct{})
		defer close(freed)
		c.rollUp("raw", "sums", time.Minute)
		c.elect(using(stripedToy{foldingToy{hangsUntil: freed}, &open}))
		c.feed(30 * time.Second)
		c.equal("open folds", open.Load(), 1)
		time.Sleep(2 * time.Minute)
		c.equal("open folds", open.Load(), 0)
	})
}

func TestAMinuteThatIsRevisedSoonCostsTheFoldAboveNoRecount(t *testing.T) {
	scenario(t, func(c *cluster) {
		const minutes = 20
		c.rollUp("raw", "minutes", time.Minute)
		c.rollUp("minutes", "sums", minutes*time.Minute)
		leader, follower := c.elect(using(foldingToy{})), c.writer("follower", using(foldingToy{}))
		for minute := range time.Duration(minutes) {
			c.write("raw", point(minute*time.Minute, "a", 1))
			if sleepUntil((minute+1)*time.Minute + 10*time.Second); minute > 15 && minute < minutes-1 { // The fold begins at 16 files.
				c.write("raw", point(minute*time.Minute, "late", 1))
			}
		}
		c.awaitSum(minutes + 3)
		c.equal("the leader's reads", len(leader.answers("range data/minutes")), minutes)
		c.equal("the follower's, which has yet to read the last", len(follower.answers("range data/minutes")), minutes-1)
	})
}

func TestOnlyAnHeirFoldsAndAnyOtherWriterStillMakesTheWindow(t *testing.T) {
	scenario(t, func(c *cluster) {
		var chosen atomic.Bool
		heirIf := func(heir *atomic.Bool) func(*node) { return func(n *node) { n.heir = heir.Load } }
		c.rollUp("raw", "sums", time.Minute)
		c.elect(using(foldingToy{}), heirIf(new(atomic.Bool)))
		heir, other := c.writer("heir", using(foldingToy{}), heirIf(&chosen)), c.writer("other", using(foldingToy{}), heirIf(new(atomic.Bool)))
		c.feed(30 * time.Second)
		chosen.Store(true)
		c.feed(20 * time.Second)
		c.equal("the heir's reads", len(heir.answers("range data/raw")), 50)
		c.equal("the other's", len(other.answers("range data/raw")), 0)
		sleepUntil(time.Minute - time.Millisecond)
		other.lead()
		c.awaitSum(50)
		c.equal("its reads as the leader", len(other.answers("range data/raw")), 50)
	})
}
