package maintenance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// erased reports whether the delete at an index would be called so.
func (c *cluster) erased(index uint64) bool {
	view := c.view()
	for erasure := range view.Jobs().Erasures() {
		if erasure.Delete.Index == index {
			return erasure.Finished != 0 && len(view.Jobs().HoldsBefore(erasure.Finished, clockOf(view))) == 0 &&
				view.Jobs().Deleted(erasure) && view.Jobs().Swept(erasure, view.Settings())
		}
	}
	return false
}

// awaitErased demands that none of some objects is left by then.
func (c *cluster) awaitErased(index uint64, limit time.Duration, keys ...string) {
	c.t.Helper()
	c.until("the delete is erased", limit, func() bool { return c.erased(index) })
	c.equal("objects that hold its rows", c.present(keys...), []string{})
}

func TestNoDeleteIsErasedWhileAnUncommittedCopyHoldsItsRows(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(c *cluster) {
		c.elect()
		for phase := time.Duration(0); phase < settings.Horizon/2; phase += 7 * time.Second { // of the sweep's passes
			time.Sleep(phase)
			c.write("raw", point(0, "a", 1))
			at := c.delete("raw", model.AllTime(), "a")
			time.Sleep(settings.Grace - time.Second) // Another database has read the file, and its swap will be refused.
			c.awaitErased(at.Index, 5*settings.Horizon, c.upload("raw", point(0, "a", 1)).Key)
		}
	})
}

func TestASecondUploadOfAFilesIDGoesWithTheFile(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.elect()
		file := c.write("raw", point(0, "a", 1))
		second := c.put(file.Key+"-2", "the same rows")
		time.Sleep(5 * settings.Horizon)
		c.equal("objects beside a live file", c.present(second), []string{second})

		leader := c.elect(func(n *node) { n.locked = file.Key })
		at := c.delete("raw", model.AllTime(), "a")
		c.until("a pass has seen both", 10*settings.Horizon, func() bool {
			return c.view().Jobs().SweptBefore(^uint64(0)) > time.Now().Add(-2*settings.Horizon).UnixNano()
		})
		time.Sleep(5 * settings.Horizon)
		leader.set(func(n *node) { n.locked = "" })
		c.awaitErased(at.Index, 5*settings.Horizon, file.Key, second)
	})
}

func TestASecondUploadOfAHeldFilesIDStaysWithItAndGoesBeforeTheErasure(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.elect()
		file := c.write("raw", point(0, "a", 1))
		second := c.put(file.Key+"-2", "the same rows")
		c.hold(c.view(), 10*settings.Horizon)
		at := c.delete("raw", model.AllTime(), "a")
		time.Sleep(9 * settings.Horizon)
		c.equal("objects while the backup stands", len(c.present(file.Key, second)), 2)
		c.awaitErased(at.Index, 5*settings.Horizon, file.Key, second)
	})
}

func TestAPassThatBeganBeforeAPrefixWasDeclaredErasesNothing(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		orphan, freezer := c.put("theirs/"+idAged(0), "the same rows"), c.newFreezer()
		c.write("raw", point(0, "a", 1))
		at := c.delete("raw", model.AllTime(), "a")
		leader := c.elect()
		c.awaitErased(at.Index, 5*settings.Horizon)
		leader.set(freezer.after("list data/"))
		freezer.await()
		c.declare("theirs/", true)
		freezer.thaw()
		c.awaitErased(at.Index, 5*settings.Horizon, orphan)
	})
}

func TestAMergeThatWasPickedBeforeADeleteAndClaimedAfterCopiesNoDeletedRow(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1), point(0, "b", 2))
		c.write("raw", point(1, "a", 4), point(1, "b", 8))
		freezer := c.newFreezer()
		c.compactor("compactor", freezer.before("propose"))
		freezer.await()
		c.delete("raw", model.AllTime(), "a")
		freezer.thaw()
		c.awaitMerge()
		c.equal("rows in its output", c.files("raw")[0].Rows, uint64(2))
	})
}

func TestAnUploadFromAFastClockHoldsUpNoErasure(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		c.elect()
		file := c.write("raw", point(0, "a", 1))
		early := file
		early.Key = c.put("data/"+idAged(-time.Hour), "the same rows")
		early.ID, _ = model.KeyID(early.Key)
		at := c.delete("raw", model.AllTime(), "a")
		c.awaitErased(at.Index, 5*settings.Horizon, file.Key, early.Key)

		time.Sleep(time.Until(early.ID.Timestamp()))
		_, err := c.commit([]model.File{early}, nil)
		c.refused(err, model.Conflict, "has been used")
	})
}

func TestAnErasureDoesNotWaitOutTheRestOfALargeSweep(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(c *cluster) {
		c.elect()
		c.write("old", point(0, "a", 1))
		for range 20 {
			files := make([]model.File, model.MaxChangeFiles)
			for i := range files {
				files[i] = foreign("archive", 0, 1)
			}
			_, err := c.commit(files, nil)
			c.check(err)
		}
		c.until("the sweep takes a long rest", 5*settings.Horizon, func() bool { return c.view().Jobs().Sweep().Next > time.Now().Add(6*time.Minute).UnixNano() })
		file := c.write("raw", point(0, "a", 1))
		first := c.upload("raw", point(0, "a", 1))
		c.awaitErased(c.delete("raw", model.AllTime(), "a").Index, 2*settings.Horizon+settings.Grace, file.Key, first.Key)
	})
}

