package maintenance

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// holdFirstUpload keeps the first request for a rollup's object on its way, and hands it to the test.
func holdFirstUpload(held chan<- func() error) option {
	return on("create data/sums", once(func(ctx context.Context, call func() error) error {
		held <- call
		return hang(ctx, call)
	}))
}

func TestALateCopyOfALandedUploadIsRefusedAfterItsObjectIsDeleted(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.dueWindow()
		held := make(chan func() error, 1)
		old := c.elect(holdFirstUpload(held))
		c.await("sums", 3)
		key := c.files("sums")[0].Key
		old.stop()
		next := c.elect()
		c.write("raw", point(-10*time.Minute, "c", 4))
		c.until("its rows have left the bucket", 5*time.Minute, func() bool { return c.size(key) <= 0 })
		time.Sleep(10 * time.Minute) // The sweep passes too.

		c.all412("the late copy", []error{(<-held)()})
		for offset := range int64(2) {
			_, err := next.runner.deps.Bucket.Objects().GetRange(c.ctx, key, offset, 1)
			c.equal("a reader is told that the object has gone", errors.Is(err, model.ErrNoObject), true)
		}
	})
}

func TestALateCopyOfADeadLeadersUploadIsRefusedAfterTheSweep(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.dueWindow()
		held, freezer := make(chan func() error, 1), c.newFreezer()
		c.elect(holdFirstUpload(held), freezer.before("propose land output"))
		freezer.await()
		uploaded, _, err := c.store.List(c.ctx, "data/sums", "")
		c.check(err)
		c.elect()
		c.until("the orphan has left the bucket", 20*time.Minute, func() bool { return c.size(uploaded[0].Key) <= 0 })
		c.all412("the late copy", []error{(<-held)()})
	})
}

// uploadAfterLateDelete lets an old term's DELETE arrive once its object has gone, and returns the answer to its upload after that.
func (c *cluster) uploadAfterLateDelete() error {
	c.dueWindow()
	upload, deletes := make(chan func() error, 1), make(chan func() error, 1000)
	old := c.elect(holdFirstUpload(upload), on("delete", func(ctx context.Context, call func() error) error {
		deletes <- call
		return hang(ctx, call)
	}))
	c.await("sums", 3)
	key := c.files("sums")[0].Key
	c.write("raw", point(-10*time.Minute, "c", 4))
	c.until("a delete is on its way", 5*time.Minute, func() bool { return len(deletes) > 0 })
	old.stop()
	c.elect()
	c.until("its rows have left the bucket", 5*time.Minute, func() bool { return c.size(key) <= 0 })

	for len(deletes) > 0 {
		c.check((<-deletes)())
	}
	return (<-upload)()
}

func TestALateDeleteRemovesNoSealThatALateCopyNeeds(t *testing.T) {
	scenario(t, func(c *cluster) { c.all412("the old term's upload", []error{c.uploadAfterLateDelete()}) })
}

func TestALateDeleteRemovesNoSealAtLevelSix(t *testing.T) {
	scenarioAt(t, level.Six, func(c *cluster) {
		known.Bug(c.t, unless(c.uploadAfterLateDelete() != nil, "the old term's upload is stored"), "is stored")
	})
}

func TestAnUnansweredUploadLandsAtLevelSix(t *testing.T) {
	scenarioAt(t, level.Six, func(c *cluster) {
		c.dueWindow()
		c.elect(holdFirstUpload(make(chan func() error, 1)))
		c.await("sums", 3)
		c.equal("failures", len(c.setbacks()), 0)
	})
}

// An undo that is given up can bury a key a second time.
func TestAKeyThatOneBatchDeletesTwiceIsSealedOnce(t *testing.T) {
	scenarioAt(t, level.Six, func(c *cluster) {
		c.dueWindow()
		leader := c.elect(holdFirstUpload(make(chan func() error, 1)))
		c.await("sums", 3)
		key := c.files("sums")[0].Key
		c.write("raw", point(-10*time.Minute, "c", 4))
		c.until("its key is sealed", 5*time.Minute, func() bool { return c.size(key) == 0 })
		leader.stop()
		c.check(c.store.Delete(c.ctx, []string{key}))

		w := newWorker(leader.runner.deps, leader, leader.runner.calls)
		_, err := w.reseal(c.ctx, []string{key, key})
		c.check(err)
		c.equal("the size of what is at the key", c.size(key), 0)
	})
}

