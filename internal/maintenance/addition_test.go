package maintenance

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// addingToy is a model.Adder.
type addingToy struct{ foldingToy }

func (x addingToy) Add(ctx context.Context, objects model.Objects, task model.AdditionTask, sink model.Sink) error {
	counted, err := x.read(ctx, objects, slices.Concat(task.Counted, task.Merged))
	if err != nil {
		return err
	}
	late, err := x.read(ctx, objects, task.Inputs)
	if err != nil {
		return err
	}
	for _, r := range late {
		if _, found := slices.BinarySearchFunc(counted, r, byPoint); found {
			return model.ErrNoAddition
		}
	}
	return x.StreamRollup(ctx, objects, task.RollupTask, sink)
}

func adding(n *node) {
	n.executor, n.foldsAll = addingToy{}, true
}

// awaitFiles waits until the rollup's files have these values, in the order in which they landed.
func (c *cluster) awaitFiles(want ...int) {
	c.t.Helper()
	c.until("the rollup's files", 20*time.Second, func() bool {
		var got []int
		for _, file := range slices.SortedFunc(slices.Values(c.files("sums")), func(a, b model.File) int { return int(a.Index) - int(b.Index) }) {
			rows, err := toy{}.read(c.ctx, c.store, []model.File{file})
			c.check(err)
			got = append(got, total(valuesOf(rows)))
		}
		return slices.Equal(got, want)
	})
}

func (c *cluster) landedWindow(options ...option) *node {
	c.rollUp("raw", "sums", time.Minute)
	c.write("raw", point(0, "a", 1))
	sleepUntil(5 * time.Minute)
	leader := c.elect(options...)
	c.awaitFiles(1)
	return leader
}

func TestALatePointIsAddedAndAnOverwriteRevises(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.landedWindow(adding)
		c.write("raw", point(0, "b", 2))
		c.awaitFiles(1, 2)
		c.elect(adding)
		c.write("raw", point(time.Second, "a", 4))
		c.awaitFiles(1, 2, 4)
		c.write("raw", point(0, "b", 8))
		c.awaitFiles(1 + 8 + 4)
		c.write("raw", point(0, "c", 16))
		c.awaitFiles(13, 16)
		c.equal("runs", len(c.runs(jobs.Rollup)), 5)
		c.equal("setbacks", len(c.setbacks()), 0)
	})
}

func TestAFoldRevisesItsWindowIfMuchOfItIsLate(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		c.elect(adding, using(addingToy{foldingToy{size: 32 << 20}}))
		c.write("raw", point(0, "a", 1), point(0, "b", 1), point(0, "c", 1), point(0, "d", 1))
		sleepUntil(time.Minute)
		c.awaitFiles(4)
		c.write("raw", point(0, "e", 2))
		c.awaitFiles(4, 2)
		c.write("raw", point(1, "a", 1), point(1, "b", 1), point(1, "c", 1), point(1, "d", 1))
		c.awaitFiles(10)
	})
}

func TestALateFileThatHasBeenMergedIsStillAdded(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.landedWindow(adding).stop()
		c.write("raw", point(0, "b", 2))
		c.compactor("compactor")
		c.until("the merge", time.Minute, func() bool { return len(c.files("raw")) == 1 })
		c.elect(adding)
		c.awaitFiles(1, 2)
	})
}

func TestAnAdditionCostsTheFoldAboveNoRecount(t *testing.T) {
	scenario(t, func(c *cluster) {
		const minutes = 20
		c.rollUp("raw", "minutes", time.Minute)
		c.rollUp("minutes", "sums", minutes*time.Minute)
		leader := c.elect(adding)
		for minute := range time.Duration(minutes) {
			sleepUntil(minute*time.Minute + 40*time.Second)
			c.write("raw", point(minute*time.Minute, "a", 1))
		}
		c.write("raw", point((minutes-2)*time.Minute, "late", 1))
		c.awaitSum(minutes + 1)
		if reads := len(leader.answers("range data/minutes")); reads > minutes+1 {
			t.Errorf("%d reads for %d minutes", reads, minutes)
		}
	})
}

func TestNothingIsAddedAtLevel6(t *testing.T) {
	scenarioAt(t, level.Six, func(c *cluster) {
		c.landedWindow(adding)
		c.write("raw", point(0, "b", 2))
		c.awaitFiles(3)
	})
}

func TestNothingIsAddedToTheRowsOfAnotherExecutor(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.landedWindow(using(toy{}))
		c.elect(adding)
		for i, want := range []int{3, 5} {
			c.write("raw", point(time.Duration(i), "b", 2))
			c.awaitFiles(want)
		}
	})
}

// crampedAdder finds no memory unless it has been set aside, and notes the budgets of its additions.
type crampedAdder struct {
	addingToy
	asUsed *[]bool
}

func (x crampedAdder) Add(ctx context.Context, objects model.Objects, task model.AdditionTask, sink model.Sink) error {
	*x.asUsed = append(*x.asUsed, task.Budget.AsUsed)
	if err := x.addingToy.Add(ctx, objects, task, sink); err != nil || !task.Budget.AsUsed {
		return err
	}
	return model.ErrTooLarge
}

func TestAnAdditionSetsMemoryAsideOnlyOnceItHasFoundNone(t *testing.T) {
	scenario(t, func(c *cluster) {
		x := crampedAdder{asUsed: new([]bool)}
		x.grows = true
		c.landedWindow(adding, using(x))
		c.write("raw", point(0, "b", 2))
		c.awaitFiles(1, 2)
		c.write("raw", point(0, "b", 4))
		c.awaitFiles(5)
		c.equal("which took memory as they used it: two for the late point, and one for the overwrite", *x.asUsed, []bool{true, false, true})
		c.equal("setbacks", len(c.setbacks()), 0)
	})
}
