package maintenance

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// tablesServed counts the tables on which work of a kind has landed after an index.
func (c *cluster) tablesServed(kind jobs.Kind, after uint64) int {
	served := map[string]bool{}
	for _, run := range c.runs(kind) {
		if run.Index > after {
			served[run.Table] = true
		}
	}
	return len(served)
}

// Each term has the time for one poolful of jobs, and every table has new work in each.
func TestShortTermsGiveEveryTableItsTurn(t *testing.T) {
	need.Long(t)
	const terms = 3
	for name, work := range map[string]struct {
		kind      jobs.Kind
		set, more func(c *cluster, table string, term time.Duration)
	}{
		"rollups": {
			jobs.Rollup,
			func(c *cluster, table string, _ time.Duration) { c.rollUp(table, table+"_sums", time.Minute) },
			func(c *cluster, table string, term time.Duration) { c.write(table, point(-(term+1)*time.Hour, "a", 1)) },
		},
		"deletes": {
			jobs.Delete,
			func(*cluster, string, time.Duration) {},
			func(c *cluster, table string, term time.Duration) {
				c.delete(table, c.write(table, point(term, "a", 1), point(term+time.Hour, "b", 1)).Span, "a")
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				var tables []string
				for i := range terms * jobs.MaxOpen {
					tables = append(tables, fmt.Sprintf("metric%03d", i))
					work.set(c, tables[i], 0)
				}
				for term := range time.Duration(terms) {
					for _, table := range tables {
						work.more(c, table, term)
					}
					began := c.view().Position().Index
					leader := c.elect(on("create", slowly(time.Second)))
					c.until("a poolful", time.Minute, func() bool { return c.tablesServed(work.kind, began) >= jobs.MaxOpen })
					leader.stop()
				}
				c.equal("tables that had a turn", c.tablesServed(work.kind, 0), len(tables))
			})
		})
	}
}

// pickingByTheSecond merges the files of one second at a time, and counts those that it is offered.
type pickingByTheSecond struct {
	model.Streamer
	offered *atomic.Int64
}

func (p pickingByTheSecond) Pick(_ time.Time, files []model.File) []model.File {
	p.offered.Store(max(p.offered.Load(), int64(len(files))))
	for i := 1; i < len(files); i++ {
		if second := files[i].Span.Min / int64(time.Second); second == files[i-1].Span.Min/int64(time.Second) {
			return slices.DeleteFunc(slices.Clone(files), func(f model.File) bool { return f.Span.Min/int64(time.Second) != second })
		}
	}
	return nil
}

func TestACrowdedHourIsMergedInParts(t *testing.T) {
	need.Long(t)
	const seconds, eachSecond = 30, 700
	scenario(t, func(c *cluster) {
		for i := range time.Duration(seconds * eachSecond) {
			c.write("raw", point(-time.Hour+i*time.Second/eachSecond, "a", 1))
		}
		var offered atomic.Int64
		compactor := c.compactor("compactor", using(pickingByTheSecond{model.StreamerOf(toy{}), &offered}))
		c.until("a file a second", time.Minute, func() bool { return len(c.files("raw")) == seconds })
		c.equal("the most files in an offer", offered.Load(), int64(model.MaxOffered))
		c.equal("the largest backlog", compactor.backlog.Load(), int64(seconds*eachSecond))
		c.equal("points", len(c.rows("raw")), seconds*eachSecond)
	})
}
