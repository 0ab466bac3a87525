package maintenance

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// flaky delays every call, and now and then fails it, loses its reply, or pauses for seconds.
func flaky(seed uint64) option {
	var mu sync.Mutex
	dice := rand.New(rand.NewPCG(seed, 1))
	return on("", func(ctx context.Context, call func() error) error {
		mu.Lock()
		die, delay := dice.IntN(100), time.Duration(dice.IntN(50))*time.Millisecond
		mu.Unlock()
		switch die {
		case 0, 1:
			return loseReply(ctx, call)
		case 2:
			return bucket.ErrConflict
		case 3:
			return bucket.ErrThrottled
		case 4, 5:
			delay *= 200
		}
		time.Sleep(delay)
		return call()
	})
}

// Deposed leaders are never stopped, and their commands still reach the log.
func TestEveryAnswerIsRightUnderChurn(t *testing.T) {
	need.Long(t)
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			atEachLevel(t, func(c *cluster) { c.churn(seed, 3, using(toy{})) })
			t.Run("by stripes", func(t *testing.T) {
				scenario(t, func(c *cluster) {
					c.keepsTags = true
					c.stripe("raw")
					c.stripe("tens")
					c.churn(seed, 8, using(streamingToy{maxRows: 2}))
				})
			})
		})
	}
}

// totals returns the sum of each window of a rollup, which has one row for it unless it keeps tags.
func (c *cluster) totals(table string, window time.Duration) []int {
	if c.keepsTags {
		return valuesOf(sums(c.rows(table), window))
	}
	return c.values(table)
}

func (c *cluster) churn(seed uint64, turbines int, executor option) {
	dice, truth := rand.New(rand.NewPCG(seed, 0)), map[row]int{}
	past := func() time.Duration { return -time.Duration(1+dice.IntN(150)) * 2 * time.Second }
	turbine := func() string { return string(rune('a' + dice.IntN(turbines))) }
	want := func() (rows []row) {
		for _, p := range slices.SortedFunc(maps.Keys(truth), byPoint) {
			rows = append(rows, row{Time: p.Time, Value: truth[p]})
		}
		return rows
	}
	c.rollUp("raw", "tens", 10*time.Second)
	c.rollUp("tens", "minutes", time.Minute)
	nodes := []*node{c.elect(executor, flaky(seed)), c.compactor("first", executor, flaky(seed+1)), c.compactor("second", executor, flaky(seed+2))}

	for step := range 150 {
		switch die := dice.IntN(20); {
		case die == 0:
			nodes = append(nodes, c.elect(executor, flaky(dice.Uint64()), forwarding))
		case die < 4:
			from, which := past(), []string{"", turbine()}[dice.IntN(2)]
			span := model.Span{Min: at(from), Max: at(from + time.Duration(dice.IntN(40))*time.Second)}
			c.delete("raw", span, which)
			maps.DeleteFunc(truth, func(p row, _ int) bool { return span.Covers(instant(p.Time)) && (which == "" || which == p.Turbine) })
		default:
			rows := []row{point(past(), turbine(), step), point(past(), turbine(), step)}
			c.write("raw", rows...)
			for _, r := range rows {
				truth[row{Time: r.Time, Turbine: r.Turbine}] = r.Value
			}
		}
		c.equal("raw", c.values("raw"), valuesOf(want()))
		time.Sleep(time.Duration(dice.IntN(400)) * time.Millisecond)
	}

	for _, n := range nodes {
		n.set(healthy)
	}
	time.Sleep(5 * time.Minute)
	c.equal("raw", c.values("raw"), valuesOf(want()))
	c.equal("tens", c.totals("tens", 10*time.Second), valuesOf(sums(want(), 10*time.Second)))
	c.equal("minutes", c.totals("minutes", time.Minute), valuesOf(sums(want(), time.Minute)))
	for t := range c.view().Jobs().Tables() {
		c.equal("pending deletes of "+t.Name, len(t.Deletes), 0)
	}
	c.equal("halt", c.view().Jobs().Halt(), "")
}
