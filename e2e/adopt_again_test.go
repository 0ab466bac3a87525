package e2e_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// A regular adoption runs between a mistaken drop and its undo. Neither may bring erased rows back, or overwrite a correction.
func TestAnAdoptionAfterAMistakenDropUndoesNoErasureAndNoCorrection(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1, Flags: withUndoWindow})
	points := readings(hoursAgo(3), 60)
	c.upload("old/f.parquet", c.parquetOf(points))
	c.adopt("wind", "old", "--yes").expect(t, 0)
	c.awaitDelete(c.deleteTurbine("north", hoursAgo(4), hoursAgo(1), "--erase"), "is removed")
	want := without(points, isNorth)
	want[0].power += 1000
	c.write("wind", want[:1])
	c.adopt("wind", "old", "--yes").expect(t, 0, "Adopted before: 1")

	drop := c.dropWind()
	c.adopt("wind", "old", "--yes").expect(t, 1, "can be undone", "--erase "+drop)
	c.keelson("undo", drop, "--yes")
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, want))
	c.adopt("wind", "old", "--yes").expect(t, 0, "Adopted before: 1")
}

func TestAnAdoptionStraightAfterADropAdoptsEveryOriginal(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3})
	points := readings(hoursAgo(3), 200)
	for i := range points {
		c.upload(fmt.Sprintf("old/%d.parquet", i), c.parquetOf(points[i:i+1]))
	}
	c.adopt("wind", "old", "--yes").expect(t, 0)
	for range 3 {
		drop := c.dropWind()
		c.adopt("wind", "old", "--yes").expect(t, 0, "Adopted before: 0")
		c.awaitDelete(drop, "is removed")
		c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))
	}
}

func TestTheLaterOriginalWinsInTwoAdoptionsAtOnce(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3})
	first, corrected := readings(hoursAgo(3), 100), readings(hoursAgo(3), 100)
	for i := range first {
		corrected[i].power = first[i].power + 1
		c.upload(fmt.Sprintf("old/%03d/1-first.parquet", i), c.parquetOf(first[i:i+1]))
		c.upload(fmt.Sprintf("old/%03d/2-corrected.parquet", i), c.parquetOf(corrected[i:i+1]))
	}
	var runs sync.WaitGroup
	failures := make([]error, 2)
	for i, writer := range c.Nodes(model.Writer)[:2] {
		runs.Go(func() { failures[i] = c.adopt("wind", "old", "--yes", "--allow-repeats", "--url", writer.URL()).is(0) })
	}
	runs.Wait()
	if !slices.Contains(failures, nil) {
		t.Fatal(failures)
	}
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, corrected))
}

func TestAnOriginalThatHasExpiredAmongOtherRowsWasNotAdoptedBefore(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	c.upload("old/f.parquet", c.parquetOf(readings(hoursAgo(50), 60)))
	c.adopt("wind", "old", "--yes").expect(t, 0)
	c.keelson("policy", "retention", "wind", "1d", "--yes")
	c.eventually("it has expired", func(context.Context) error {
		if files := c.files("wind"); len(files) > 0 {
			return fmt.Errorf("%d files", len(files))
		}
		return nil
	})
	c.adopt("wind", "old", "--yes").expect(t, 0, "Adopted before: 1")
	c.keelson("policy", "retention", "wind", "30d", "--yes")
	c.write("wind", readings(hoursAgo(50), 1))
	c.adopt("wind", "old", "--yes").expect(t, 3, "Adopted before: 0", "may since have expired")
}

func TestAnOriginalWasNotAdoptedBeforeUnderOtherTags(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	c.upload("old/site=a/f.parquet", c.parquetOf(readings(hoursAgo(3), 10)))
	c.adopt("wind", "old", "--yes").expect(t, 0)
	adoptAgain := func() {
		c.adopt("wind", "old", "--yes", "--tag", "site").expect(t, 3, "Adopted before: 0", "--time at --tag turbine")
		c.adopt("wind", "old", "--yes", "--ignore", "power").expect(t, 3, "Adopted before: 0")
		c.adopt("wind", "old", "--yes", "--ignore", "absent", "--time-unit", "s").expect(t, 0, "Adopted before: 1")
		c.adopt("wind", "old", "--yes").expect(t, 0, "Adopted before: 1")
	}
	adoptAgain()
	c.awaitDelete(c.deleteTurbine("north", hoursAgo(4), hoursAgo(1)), "is removed")
	adoptAgain()
}

