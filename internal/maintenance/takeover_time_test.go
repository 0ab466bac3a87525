package maintenance

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

var takeovers = flag.Int("takeovers", 0, "how many takeovers TestTheTimeOfATakeover draws")

// The window of two million series, and the times of "keelson bench --realistic".
const (
	peakSums, peakParts  = 180 << 20, 12
	peakCommit, peakVote = 15 * time.Millisecond, 15 * time.Millisecond
	// A part's 4 MiB take partTime. The toy's is only just a large upload.
	partTime, toyPartBytes = 49 * time.Millisecond, 160 << 10
)

// partedToy puts a window out in peakParts. All but the first are empty sums.
type partedToy struct{ draftingToy }

func (x partedToy) BeginFold(task model.RollupTask) model.Fold {
	return partedFold{x.draftingToy.BeginFold(task).(model.DraftingFold)}
}

type partedFold struct{ model.DraftingFold }

func (partedFold) Size() int64 { return peakSums }

func (f partedFold) Finish(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	var whole model.Outputs
	if err := f.DraftingFold.Finish(ctx, objects, task, &whole); err != nil {
		return err
	}
	parts := whole.All()
	for len(parts) < peakParts {
		parts = append(parts, encode([]row{{Time: task.Span.Min, Turbine: fmt.Sprint("part ", len(parts))}}))
	}
	for _, part := range parts {
		part.Body = append(part.Body, bytes.Repeat([]byte{' '}, toyPartBytes)...)
		out, err := sink.Create()
		if err != nil {
			return err
		}
		if err := out.Finish(part); err != nil {
			return err
		}
	}
	return nil
}

func inParts(n *node) { n.executor = partedToy{draftingToy{drafts: new(atomic.Int64)}} }

// delayedBy has each request take a time, half on its way in and half on its way out, and the time for its bytes.
func delayedBy(delay func(bucket.Request) time.Duration) option {
	return func(n *node) {
		n.around = func(_ context.Context, op, _ string, call func() error) error {
			if op == "propose" {
				n.c.sleep(peakCommit)
			}
			return call()
		}
		n.aroundRequest = func(r bucket.Request, call func()) {
			each := delay(r) / 2
			if r.Moved.Add(int64(len(r.Body))); isPart(r) {
				n.c.sleep(partTime)
			}
			n.c.sleep(each)
			call()
			n.c.sleep(each)
		}
	}
}

// flush uploads a little, as the database would.
func (n *node) flush() error {
	_, err := n.runner.deps.Bucket.As(transfer.Ingest).Create(n.c.ctx, "other/"+model.NewID().String(), []byte("points"))
	return err
}

func isPart(r bucket.Request) bool { return strings.HasPrefix(r.Key, "data/sums") && len(r.Body) > 0 }

func isSeal(r bucket.Request) bool { return r.Op == bucket.Create && len(r.Body) == 0 }

func evenly(bucket.Request) time.Duration { return bucketTrip }

// failAsDue has the leader fail as a window falls due, and returns the time from when its successor stands until that has landed.
func (c *cluster) failAsDue(delay func(bucket.Request) time.Duration) time.Duration {
	c.rollUp("raw", "sums", time.Minute)
	leader := c.elect(inParts, delayedBy(evenly))
	successor := c.writer("successor", inParts, delayedBy(delay))
	for range 20 { // It has flushed, and so knows the store's usual time.
		c.check(successor.flush())
	}
	sleepUntil(5 * time.Second)
	c.feed(20 * time.Second)
	sleepUntil(time.Minute - time.Millisecond)
	leader.stop()
	sleepUntil(time.Minute)
	c.running.Go(func() { successor.runner.Peek(c.ctx) })
	successor.runner.Stand(c.ctx, machine.System().NewGroup())
	time.Sleep(peakVote + peakCommit)
	successor.lead()
	c.until("the window", 20*time.Second, func() bool { return len(c.files("sums")) > 0 })
	took := time.Since(epoch) - time.Minute
	c.equal("the sum", total(c.values("sums")), 20)
	return took
}

func TestNoCommitLiesBetweenATakeoversSealsAndItsSwap(t *testing.T) {
	scenario(t, func(c *cluster) {
		const sealTime = 140 * time.Millisecond
		took := c.failAsDue(func(r bucket.Request) time.Duration {
			if isSeal(r) {
				return sealTime
			}
			return bucketTrip
		})
		// The seals begin with the election. Then come the swap, the upload and the landing.
		if most := sealTime + 2*bucketTrip + partTime + peakCommit + 5*time.Millisecond; took > most {
			t.Errorf("it landed after %v, and not within %v", took, most)
		}
	})
}

func TestTheSlowestPartOfALateWindowIsSentAgain(t *testing.T) {
	scenario(t, func(c *cluster) {
		var parts atomic.Int64
		took := c.failAsDue(func(r bucket.Request) time.Duration {
			if isPart(r) && parts.Add(1) == 1 {
				return time.Second
			}
			return bucketTrip
		})
		c.equal("requests with parts", parts.Load(), peakParts+1)
		c.equal("it waited for the slow one", took > 400*time.Millisecond, false)
	})
}

func TestNoPartIsSentAgainToAStoreThatIsSlowForAll(t *testing.T) {
	scenario(t, func(c *cluster) {
		var parts atomic.Int64
		c.failAsDue(func(r bucket.Request) time.Duration {
			if isPart(r) {
				return time.Duration(parts.Add(1)+4) * 50 * time.Millisecond
			}
			return bucketTrip
		})
		c.equal("requests with parts", parts.Load(), peakParts)
	})
}

// It measures in simulated time, and so shows what the waits for the bucket and the log come to on any machine.
func TestTheTimeOfATakeover(t *testing.T) {
	if *takeovers == 0 {
		t.Skip("run with -takeovers")
	}
	const median, p99, z99 = 40e6, 300e6, 2.326
	var mu sync.Mutex
	var times []time.Duration
	t.Run("each", func(t *testing.T) {
		for range *takeovers {
			t.Run("", func(t *testing.T) {
				scenario(t, func(c *cluster) {
					took := c.failAsDue(func(bucket.Request) time.Duration {
						return time.Duration(median * math.Pow(p99/median, rand.NormFloat64()/z99))
					})
					mu.Lock()
					defer mu.Unlock()
					times = append(times, took)
				})
			})
		}
	})
	slices.Sort(times)
	t.Logf("median %v, p90 %v, worst %v", times[len(times)/2], times[len(times)*9/10], times[len(times)-1])
}
