package maintenance

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// writeEach writes a point to each table every second, for a time.
func (c *cluster) writeEach(tables []string, d time.Duration) {
	for second := range d / time.Second {
		for _, table := range tables {
			c.write(table, point(second, "a", 1))
		}
		time.Sleep(time.Second)
	}
}

func (c *cluster) wasMerged(table string, span model.Span) bool {
	return slices.ContainsFunc(c.files(table), func(f model.File) bool { return f.Rows > 1 && f.Span.Overlaps(span) })
}

func TestTablesTakeTurnsAtACompactorThatCannotKeepUp(t *testing.T) {
	scenario(t, func(c *cluster) {
		var tables []string
		for i := range 60 {
			tables = append(tables, fmt.Sprintf("metric%02d", i))
		}
		c.compactor("compactor", on("create", slowly(2*time.Second)))
		c.writeEach(tables, time.Minute)
		c.equal("tables that had no merge", slices.DeleteFunc(tables, func(table string) bool { return c.wasMerged(table, model.AllTime()) }), []string{})
	})
}

func TestNeitherThePresentNorABackfillStarvesTheOther(t *testing.T) {
	const hours = 300
	scenario(t, func(c *cluster) {
		for hour := range time.Duration(hours) {
			c.write("backfilled", point(-(hour+2)*time.Hour, "a", 1))
			c.write("backfilled", point(-(hour+2)*time.Hour+1, "a", 1))
		}
		c.write("late", point(-500*time.Hour, "a", 1))
		c.write("late", point(-500*time.Hour+1, "a", 1))
		tables := []string{"backfilled"}
		for i := range 20 {
			tables = append(tables, fmt.Sprint("busy", i))
		}
		c.compactor("compactor", on("create", slowly(2*time.Second)))
		c.writeEach(tables, 40*time.Second)
		now := at(0)
		c.equal("the present of the backfilled table was merged", c.wasMerged("backfilled", model.Span{Min: now, Max: math.MaxInt64}), true)
		c.equal("so was some of its past", c.wasMerged("backfilled", model.Span{Min: math.MinInt64, Max: now - int64(time.Hour)}), true)
		c.equal("and another table's older past", c.wasMerged("late", model.AllTime()), true)
	})
}