func TestAMisreadOriginalWasNotAdoptedBeforeOnceItsRowsHaveGone(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	type row struct {
		At      int64   `parquet:"at"`
		Turbine string  `parquet:"turbine"`
		Power   float64 `parquet:"power"`
	}
	var body bytes.Buffer
	c.check(parquet.Write(&body, []row{{hoursAgo(3).Unix(), "north", 1}}))
	c.upload("old/f.parquet", body.Bytes())
	c.adopt("wind", "old", "--yes", "--time-unit", "ms").expect(t, 0)
	c.keelson("delete", "wind", "--from", "1970-01-02", "--to", "1971-01-01", "--yes", "--wait")
	c.adopt("wind", "old", "--yes", "--time-unit", "s").expect(t, 3, "Adopted before: 0", "--time-unit ms")
	c.adopt("wind", "old", "--yes", "--time-unit", "ms").expect(t, 0, "Adopted before: 1")
}

func TestASeriesThatWasErasedFromARollupDoesNotReturnByAdoption(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	points := readings(hoursAgo(5), 60)
	c.upload("old/f.parquet", c.parquetOf(points))
	leaveOnlyARollup := func(into string) {
		c.adopt("wind", "old", "--yes").expect(t, 0, "Adopted 1 file")
		c.keelson("policy", "rollup", "wind", "--into", into, "--window", "1m")
		c.awaitExactly(into, time.Minute, points)
		c.keelson("policy", "clear", "rollup", "wind", "--into", into)
		c.awaitDelete(c.dropWind(), "is removed")
	}
	leaveOnlyARollup("dropped")
	c.keelson("drop", "dropped", "--yes")
	leaveOnlyARollup("erased")
	c.awaitDelete(c.delete(append([]string{"erased", "--tag", "turbine=north"}, between(hoursAgo(6), hoursAgo(4))...)...), "is removed")
	c.adopt("wind", "old", "--yes").expect(t, 3, "would return")
	c.keelson("drop", "erased", "--yes")
	c.adopt("wind", "old", "--yes").expect(t, 3, "would return")
}

// Whatever fills the folder puts back the original that was deleted for an erasure.
func TestAnErasedOriginalThatIsUploadedAgainBringsNoRowBack(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1, Compactors: 1, Flags: quickErasure})
	points, key := readings(hoursAgo(3), 60), "old/f.parquet"
	c.upload(key, c.parquetOf(points))
	c.adopt("wind", "old", "--yes").expect(t, 0)
	index := c.deleteTurbine("north", hoursAgo(4), hoursAgo(1))
	c.awaitDelete(index, "is removed", "Kept original: "+key)
	c.check(c.objects().Delete(c.ctx(), []string{key}))
	c.awaitDelete(index, "is erased")
	c.check(c.leader().Restart())
	c.check(c.WaitReady(c.ctx()))

	rest := without(points, isNorth)
	for _, again := range [][]byte{c.parquetOf(points), c.parquetOf(points[1:]), c.parquetOf(rest)} {
		c.upload(key, again)
		c.adopt("wind", "old", "--yes").expect(t, 3, "would return")
	}
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, rest))
	c.check(c.objects().Delete(c.ctx(), []string{key}))
	c.upload("old/moved.parquet", c.parquetOf(rest))
	c.adopt("wind", "old", "--yes").expect(t, 0, "Adopted 1 file")
	c.check(holdsExactly(c.ctx(), c.client(c.Nodes(model.Reader)[0]), "wind", time.Second, rest))
	c.awaitDelete(index, "is erased")
	c.keelson("audit")
}
