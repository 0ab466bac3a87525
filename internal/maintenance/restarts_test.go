package maintenance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// killAtMerge runs a compactor until it has a claim of its own, whose reads never end.
func (c *cluster) killAtMerge(name string, member uint64) {
	c.t.Helper()
	started := c.view().Position().Index
	n := c.compactor(name, asMember(member), on("get data/", hang), on("range data/", hang))
	c.until("its claim", jobs.Lease, func() bool {
		return slices.ContainsFunc(c.view().Jobs().Open(), func(job *logpb.Job) bool { return job.Kind == jobs.Compaction && job.Index > started })
	})
	n.stop()
	<-n.done
}

func asMember(id uint64) option { return func(n *node) { n.member = id } }

func TestAMergeThatKeepsKillingItsCompactorIsParkedUntilItLands(t *testing.T) {
	for name, process := range map[string]func(start uint64) (name string, member uint64){
		"under one name":       func(start uint64) (string, uint64) { return "compactor", 70 + start },
		"under new names":      func(start uint64) (string, uint64) { return fmt.Sprint("compactor-", start), 70 + start },
		"a writer that merges": func(uint64) (string, uint64) { return "merger", 70 },
	} {
		t.Run(name, func(t *testing.T) {
			atEachLevel(t, func(c *cluster) {
				c.write("raw", point(0, "a", 1))
				c.write("raw", point(1, "a", 2))
				c.elect()
				for start := range uint64(6) {
					c.killAtMerge(process(start))
				}
				c.equal("it is parked", slices.ContainsFunc(c.setbacks(), jobs.Parked), true)

				name, member := process(6)
				c.compactor(name, asMember(member))
				c.awaitMerge()
				c.equal("setbacks once it has landed", len(c.setbacks()), 0)
				c.equal("values", c.values("raw"), []int{1, 2})
			})
		})
	}
}

func TestRestartsBetweenWhichMergesLandParkNothing(t *testing.T) {
	scenario(t, func(c *cluster) {
		leader := c.elect()
		c.write("raw", point(0, "a", 1))
		for roll := range uint64(10) {
			c.write("raw", point(time.Duration(roll+1), "a", 1))
			c.killAtMerge("compactor", 70+2*roll)
			next := c.compactor("compactor", asMember(71+2*roll))
			c.until("the merge", 5*time.Second, func() bool { return len(c.files("raw")) == 1 })
			c.equal("setbacks", len(c.setbacks()), 0)
			next.stop()
			<-next.done
		}
		c.equal("what the leader was behind with", leader.behind, []string{})
	})
}
