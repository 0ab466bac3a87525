package maintenance

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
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
	scenario(t, func(c *cluster) {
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
	scenario(t, func(c *cluster) {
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

func TestALateDeleteRemovesNoSealThatALateCopyNeeds(t *testing.T) {
	scenario(t, func(c *cluster) {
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
		c.until("its key is sealed", 5*time.Minute, func() bool { return c.size(key) == 0 })

		for len(deletes) > 0 {
			c.check((<-deletes)())
		}
		var stored error
		if (<-upload)() == nil {
			stored = errors.New("the old term's upload is stored")
		}
		known.Bug(t, stored)
	})
}

// An undo that is given up can bury a key a second time.
func TestAKeyThatOneBatchDeletesTwiceIsSealedOnce(t *testing.T) {
	scenario(t, func(c *cluster) {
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
