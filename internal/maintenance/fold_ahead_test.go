package maintenance

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// A draftingToy's fold takes toyPieces times pieceTime to encode its files, and a quarter of that to sum the outputs of a rollup.
const toyPieces, pieceTime = 10, 10 * time.Millisecond

type draftingToy struct {
	foldingToy
	drafts *atomic.Int64
}

func (x draftingToy) BeginFold(task model.RollupTask) model.Fold {
	return &draftingToyFold{stripedToyFold: stripedToyFold{x.foldingToy.BeginFold(task), func() {}}, drafts: x.drafts}
}

type draftingToyFold struct {
	stripedToyFold
	drafts *atomic.Int64
	// summed has the files that are in the sums, or stand for one that is.
	summed  []model.ID
	encoded int
}

func (f *draftingToyFold) Add(ctx context.Context, objects model.Objects, files ...model.File) error {
	files = slices.DeleteFunc(slices.Clone(files), func(file model.File) bool { return slices.Contains(f.summed, file.ID) })
	for _, file := range files {
		if f.summed, f.encoded = append(f.summed, file.ID), 0; file.Shard == model.RollupShard {
			time.Sleep(toyPieces * pieceTime / 4)
		}
	}
	return f.stripedToyFold.Add(ctx, objects, files...)
}

func (f *draftingToyFold) Replace(inputs, outputs []model.File) {
	f.summed = append(f.summed, outputs[0].ID)
	f.stripedToyFold.Replace(inputs, outputs)
}

func (f *draftingToyFold) Update(ctx context.Context, objects model.Objects, inputs []model.File) error {
	return f.Add(ctx, objects, inputs...)
}

func (f *draftingToyFold) Draft(context.Context, int) (bool, error) {
	if f.encoded < toyPieces {
		time.Sleep(pieceTime)
		f.encoded++
		f.drafts.Add(1)
	}
	return f.encoded == toyPieces, nil
}

func (f *draftingToyFold) Finish(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	if err := f.Add(ctx, objects, task.Inputs...); err != nil {
		return err
	}
	time.Sleep(time.Duration(toyPieces-f.encoded) * pieceTime)
	return f.stripedToyFold.Finish(ctx, objects, task, sink)
}

func TestOnlyTheLeaderEncodesAQuietWindowBeforeItIsDue(t *testing.T) {
	scenario(t, func(c *cluster) {
		var leaders, followers atomic.Int64
		c.rollUp("raw", "sums", time.Minute)
		c.elect(using(draftingToy{drafts: &leaders}), atRealisticSpeed)
		c.writer("follower", using(draftingToy{drafts: &followers}), atRealisticSpeed)
		c.feed(55 * time.Second)
		c.equal("pieces drafted long before", leaders.Load(), 0)
		sleepUntil(time.Minute)
		if took := c.await("sums", 55); took > bucketTrip+2*logTrip {
			t.Errorf("it landed after %v", took)
		}
		c.equal("the leader's pieces", leaders.Load(), toyPieces)
		c.equal("the follower's", followers.Load(), 0)
	})
}

func TestASuccessorEncodesWhileItTakesOver(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		leader := c.elect(using(foldingToy{}), atRealisticSpeed)
		successor := c.writer("successor", using(draftingToy{drafts: new(atomic.Int64)}), atRealisticSpeed)
		c.feed(50 * time.Second)
		sleepUntil(time.Minute - time.Millisecond)
		leader.stop()
		successor.lead()
		// The seals, the head and the upload, and the commits between them.
		if took := c.await("sums", 50); took > 3*bucketTrip+6*logTrip {
			t.Errorf("it landed after %v", took)
		}
	})
}

// feedTwoTiers leaves the last of 20 minutes to fall due, together with the window above it.
func (c *cluster) feedTwoTiers() (count int) {
	const minutes = 20
	for range minutes - 1 {
		c.write("raw", point(time.Since(epoch), "a", 1))
		time.Sleep(time.Minute)
	}
	c.feed(50 * time.Second)
	sleepUntil(minutes*time.Minute - time.Millisecond)
	return minutes - 1 + 50
}

