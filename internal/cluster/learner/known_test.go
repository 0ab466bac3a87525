package learner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

// The rest are a bare majority, so the change may wait for two writes of the ledger. That is late in about one seed of thirty.
func TestAChangeThroughAReaderOutlivesItsFeedOnAnUnevenBucket(t *testing.T) {
	need.Long(t)
	t.Parallel()
	var late error
	for seed := uint64(0); seed < 20 || seed < 500 && late == nil; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := sim.Start(t, sim.Config{Writers: 3, Readers: 1, Seed: seed})
			s.Run(5 * time.Second)
			reader := s.Nodes[3]
			change := s.Commit(reader)
			s.Run(2 * ms)
			reader.Source().Crash()
			change.Succeeds(40 * ms) // The wait for the crash, two calls of up to 15 ms, the sync and the hops.
			if change.Took > 30*ms {
				late = fmt.Errorf("the change took %v", change.Took)
			}
		})
	}
	known.Bug(t, late, "the change took")
}
