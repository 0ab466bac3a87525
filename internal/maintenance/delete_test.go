package maintenance

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func (c *cluster) awaitDeletes() {
	c.t.Helper()
	c.until("the deletes end", time.Minute, func() bool { return len(c.view().Jobs().Table("raw").Deletes) == 0 })
}

func TestADeleteHidesAtOnceAndThenRewrites(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		var old []model.File
		want := []int{-1}
		for i := range 3 * plan.MaxRewrites {
			old = append(old, c.write("raw", point(time.Duration(i), "a", 100), point(time.Duration(i), "b", i)))
			want = append(want, i)
		}
		old = append(old, c.write("raw", point(1, "a", 200)))
		deleted := c.delete("raw", model.AllTime(), "a")
		c.write("raw", point(0, "a", -1))
		c.equal("with no leader", c.values("raw"), want)

		c.elect()
		c.awaitDeletes()
		c.equal("after the rewrite", c.values("raw"), want)
		runs := c.runs(jobs.Delete)
		c.equal("runs", []any{len(runs), runs[0].InputIndex, runs[0].Files}, []any{1, deleted.Index, len(old)})
		time.Sleep(settings.Grace + 2*time.Second)
		if slices.ContainsFunc(old, func(f model.File) bool { return c.size(f.Key) >= 0 }) {
			t.Error("an object with deleted rows is still in the bucket")
		}
	})
}

func TestARewriteKeepsTheOrderOfAPointsValues(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1), point(1, "b", 2))
		c.write("raw", point(0, "a", 3))
		c.delete("raw", instant(at(1)), "")
		c.elect()
		c.awaitDeletes()
		c.equal("values", c.values("raw"), []int{3})
	})
}

func TestADeleteDuringARewriteIsNotUndone(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1), point(0, "b", 2), point(0, "c", 4))
		c.delete("raw", model.AllTime(), "a")
		freezer := c.newFreezer()
		c.elect(freezer.before("create data/raw"))
		freezer.await()
		c.delete("raw", model.AllTime(), "b")
		freezer.thaw()
		c.awaitDeletes()
		c.equal("values", c.values("raw"), []int{4})
		c.equal("runs", len(c.runs(jobs.Delete)), 2)
	})
}

func TestADeleteDropsWholeForeignFilesAndStaysPendingOnTheRest(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.elect()
		c.add(foreign("raw", 1, 2))
		partial := c.add(foreign("raw", 2, 9))
		c.delete("raw", model.Span{Min: at(0), Max: at(5)}, "")
		time.Sleep(time.Minute)
		listed := c.files("raw")
		c.equal("files left", []any{len(listed), listed[0].ID, len(listed[0].PendingDeletes)}, []any{1, partial.ID, 1})

		replacement := []model.File{foreign("raw", 6, 9)}
		_, err := c.commit(replacement, []model.File{partial})
		c.refused(err, model.Conflict, "pending delete")
		_, err = c.commit(replacement, listed)
		c.check(err)
		c.awaitDeletes()
		c.equal("runs", len(c.runs(jobs.Delete)), 1)
	})
}

func TestAnUnreadableFileHoldsUpOnlyItsOwnRewrite(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		var files []model.File
		for i := range 2 * plan.MaxRewrites {
			files = append(files, c.write("raw", point(time.Duration(i), "a", 1), point(time.Duration(i), "b", 1)))
		}
		c.delete("raw", model.AllTime(), "a")
		c.elect(using(toy{afterRead: func(_ context.Context, inputs []model.File) error {
			if inputs[0].ID == files[0].ID {
				return errors.New("bad page")
			}
			return nil
		}}))
		c.until("it is parked", time.Minute, func() bool { return slices.ContainsFunc(c.setbacks(), jobs.Parked) })
		pending := slices.DeleteFunc(c.files("raw"), func(f model.File) bool { return len(f.PendingDeletes) == 0 })
		c.equal("files still to rewrite", len(pending), 1)
		c.equal("rows", len(c.rows("raw")), len(files))

		c.delete("raw", files[0].Span, "")
		c.awaitDeletes()
		c.equal("setbacks", c.setbacks(), []string{})
	})
}

func TestExpiryDoesNotUncoverAnOlderValue(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.write("raw", point(-2*time.Hour, "a", 1), point(0, "a", 2))
		c.write("raw", point(-2*time.Hour, "a", 3))
		c.retain("raw", time.Hour)
		c.elect()
		c.until("the newer file expires", time.Second, func() bool { return len(c.files("raw")) == 1 })
		c.equal("values", c.values("raw"), []int{2})

		c.retain("raw", 24*time.Hour)
		c.write("raw", point(-2*time.Hour, "b", 4))
		c.compactor("compactor")
		c.until("the merge", time.Minute, func() bool { return len(c.files("raw")) == 1 })
		c.equal("values after a backfill and a merge", c.values("raw"), []int{4, 2})
	})
}

func TestAClockThatJumpsExpiresNothing(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		c.retain("raw", time.Hour)
		c.elect()
		c.locked(func() { c.skew = 365 * 24 * time.Hour })
		time.Sleep(10 * time.Minute)
		c.locked(func() { c.skew = 0 })
		time.Sleep(time.Second)
		c.equal("values", c.values("raw"), []int{1})
	})
}

func TestAFastClockThatWasConfirmedExpiresNothingOnceItIsPutRight(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		c.locked(func() { c.skew = 30 * time.Second })
		time.Sleep(time.Second)
		c.order(&logpb.Order{Action: &logpb.Order_ConfirmClock{ConfirmClock: time.Now().Add(30 * time.Second).UnixNano()}})
		c.locked(func() { c.skew = 0 })
		time.Sleep(time.Second)
		c.retain("raw", 20*time.Second)
		c.elect()
		time.Sleep(10 * time.Second)
		c.equal("raw", c.values("raw"), []int{1})
		time.Sleep(time.Minute)
		c.await("raw")
	})
}
