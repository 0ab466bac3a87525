package maintenance

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

func slowly(d time.Duration) func(context.Context, func() error) error {
	return func(_ context.Context, call func() error) error {
		time.Sleep(d)
		return call()
	}
}

// removed returns the rows that each delete's run says it has removed.
func (c *cluster) removed() map[uint64]uint64 {
	rows := map[uint64]uint64{}
	for _, run := range c.runs(jobs.Delete) {
		rows[run.InputIndex] += run.Rows
	}
	return rows
}

func TestARewriteLandsBesideAStreamOfDeletesAndExpiries(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", append(fleet(-time.Hour+10*time.Second, 100), fleet(0, 100)...)...)
		for s := range 100 {
			c.write("raw", point(-time.Hour+time.Duration(s)*time.Second, "small", 1))
		}
		c.retain("raw", time.Hour)
		c.elect(on("create data/raw", slowly(time.Second)), using(streamingToy{}))
		for i := range 60 {
			c.delete("raw", model.AllTime(), fmt.Sprint("t", i))
			time.Sleep(500 * time.Millisecond)
			if pending := len(c.view().Jobs().Table("raw").Deletes); pending > 6 {
				t.Fatalf("%d deletes are pending after %d", pending, i+1)
			}
		}
		c.awaitDeletes()
		c.equal("turbines that are left", len(slices.DeleteFunc(c.rows("raw"), func(r row) bool { return r.Turbine == "small" })), 40)
	})
}

func TestOnePassServesAllPendingDeletesAndCountsTheirRows(t *testing.T) {
	const files = 3 * plan.MaxRewrites
	scenario(t, func(c *cluster) {
		for i := range files {
			c.write("raw", fleet(time.Duration(i), 20)...)
		}
		want := map[uint64]uint64{c.delete("raw", model.AllTime(), "absent").Index: 0}
		for i := range 10 {
			want[c.delete("raw", model.Span{Min: at(0), Max: at(files - 1 - time.Duration(i))}, fmt.Sprint("t", i)).Index] = uint64(files - i)
		}
		var calls atomic.Int64
		c.elect(using(streamingToy{during: func([]model.File, model.Budget) { calls.Add(1) }}))
		c.awaitDeletes()
		c.equal("copies", calls.Load(), files)
		c.equal("rows removed", c.removed(), want)
		c.equal("rows", len(c.rows("raw")), 10*files+45)
	})
}

func TestTheRowsOfADeleteAreCountedForAnExecutorThatKeepsNoAccount(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", append(fleet(0, 3), fleet(1, 3)...)...)
		c.write("raw", point(2, "t1", 1))
		deleted := c.delete("raw", model.AllTime(), "t1")
		c.elect()
		c.awaitDeletes()
		c.equal("rows removed", c.removed(), map[uint64]uint64{deleted.Index: 3})
	})
}

func TestAFileWithNoMatchingRowIsNotUploadedAgain(t *testing.T) {
	scenario(t, func(c *cluster) {
		other := c.write("raw", fleet(0, 3)...)
		c.write("raw", point(1, "t1", 1), point(1, "retired", 1))
		c.delete("raw", model.AllTime(), "retired")
		leader := c.elect(using(streamingToy{}))
		c.awaitDeletes()
		c.equal("uploads", len(leader.answers("create data")), 1)
		c.equal("the other file", c.files("raw")[0].Key, other.Key)
		c.equal("rows", len(c.rows("raw")), 4)
	})
}

func TestANarrowDeleteDoesNotWaitForAWideOne(t *testing.T) {
	scenario(t, func(c *cluster) {
		const files = 2000
		for i := range files {
			c.write("raw", fleet(time.Duration(i), 2)...)
		}
		c.delete("raw", model.AllTime(), "t0")
		c.elect(using(streamingToy{during: func([]model.File, model.Budget) { c.sleep(time.Second) }}))
		time.Sleep(100 * time.Millisecond)
		narrow := c.delete("raw", instant(at(files-1)), "t1")
		c.until("the narrow delete", 2*time.Second, func() bool { return c.removed()[narrow.Index] == 1 })
		c.equal("pending deletes", len(c.view().Jobs().Table("raw").Deletes), 1)
		c.awaitDeletes()
	})
}

func TestAMergeOfOneFileVoidsNoCopyOfAnother(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", fleet(0, 2)...)
		c.write("raw", fleet(1, 2)...)
		c.write("raw", fleet(5*time.Hour, 2)...)
		c.delete("raw", model.AllTime(), "t0")
		var copied atomic.Int32
		counting := streamingToy{during: func([]model.File, model.Budget) { copied.Add(1) }}
		c.elect(using(counting), on("create data", slowly(time.Second)))
		time.Sleep(100 * time.Millisecond)
		c.compactor("compactor")
		c.awaitDeletes()
		c.equal("copies of files", copied.Load(), int32(3))
		c.equal("rows", len(c.rows("raw")), 3)
	})
}