func (c *cluster) objectsUnder(prefix string) int {
	objects, _, err := c.store.List(c.ctx, prefix, "")
	c.check(err)
	return len(objects)
}

func TestAnUploadWhoseAnswerIsLostIsDeletedBeforeTheSweep(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		c.order(&logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: true}})
		c.elect(on("create data/sums", once(func(ctx context.Context, call func() error) error {
			c.check(call())
			return hang(ctx, call)
		})))
		c.await("sums", 3)
		c.equal("objects", c.objectsUnder("data/sums"), 2)
		c.until("only the live one is left", 5*time.Minute, func() bool { return c.objectsUnder("data/sums") == 1 })
		c.equal("failures", len(c.setbacks()), 0)
	})
}

func TestASuccessorSealsTheKeyOfEachCopy(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		held := make(chan func() error, 100)
		old := c.elect(on("create data/sums", func(ctx context.Context, call func() error) error {
			held <- call
			return hang(ctx, call)
		}))
		c.until("three requests are on their way", time.Minute, func() bool { return len(held) >= 3 })
		old.stop()
		c.elect()
		c.await("sums", 3)
		for len(held) > 0 {
			c.all412("an old term's copy", []error{(<-held)()})
		}
	})
}

// The leader seals the keys that it knows of, and the compactor reserves another before the claim is closed.
func TestAClaimStaysOpenUntilTheKeyOfItsLatestCopyIsSealed(t *testing.T) {
	scenario(t, func(c *cluster) {
		for i := range 8 {
			c.write("raw", point(time.Duration(i), "a", 1))
		}
		held := make(chan func() error, 100)
		compactor := c.compactor("compactor", on("create data/raw", func(ctx context.Context, call func() error) error {
			held <- call
			return hang(ctx, call)
		}))
		c.until("its upload is on its way", time.Minute, func() bool { return len(held) > 0 })
		claim := c.view().Jobs().Open()[0]
		slow := c.writer("writer", on("propose", func(_ context.Context, call func() error) error {
			time.Sleep(time.Second)
			return call()
		}))
		slow.forwards = true
		w := newWorker(slow.runner.deps, slow, slow.runner.calls)
		w.abandon(c.ctx, claim, nil)
		compactor.stop()
		c.equal("a copy was sent meanwhile", len(held) > 1, true)
		c.equal("the claim is open", c.view().Jobs().Job(claim.Id) != nil, true)

		w.abandon(c.ctx, claim, nil)
		c.equal("the claim is open", c.view().Jobs().Job(claim.Id) != nil, false)
		for len(held) > 0 {
			c.all412("a copy", []error{(<-held)()})
		}
	})
}

func TestAMergeLandsUnderTheKeyOfItsCopy(t *testing.T) {
	scenario(t, func(c *cluster) {
		for i := range 8 {
			c.write("raw", point(time.Duration(i), "a", 1))
		}
		held := make(chan func() error, 1)
		c.compactor("compactor", on("create data/raw", once(func(ctx context.Context, call func() error) error {
			held <- call
			return hang(ctx, call)
		})))
		c.until("the files are merged", time.Minute, func() bool { return len(c.files("raw")) < 8 })
		time.Sleep(time.Second)
		c.equal("failures", len(c.setbacks()), 0)
		c.all412("the first request", []error{(<-held)()})
	})
}

func TestALandingDoesNotWaitForTheSealOfACopyAndASuccessorMakesIt(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		held, requests := make(chan func() error, 1), new(atomic.Int32)
		old := c.elect(on("create data/sums", func(ctx context.Context, call func() error) error {
			switch requests.Add(1) {
			case 1:
				held <- call
			case 2:
				return call()
			}
			return hang(ctx, call)
		}))
		c.until("the window has landed", time.Second, func() bool { return len(c.files("sums")) == 1 })
		old.stop()
		c.elect()
		time.Sleep(time.Second)
		c.equal("open jobs", len(c.view().Jobs().Open()), 0)
		c.all412("the first request", []error{(<-held)()})
		c.equal("runs", len(c.runs(jobs.Rollup)), 1)
	})
}
