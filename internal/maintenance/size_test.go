package maintenance

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// fleet returns a point of value 1 for each of some turbines.
func fleet(d time.Duration, turbines int) (rows []row) {
	for i := range turbines {
		rows = append(rows, point(d, fmt.Sprint("t", i), 1))
	}
	return rows
}

func (c *cluster) awaitSum(want int) {
	c.t.Helper()
	c.until(fmt.Sprint("a sum of ", want), time.Minute, func() bool { return total(c.values("sums")) == want })
}

func TestWindowsThatShareAFileShareAJob(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		var rows []row
		for s := -time.Hour; s < 0; s += time.Second {
			rows = append(rows, point(s, "a", 1))
		}
		c.write("raw", rows...)
		c.rollUp("raw", "sums", time.Second)
		leader := c.elect()
		c.until("the rollup", time.Second, func() bool { return c.late("raw", jobs.Rollup) == 0 && len(c.runs(jobs.Rollup)) > 0 })
		c.awaitSum(3600)
		c.equal("reads of the file", len(leader.answers("range data/raw")), 2) // the newest window goes first
	})
}

func TestAFailingWindowIsPartedFromThoseThatShareItsJob(t *testing.T) {
	scenario(t, func(c *cluster) {
		var rows []row
		for m := -100 * time.Minute; m < 0; m += time.Minute {
			rows = append(rows, point(m, "a", 1))
		}
		c.write("raw", rows...)
		bad := c.write("raw", point(-70*time.Minute, "b", 1))
		c.rollUp("raw", "sums", time.Minute)
		c.elect(using(toy{afterRead: func(_ context.Context, inputs []model.File) error {
			if slices.ContainsFunc(inputs, func(f model.File) bool { return f.ID == bad.ID }) {
				return errors.New("bad page")
			}
			return nil
		}}))
		c.awaitSum(99)
		time.Sleep(time.Minute)
		c.equal("what is named", spans.Of(c.setbacks()[0].Job), spans.Window(bad.Span.Min, int64(time.Minute)))
		c.equal("setbacks", len(c.setbacks()), 1)
	})
}

func TestARollupThatIsTooLargeIsSplitAndNeverFails(t *testing.T) {
	need.Long(t)
	for name, test := range map[string]struct {
		windows, turbines int
		striped           bool
		// largest is the most rows that one output may have.
		largest uint64
	}{
		"by windows":              {windows: 50, turbines: 10, largest: 40},
		"by stripes":              {windows: 1, turbines: 300, striped: true, largest: 40},
		"by windows and stripes":  {windows: 6, turbines: 300, striped: true, largest: 40},
		"by the executor, if not": {windows: 6, turbines: 300, largest: 300},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				var rows []row
				for w := range test.windows {
					rows = append(rows, fleet(-time.Duration(1+w)*time.Minute, test.turbines)...)
				}
				c.write("raw", rows...)
				c.rollUp("raw", "sums", time.Minute)
				if test.striped {
					c.stripe("raw")
				}
				leader := c.elect(using(streamingToy{maxRows: 40}))
				c.awaitSum(len(rows))
				c.write("raw", point(-time.Minute, "t7", 100))
				c.awaitSum(len(rows) + 99)
				time.Sleep(time.Minute)
				c.equal("rows", len(c.rows("sums")), len(rows))
				c.equal("lateness", c.late("raw", jobs.Rollup), time.Duration(0))
				leader.set(func(n *node) { c.equal("reports of being behind", n.behind, []string{}) })
				for _, file := range c.files("sums") {
					if file.Rows > test.largest {
						t.Errorf("an output has %d rows", file.Rows)
					}
				}
			})
		})
	}
}

// backlogWidth returns how many jobs of one table's backlog run at once, at first and in the end.
func (c *cluster) backlogWidth(x streamingToy, answer func(model.Budget) error) (first, last int64) {
	const windows = 200
	c.rollUp("large", "sums", time.Minute)
	for m := range windows {
		c.add(heavy("large", -time.Duration(10+m)*time.Minute))
	}
	var running atomic.Int64
	x.during = func([]model.File, model.Budget) {
		running.Add(1)
		defer running.Add(-1)
		c.sleep(time.Second)
	}
	c.elect(using(answering{heavyToy{x}, answer}))
	time.Sleep(time.Second / 2)
	first = running.Load()
	time.Sleep(5 * time.Second)
	last = running.Load()
	c.until("the backlog", windows*2*time.Second, func() bool { return c.late("large", jobs.Rollup) == 0 })
	c.equal("setbacks", len(c.setbacks()), 0)
	return first, last
}

// answering is an executor that may refuse a rollup for its budget.
type answering struct {
	heavyToy
	answer func(model.Budget) error
}

func (x answering) StreamRollup(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	return cmp.Or(x.heavyToy.StreamRollup(ctx, objects, task, sink), x.answer(task.Budget))
}

