package maintenance

import (
	"slices"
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

// The newest window always has a job of its own.
func TestASparseBackfillTakesFewJobsAndLandsNoOtherWindowAgain(t *testing.T) {
	oneOff := point(sparseStart+123*sparseStep+2*time.Minute, "c", 1)
	for name, first := range map[string]struct {
		write    func(*cluster)
		between  []int64
		mostJobs int
	}{
		"in the same windows":       {func(c *cluster) { c.writeSparse("a", 0) }, nil, 2},
		"around one other point":    {func(c *cluster) { c.writeSparse("a", 0); c.write("raw", oneOff) }, []int64{oneOff.Time}, 80},
		"between all of the others": {func(c *cluster) { c.writeSparse("a", 2*time.Minute) }, []int64{oneOff.Time, oneOff.Time + int64(300*sparseStep)}, sparsePoints},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.rollUp("raw", "sums", time.Minute)
				first.write(c)
				c.elect(using(streamingToy{}))
				rolledUp := func() bool { return total(c.values("sums")) == total(c.values("raw")) }
				c.until("the first points are rolled up", time.Minute, rolledUp)
				before := len(c.runs(jobs.Rollup))
				c.writeSparse("b", 0)
				c.until("the backfill is rolled up", time.Minute, rolledUp)
				runs := c.runs(jobs.Rollup)[before:]
				for _, run := range runs {
					c.equal("a window between its points has landed again", slices.ContainsFunc(first.between, spans.Of(run).Holds), false)
				}
				if len(runs) > first.mostJobs || len(c.setbacks()) > 0 {
					c.t.Errorf("it took %d jobs, with the setbacks %v", len(runs), c.setbacks())
				}
			})
		})
	}
}
