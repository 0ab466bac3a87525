package sim

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// In the usual seeds few batches are long enough for that.
func TestSeedsThatApplyEveryBatchAside(t *testing.T) {
	need.Long(t)
	InSeeds(t, 24, func(t *testing.T, seed uint64) {
		s := newScenario(seed, drawFeatures(seed), nil, false)
		if s.Batches.ApplyBytes == 0 {
			t.Skip("it has the product's batches")
		}
		s.Batches.AsideBytes = 1
		if err := explore(s).Err; err != nil {
			t.Error(err)
		}
	})
}
