package maintenance

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

const sparsePoints, sparseStep, sparseStart = 500, 5 * time.Minute, -100 * time.Hour

// writeSparse adds one file that has a point in every fifth minute, and names its gaps.
func (c *cluster) writeSparse(turbine string, offset time.Duration) {
	var rows []row
	var gaps []model.Span
	for i := range sparsePoints {
		rows = append(rows, point(sparseStart+offset+time.Duration(i)*sparseStep, turbine, 1))
		if i > 0 {
			gaps = append(gaps, model.Span{Min: rows[i-1].Time + 1, Max: rows[i].Time - 1})
		}
	}
	file := c.upload("raw", rows...)
	file.Gaps = gaps
	c.add(file)
}

func TestASparseBackfillTakesFewJobsAndLandsNoOtherWindowAgain(t *testing.T) {
	oneOff := point(sparseStart+123*sparseStep+2*time.Minute, "c", 1)
	for name, first := range map[string]struct {
		write    func(*cluster)
		between  []int64
		mostJobs int
	}{
		"in the same windows":       {func(c *cluster) { c.writeSparse("a", 0) }, nil, 1},
		"around one other point":    {func(c *cluster) { c.writeSparse("a", 0); c.write("raw", oneOff) }, []int64{oneOff.Time}, 1},
		"between all of the others": {func(c *cluster) { c.writeSparse("a", 2*time.Minute) }, []int64{oneOff.Time, oneOff.Time + int64(300*sparseStep)}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.rollUp("raw", "sums", time.Minute)
				first.write(c)
				var executed atomic.Int64 // The history has a run for each stretch, and not for each job.
				leader := c.elect(using(streamingToy{during: func(inputs []model.File, _ model.Budget) {
					if inputs[0].Table == "raw" {
						executed.Add(1)
					}
				}}))
				rolledUp := func() bool { return total(c.values("sums")) == total(c.values("raw")) }
				c.until("the first points are rolled up", time.Minute, rolledUp)
				before, uploaded := len(c.runs(jobs.Rollup)), len(leader.answers("create data"))
				executed.Store(0)
				c.writeSparse("b", 0)
				c.until("the backfill is rolled up", time.Minute, rolledUp)
				runs := c.runs(jobs.Rollup)[before:]
				for _, run := range runs {
					c.equal("a window between its points has landed again", slices.ContainsFunc(first.between, spans.Of(run).Holds), false)
				}
				made, uploads := int(executed.Load()), len(leader.answers("create data"))-uploaded
				if made == 0 || max(made, uploads) > first.mostJobs || len(c.setbacks()) > 0 {
					c.t.Errorf("it took %d jobs and %d uploads, with the setbacks %v", made, uploads, c.setbacks())
				}
			})
		})
	}
}

// writeAlternate gives every other minute of some a file with one point.
func (c *cluster) writeAlternate(minutes, first int) {
	for m := first; m < minutes; m += 2 {
		c.write("raw", point(sparseStart+time.Duration(m)*time.Minute, "a", 1+m))
	}
}

func TestWhatHappensToWindowsWhileTheyAreCarriedOverIsKept(t *testing.T) {
	const minutes, all = 100, 100 * 101 / 2
	tenth := spans.Window(at(sparseStart+10*time.Minute), int64(time.Minute))
	for name, test := range map[string]struct {
		meanwhile func(*cluster)
		want      int
	}{
		"nothing":                {func(*cluster) {}, all},
		"a late point":           {func(c *cluster) { c.write("raw", row{Time: tenth.Min, Turbine: "b", Value: 1000}) }, all + 1000},
		"a delete":               {func(c *cluster) { c.delete("raw", tenth, "a") }, all - 11},
		"a delete of an instant": {func(c *cluster) { c.delete("raw", instant(tenth.Min), "") }, all - 11},
		"an expiry that is then ended": {func(c *cluster) {
			c.retain("sums", time.Hour)
			c.until("the first window expires", time.Minute, func() bool { return total(c.values("sums")) == 50*50-1 })
			c.retain("sums", 1000*time.Hour)
		}, all - 1},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.rollUp("raw", "sums", time.Minute)
				c.writeAlternate(minutes, 0)
				var once sync.Once
				carrying, resume := make(chan struct{}), make(chan struct{})
				executor := using(streamingToy{toy: toy{afterRead: func(ctx context.Context, inputs []model.File) error {
					if inputs[len(inputs)-1].Table == "sums" {
						once.Do(func() { close(carrying); <-resume })
					}
					return ctx.Err()
				}}})
				first := c.elect(executor)
				c.awaitSum(50 * 50)
				first.stop()
				c.writeAlternate(minutes, 1)
				c.elect(executor)
				<-carrying
				test.meanwhile(c)
				close(resume)
				time.Sleep(time.Minute)
				c.equal("the sum", total(c.values("sums")), test.want)
				c.equal("lateness", c.late("raw", jobs.Rollup), time.Duration(0))
			})
		})
	}
}

func TestThousandsOfSmallWindowsTakeFewJobsAtEachLevel(t *testing.T) {
	const minutes = 4000
	atEachLevel(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		c.writeAlternate(minutes, 0)
		leader := c.elect(using(streamingToy{}))
		c.until("the rollup", time.Minute, func() bool { return c.view().Jobs().Table("sums").Rollup.InputIndex(model.AllTime()) == 0 })
		c.awaitSum(minutes * minutes / 4)
		c.equal("reads", len(leader.answers("range data/raw")), minutes/2)
		c.equal("uploads", len(leader.answers("create data")), 8)
		c.writeAlternate(100, 1)
		c.awaitSum(minutes*minutes/4 + 50*51)
	})
}

func TestWindowsThatMissedTheirTurnGoBeforeABackfill(t *testing.T) {
	for _, outage := range []time.Duration{8 * time.Second, 5 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.rollUp("raw", "sums", time.Second)
				for m := range 600 {
					c.add(heavy("raw", -time.Duration(10+m)*time.Minute))
				}
				for s := range 3 {
					c.write("raw", point(time.Duration(2*s)*time.Second, "a", 7))
				}
				time.Sleep(outage)
				c.elect(using(heavyToy{streamingToy{during: func(inputs []model.File, _ model.Budget) {
					if !(toy{}).Owns(inputs[0]) {
						c.sleep(20 * time.Second)
					}
				}}}))
				c.until("all three have landed", time.Second, func() bool { return len(c.values("sums")) == 3 })
			})
		})
	}
}

func TestALiveWindowDoesNotWaitForItsTablesBacklog(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		for m := range 100 {
			c.add(heavy("raw", -time.Duration(10+m)*time.Minute))
		}
		c.elect(using(heavyToy{streamingToy{during: func(inputs []model.File, _ model.Budget) {
			if !(toy{}).Owns(inputs[0]) {
				c.sleep(20 * time.Second)
			}
		}}}))
		time.Sleep(time.Second)
		c.write("raw", point(-time.Minute, "a", 7))
		if took := c.await("sums", 7); took > 200*time.Millisecond {
			t.Errorf("it waited %s", took)
		}
	})
}