func TestABacklogThatTakesMemoryAsItUsesItRunsManyJobsAtOnce(t *testing.T) {
	fits := func(model.Budget) error { return nil }
	outgrows := func(budget model.Budget) error {
		if budget.AsUsed {
			return model.ErrTooLarge
		}
		return nil
	}
	for name, test := range map[string]struct {
		grows      bool
		answer     func(model.Budget) error
		wideAtEach [2]bool
	}{
		"it fits":                  {true, fits, [2]bool{true, true}},
		"it finds too little":      {true, outgrows, [2]bool{true, false}},
		"the executor cannot grow": {false, fits, [2]bool{false, false}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				first, last := c.backlogWidth(streamingToy{grows: test.grows}, test.answer)
				t.Log(first, last)
				c.equal("over two jobs ran at first, and later", [2]bool{first > 2, last > 2}, test.wideAtEach)
			})
		})
	}
}

// smallWindows is a backlog in which each window has a file of just under 1 MiB, on a writer of 512 MiB.
func (c *cluster) smallWindows(windows int, x model.Executor) {
	c.rollUp("raw", "sums", time.Second)
	for i := range windows {
		file := heavy("raw", -time.Hour-time.Duration(i)*time.Second)
		file.Bytes = 1<<20 - 1
		c.add(file)
	}
	c.elect(using(x), func(n *node) { n.resources = budget.New(budget.Config{Heap: 512 << 20}) })
}

func TestABacklogOfSmallWindowsRunsAsWideAsAnExecutorThatCannotGrowAllows(t *testing.T) {
	const windows = 200
	for needed, within := range map[int64]time.Duration{1 << 20: 15 * time.Second, 4 << 20: 55 * time.Second, 16 << 20: 210 * time.Second} {
		t.Run(fmt.Sprint(needed>>20, " MiB"), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				slow := heavyToy{streamingToy{during: func([]model.File, model.Budget) { c.sleep(time.Second) }}}
				c.smallWindows(windows, answering{slow, func(budget model.Budget) error {
					if budget.Memory < needed {
						return model.ErrTooLarge
					}
					return nil
				}})
				c.until("the backlog", within, func() bool { return len(c.runs(jobs.Rollup)) == windows })
				c.equal("setbacks", len(c.setbacks()), 0)
			})
		})
	}
}

func TestALiveWindowWaitsForTheMemoryOfNoBacklog(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Second)
		c.add(heavy("raw", -time.Hour))
		c.elect(using(heavyToy{streamingToy{during: func(inputs []model.File, _ model.Budget) {
			if inputs[0].Span.Min < at(0) {
				c.sleep(20 * time.Second)
			}
		}}}), func(n *node) { n.resources = budget.New(budget.Config{Heap: 512 << 20}) })
		time.Sleep(time.Second)
		c.add(heavy("raw", time.Second))
		c.until("the live window", 2*time.Second, func() bool { return len(c.runs(jobs.Rollup)) == 1 })
	})
}

func TestTheMemoryOfJobsIsBoundedAndABacklogLeavesRoom(t *testing.T) {
	scenario(t, func(c *cluster) {
		var mu sync.Mutex
		var held, peak int64
		hold := func(bytes int64) {
			mu.Lock()
			defer mu.Unlock()
			held += bytes
			peak = max(peak, held)
		}
		for i := range 20 {
			table := fmt.Sprint("large-", i)
			c.rollUp(table, table+"-sums", time.Minute)
			for m := range 100 {
				c.add(heavy(table, -time.Duration(1+m)*time.Minute))
			}
		}
		leader := c.elect(using(heavyToy{streamingToy{during: func(inputs []model.File, budget model.Budget) {
			hold(budget.Memory)
			defer hold(-budget.Memory)
			if inputs[0].Table != "raw" {
				c.sleep(time.Second)
			}
		}}}))
		time.Sleep(10 * time.Second)
		c.dueWindow()
		if took := c.await("sums", 1, 2); took > 6*time.Second {
			t.Errorf("a small table waited %s behind a backlog of 500 s", took)
		}
		landed := map[string]int{}
		for _, run := range c.runs(jobs.Rollup) {
			landed[run.Table]++
		}
		for i := range 20 {
			if n := landed[fmt.Sprint("large-", i)]; n < 2 || n > 4 {
				t.Errorf("the tables had unequal turns: %v", landed)
				break
			}
		}
		hold(0)
		c.equal("the most memory, in MiB", peak>>20, int64(leader.runner.deps.pool())>>20)
	})
}

// heavy is a file of a gigabyte, which has no object. heavyToy finds no row in it.
func heavy(table string, d time.Duration) model.File {
	file := foreign(table, d, d)
	file.Bytes, file.Meta = 1<<30, []byte("heavy")
	return file
}

type heavyToy struct{ streamingToy }

func (heavyToy) Owns(model.File) bool { return true }

func (x heavyToy) StreamRollup(ctx context.Context, objects model.Objects, task model.RollupTask, sink model.Sink) error {
	if x.toy.Owns(task.Inputs[0]) {
		return x.streamingToy.StreamRollup(ctx, objects, task, sink)
	}
	x.during(task.Inputs, task.Budget)
	return nil
}