func TestAWindowAboveIsEncodedWhileTheLastOneBelowIsUploaded(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "minutes", time.Minute)
		c.rollUp("minutes", "sums", 20*time.Minute)
		c.elect(using(draftingToy{drafts: new(atomic.Int64)}), atRealisticSpeed)
		count := c.feedTwoTiers()
		// Summing and encoding take longer than the minute's upload and the gate together.
		if took := c.await("sums", count); took > toyPieces*pieceTime*5/4+bucketTrip+3*logTrip {
			t.Errorf("it landed after %v", took)
		}
	})
}

// slowToUpload has each output of the minutes take a time, and tells when one begins.
func slowToUpload(took time.Duration, begins func()) option {
	return func(n *node) {
		atRealisticSpeed(n)
		usual := n.around
		n.around = func(ctx context.Context, op, key string, call func() error) error {
			if op == "create" && strings.HasPrefix(key, "data/minutes") && time.Since(epoch) >= 20*time.Minute {
				begins()
				n.c.sleep(took)
			}
			return usual(ctx, op, key, call)
		}
	}
}

func TestAWindowAboveLandsOneCommitAfterTheLastOneBelow(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "minutes", time.Minute)
		c.rollUp("minutes", "sums", 20*time.Minute)
		c.elect(using(draftingToy{drafts: new(atomic.Int64)}), slowToUpload(toyPieces*pieceTime*5/4, func() {}))
		count := c.feedTwoTiers()
		c.until("the minute", time.Second, func() bool { return len(c.files("minutes")) == 20 })
		if took := c.await("sums", count); took > 2*logTrip {
			t.Errorf("it landed %v after the minute", took)
		}
	})
}

func TestAWindowAboveThatWasMadeAheadLandsNoRowThatWasDeletedMeanwhile(t *testing.T) {
	scenario(t, func(c *cluster) {
		var uploads atomic.Bool
		c.rollUp("raw", "minutes", time.Minute)
		c.rollUp("minutes", "sums", 20*time.Minute)
		c.elect(using(draftingToy{drafts: new(atomic.Int64)}), slowToUpload(500*time.Millisecond, func() { uploads.Store(true) }))
		count := c.feedTwoTiers()
		c.until("the upload", time.Second, uploads.Load)
		time.Sleep(300 * time.Millisecond)
		c.delete("raw", model.Span{Min: at(0), Max: at(time.Minute) - 1}, "a")
		c.until("the window above", time.Minute, func() bool { return len(c.values("sums")) > 0 })
		c.equal("the first that it shows", c.values("sums"), []int{count - 1})
		c.equal("setbacks", len(c.setbacks()), 0)
	})
}

func TestAWindowAboveKnowsAnOutputThatLandsUnderAnotherKey(t *testing.T) {
	scenario(t, func(c *cluster) {
		var losesOne atomic.Bool
		c.rollUp("raw", "minutes", time.Minute)
		c.rollUp("minutes", "sums", 20*time.Minute)
		leader := c.elect(using(draftingToy{drafts: new(atomic.Int64)}), func(n *node) {
			n.around = func(ctx context.Context, op, key string, call func() error) error {
				if op != "range" && strings.HasPrefix(key, "data/minutes") && losesOne.Swap(false) {
					<-ctx.Done()
					return ctx.Err()
				}
				return call()
			}
		})
		count := c.feedTwoTiers()
		losesOne.Store(true)
		c.awaitSum(count)
		c.equal("an upload is yet to be lost", losesOne.Load(), false)
		c.equal("reads", len(leader.answers("range data/minutes")), 19)
	})
}

func TestAWindowAboveCountsNoOutputOfAJobThatFailed(t *testing.T) {
	scenario(t, func(c *cluster) {
		var failing atomic.Bool
		c.rollUp("raw", "minutes", time.Minute)
		c.rollUp("minutes", "sums", 20*time.Minute)
		c.elect(using(draftingToy{drafts: new(atomic.Int64)}), func(n *node) {
			n.around = func(_ context.Context, op, key string, call func() error) error {
				if failing.Load() && op != "range" && strings.HasPrefix(key, "data/minutes") {
					n.c.sleep(time.Second)
					return errors.New("the upload fails")
				}
				return call()
			}
		})
		count := c.feedTwoTiers()
		failing.Store(true)
		time.Sleep(20 * time.Second)
		c.equal("runs while the minute fails", len(c.runs(jobs.Rollup)), 19)
		failing.Store(false)
		c.awaitSum(count)
	})
}