func TestACopyThatAMergeHasMadeNeedlessIsDeletedWithNoSweep(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.declare("data/", false)
		c.write("raw", fleet(0, 2)...)
		c.write("raw", fleet(1, 2)...)
		c.write("raw", fleet(5*time.Hour, 2)...)
		c.delete("raw", model.AllTime(), "t0")
		c.elect(on("create data", slowly(time.Second)))
		time.Sleep(100 * time.Millisecond)
		c.compactor("compactor")
		c.awaitDeletes()
		time.Sleep(3 * settings.Grace)
		objects, _, err := c.store.List(c.ctx, "data/", "")
		c.check(err)
		withRows := 0
		for _, o := range objects {
			if o.Size > 0 { // These slow uploads get copies, and so leave seals.
				withRows++
			}
		}
		c.equal("objects", withRows, len(c.files("raw")))
	})
}

func TestRowsOfAWideFileDoNotOutstayTheirRetention(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		var rows []row
		for h := -48 * time.Hour; h < 0; h += 30 * time.Minute {
			rows = append(rows, point(h+time.Second, "a", 1))
		}
		c.write("raw", rows...)
		c.retain("raw", 20*time.Hour)
		leader := c.elect(using(streamingToy{}))
		stored := func() uint64 { return c.files("raw")[0].Rows }
		c.until("the old rows are gone from the file", 5*time.Second, func() bool { return stored() == 40 })

		for range 6 {
			time.Sleep(30 * time.Minute)
			if oldest := time.Since(time.Unix(0, c.rows("raw")[0].Time)); oldest > 21*time.Hour+5*time.Minute {
				t.Errorf("a row of age %s is shown", oldest)
			}
		}
		if uploads := len(leader.answers("create data")); stored() > 38 || uploads > 4 {
			t.Errorf("after 3 hours and %d copies, the file has %d rows", uploads, stored())
		}
	})
}

func TestAWideFileThatFastClocksDatedIsTrimmed(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		var rows []row
		for h := -48 * time.Hour; h < 0; h += 30 * time.Minute {
			rows = append(rows, point(h+time.Second, "a", 1))
		}
		c.write("raw", rows...)
		c.retain("raw", 20*time.Hour)
		c.locked(func() { c.skew = 1000 * time.Hour })
		time.Sleep(time.Second)
		c.elect(using(streamingToy{}))
		stored := func() uint64 { return c.files("raw")[0].Rows }
		c.until("the old rows are gone from the file", 5*time.Second, func() bool { return stored() == 40 })
		c.locked(func() { c.skew = 0 })
		time.Sleep(2 * time.Hour)
		c.equal("it has been trimmed again", stored() < 40, true)
	})
}

func TestAFileThatSoonExpiresWholeIsNotCopied(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(-10*time.Minute, "a", 1), point(-5*time.Minute, "a", 2), point(0, "a", 4))
		c.retain("raw", 6*time.Minute)
		leader := c.elect()
		c.await("raw", 2, 4)
		time.Sleep(80 * time.Second)
		c.equal("values", c.values("raw"), []int{4})
		time.Sleep(281 * time.Second)
		c.equal("files", c.files("raw"), []string{})
		c.equal("uploads", leader.answers("create data"), []string{})
	})
}

// The merge read before the delete, and lands after the leader has listed the delete's files.
func TestADeleteStaysPendingOnAMergeThatItsPassMissed(t *testing.T) {
	scenario(t, func(c *cluster) {
		leader := c.elect()
		c.write("raw", point(0, "a", 1), point(0, "b", 2))
		c.write("raw", point(1, "a", 4), point(1, "b", 8))
		merge, intent := c.newFreezer(), c.newFreezer()
		c.compactor("compactor", merge.before("create"))
		merge.await()
		time.Sleep(time.Second)
		leader.set(intent.before("propose"))
		c.delete("raw", model.AllTime(), "a")
		time.Sleep(10 * time.Millisecond)
		intent.await()
		merge.thaw()
		c.equal("files", len(c.files("raw")), 1)
		intent.thaw()
		c.awaitDeletes()
		c.equal("values", c.values("raw"), []int{2, 8})
	})
}

func TestAFailedRewriteIsForgottenOnceAMergeHasDoneItsWork(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", fleet(0, 2)...)
		c.write("raw", fleet(1, 2)...)
		c.delete("raw", model.AllTime(), "t0")
		c.elect(on("range data", failWith(errDenied)))
		c.until("it is parked", time.Minute, func() bool { return slices.ContainsFunc(c.setbacks(), jobs.Parked) })
		c.compactor("compactor")
		c.awaitDeletes()
		c.equal("setbacks", c.setbacks(), []string{})
	})
}
