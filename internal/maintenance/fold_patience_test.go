package maintenance

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/model"
)

// patientFold starts a leader that folds a window of two minutes from its start.
func (c *cluster) patientFold() (reads func() int) {
	c.rollUp("raw", "sums", 2*time.Minute)
	c.stripe("raw")
	leader := c.elect(using(stripedToy{open: new(atomic.Int64)}), atRealisticSpeed, func(n *node) { n.foldsAll = true })
	return func() int { return len(leader.answers("range data/raw")) }
}

// eachTenSeconds merges the files of each ten seconds, once those have passed.
type eachTenSeconds struct{ toy }

func (eachTenSeconds) Pick(now time.Time, candidates []model.File) (slot []model.File) {
	end := now.Truncate(10 * time.Second)
	for _, file := range candidates {
		if end.Add(-10*time.Second).UnixNano() <= file.Span.Min && file.Span.Min < end.UnixNano() {
			slot = append(slot, file)
		}
	}
	if len(slot) < 2 {
		return nil
	}
	return slot
}

func TestAFoldReadsMergedFilesUntilItsWindowIsNearlyDue(t *testing.T) {
	scenario(t, func(c *cluster) {
		reads := c.patientFold()
		c.compactor("compactor", using(eachTenSeconds{}))
		c.feed(105 * time.Second)
		c.equal("reads, which are of the merges", reads(), 10)
		c.feed(14 * time.Second)
		sleepUntil(2*time.Minute - time.Millisecond)
		c.equal("reads, with the last flushes", reads(), 11+9)
		if took := c.await("sums", 119); took > bucketTrip+2*logTrip {
			t.Errorf("it landed after %v", took)
		}
	})
}

func TestAFoldStopsWaitingForMergesThatDoNotCome(t *testing.T) {
	scenario(t, func(c *cluster) {
		reads := c.patientFold()
		c.feed(plan.MergePatience + 2*time.Second)
		c.equal("reads", reads(), 22)
		c.feed(time.Second)
		c.equal("reads, a second later", reads(), 23)
	})
}

func TestAFoldCatchesUpWithItsFlushesEvenly(t *testing.T) {
	scenario(t, func(c *cluster) {
		const mostInASecond = 5
		reads := c.patientFold()
		c.compactor("compactor", using(eachTenSeconds{}))
		most := 0
		for range 119 {
			before := reads()
			c.feed(time.Second)
			most = max(most, reads()-before)
		}
		if most > mostInASecond {
			c.t.Errorf("it read the flushes of %d seconds in one", most)
		}
	})
}