// gushingToy puts out five files of 5 MiB, and then does something.
type gushingToy struct {
	heavyToy
	then func() error
}

func (x gushingToy) StreamRollup(_ context.Context, _ model.Objects, task model.RollupTask, sink model.Sink) error {
	for range 5 {
		writer, err := sink.Create()
		if err != nil {
			return err
		}
		if _, err := writer.Write(bytes.Repeat([]byte{' '}, 5<<20)); err != nil {
			return err
		}
		_ = writer.Finish(encode([]row{{Time: task.Span.Min}})) // a careless executor
	}
	return x.then()
}

func TestLargeOutputsAreUploadedWhileTheJobRuns(t *testing.T) {
	start := func(c *cluster, then func() error, options ...option) *node {
		c.rollUp("raw", "sums", time.Minute)
		c.add(heavy("raw", -time.Minute))
		return c.elect(append(options, using(gushingToy{then: then}))...)
	}
	t.Run("but not before the gate", func(t *testing.T) {
		scenario(t, func(c *cluster) {
			var leader atomic.Pointer[node]
			leader.Store(start(c, func() error {
				c.equal("uploads before the call returns", len(leader.Load().answers("create data")), 4)
				return nil
			}, on("create _keelson/head", failWith(errDenied))))
			time.Sleep(10 * time.Second)
			c.equal("uploads before the gate", leader.Load().answers("create data"), []string{})
			leader.Load().set(healthy)
			c.until("the rollup", time.Minute, func() bool { return len(c.files("sums")) == 5 })
		})
	})
	t.Run("and a lost one voids it", func(t *testing.T) {
		scenario(t, func(c *cluster) {
			var attempts atomic.Int64
			start(c, func() error { return nil }, on("create data", func(_ context.Context, call func() error) error {
				if attempts.Add(1) <= 8 {
					return errLost
				}
				return call()
			}))
			c.until("the job", time.Second, func() bool { return attempts.Load() > 0 })
			keys := c.view().Jobs().Open()[slices.IndexFunc(c.view().Jobs().Open(), isRollup)].Outputs
			c.until("its failure", time.Minute, func() bool { return len(c.setbacks()) > 0 })
			c.equal("files", c.files("sums"), []string{})
			c.equal("the size of the lost output's seal", c.size(keys[0]), 0)
			c.until("the retry", time.Minute, func() bool { return len(c.files("sums")) == 5 })
		})
	})
}

func isRollup(job *logpb.Job) bool { return job.Kind == jobs.Rollup }

func TestManySmallWindowsShareFewEntries(t *testing.T) {
	const tables = 1000
	scenario(t, func(c *cluster) {
		for i := range tables {
			table := fmt.Sprint("raw-", i)
			c.rollUp(table, table+"-sums", time.Minute)
			c.write(table, point(-time.Minute, "a", 1))
		}
		leader := c.elect(latency(40*time.Millisecond), on("propose", func(_ context.Context, call func() error) error {
			time.Sleep(5 * time.Millisecond)
			return call()
		}))
		time.Sleep(500 * time.Millisecond)
		c.equal("runs", len(c.runs(jobs.Rollup)), tables)
		if entries := len(leader.answers("propose")); entries > tables/20 {
			t.Errorf("%d windows took %d entries", tables, entries)
		}
	})
}

func TestALostReadIsSentAgain(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		leader := c.elect(on("range data", once(hang)))
		if took := c.await("sums", 3); took > time.Second {
			t.Errorf("the rollup took %s", took)
		}
		leader.set(func(n *node) { c.equal("reports of being behind", n.behind, []string{}) })
	})
}

func TestAHundredThousandTablesAreMaintained(t *testing.T) {
	need.Long(t)
	const tables = 100_000
	scenario(t, func(c *cluster) {
		for i := range tables {
			table := fmt.Sprint("turbine-", i)
			c.rollUp(table, table+"-1m", time.Minute)
			c.rollUp(table+"-1m", table+"-1h", time.Hour)
			c.write(table, point(-2*time.Hour, "a", i+1))
			c.retain(table, time.Hour)
		}
		leader := c.elect(latency(40*time.Millisecond), on("propose", slowly(5*time.Millisecond)))
		start := time.Now()
		for ; c.view().Jobs().ForgottenRuns() < 2*tables; time.Sleep(time.Second) { // 100,000 are remembered
			if time.Since(start) > 5*time.Minute {
				t.Fatal("the work is not done")
			}
		}
		t.Logf("%d jobs took %s and %d entries", 3*tables, time.Since(start), len(leader.answers("propose")))
		for i := range tables {
			table := fmt.Sprint("turbine-", i)
			c.equal(table, [][]int{c.values(table), c.values(table + "-1h")}, [][]int{{}, {i + 1}})
		}
		c.write("turbine-7", point(-10*time.Minute, "a", 1))
		if took := c.await("turbine-7-1m", 8, 1); took > 250*time.Millisecond {
			t.Errorf("a late point took %s", took)
		}
	})
}