func TestAnObjectThatCannotBeDeletedHoldsUpOnlyTheErasuresOfItsTable(t *testing.T) {
	scenario(t, func(c *cluster) {
		locked, beside := c.write("audit", point(0, "a", 1)), c.write("raw", point(0, "a", 1))
		held, other := c.delete("audit", model.AllTime(), "a"), c.delete("raw", model.AllTime(), "a")
		c.elect(func(n *node) { n.refusesOnly = locked.Key })
		c.awaitErased(other.Index, 5*settings.Horizon, beside.Key)
		c.equal("the locked table's delete is erased", c.erased(held.Index), false)
		c.equal("the job is parked", slices.ContainsFunc(c.setbacks(), jobs.Parked), true)
	})
}

// finishUnderFastClocks returns the index of a delete that finishes while the writers' clocks are an hour ahead.
func (c *cluster) finishUnderFastClocks() uint64 {
	c.write("raw", point(0, "a", 1))
	at := c.delete("raw", model.AllTime(), "a")
	c.locked(func() { c.skew = time.Hour })
	time.Sleep(time.Second)
	c.elect()
	c.awaitDeletes()
	c.locked(func() { c.skew = 0 })
	return at.Index
}

func TestADeleteThatFinishedUnderFastClocksIsErasedInTheUsualTime(t *testing.T) {
	scenario(t, func(c *cluster) { c.awaitErased(c.finishUnderFastClocks(), 10*settings.Horizon) })
}

func TestADeleteThatFinishedUnderFastClocksWaitsForTheirUploads(t *testing.T) {
	for _, ahead := range []time.Duration{3 * time.Minute, 5 * time.Minute, time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				upload := c.put("data/"+idAged(-ahead), "the same rows")
				c.awaitErased(c.finishUnderFastClocks(), 15*settings.Horizon, upload)
			})
		})
	}
}

// putAhead uploads an object whose id and whose date in the store are both ahead.
func (c *cluster) putAhead(ahead time.Duration) string {
	c.storeSkew.Store(int64(ahead))
	defer c.storeSkew.Store(0)
	return c.put("data/"+idAged(-ahead), "the same rows")
}

func TestADeleteWaitsForAnUploadOfClocksThatWereFastBeforeIt(t *testing.T) {
	need.Long(t)
	for _, ahead := range []time.Duration{2 * settings.Horizon, 5 * time.Minute, 6 * time.Minute, time.Hour, 1000 * time.Hour} {
		for name, rest := range map[string]time.Duration{"at once": 0, "when its time has come": min(ahead, time.Hour)} {
			t.Run(fmt.Sprint(ahead, ", swept ", name), func(t *testing.T) {
				scenario(t, func(c *cluster) {
					c.elect()
					c.holdSweep(true)
					c.write("raw", point(0, "a", 1))
					c.locked(func() { c.skew = ahead })
					time.Sleep(time.Second)
					upload := c.putAhead(ahead)
					c.locked(func() { c.skew = 0 })
					time.Sleep(time.Second)
					at := c.delete("raw", model.AllTime(), "a")
					time.Sleep(rest)
					c.holdSweep(false)
					c.awaitErased(at.Index, 15*settings.Horizon, upload)

					c.write("raw", point(0, "a", 1))
					c.awaitErased(c.delete("raw", model.AllTime(), "a").Index, 2*settings.Horizon+settings.Grace)
				})
			})
		}
	}
}

func TestADeleteWaitsForAnUploadThatAClientAndTheStoreDatedAhead(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.elect()
		c.write("raw", point(0, "a", 1))
		earlier := c.delete("raw", model.AllTime(), "a")
		c.awaitErased(earlier.Index, 5*settings.Horizon)
		c.write("raw", point(0, "a", 1))
		upload := c.putAhead(time.Hour)
		at := c.delete("raw", model.AllTime(), "a")
		c.until("the later delete is erased", 5*settings.Horizon, func() bool {
			c.equal("the earlier delete is still erased", c.erased(earlier.Index), true)
			return c.erased(at.Index)
		})
		c.equal("objects that hold its rows", c.present(upload), []string{})
	})
}

func TestADeleteWaitsForACopyWhoseIDIsALittleAhead(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(c *cluster) {
		c.elect()
		for phase := time.Duration(0); phase < settings.Horizon/2; phase += 7 * time.Second { // of the sweep's passes
			time.Sleep(phase)
			c.write("raw", point(0, "a", 1))
			at := c.delete("raw", model.AllTime(), "a")
			time.Sleep(settings.Grace - time.Second)
			c.awaitErased(at.Index, 15*settings.Horizon, c.put("data/"+idAged(-4*time.Minute), "the same rows"))
		}
	})
}
