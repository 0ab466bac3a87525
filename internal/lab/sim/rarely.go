package sim

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// rarelySeeds is how many seeds [Rarely] plays. They are so many that a change which only draws other runs hardly moves the count.
const rarelySeeds = 200

// Rarely fails if a script pays the cost of a known issue in clearly more than its usual share of seeds.
// A script that allows each seed that cost could not tell by itself that the issue has grown.
func Rarely(t *testing.T, usual float64, pays func(t *testing.T, seed uint64) bool) {
	need.Long(t)
	t.Parallel()
	var paid atomic.Int64
	sideBySide(t, 0, rarelySeeds, func(t *testing.T, seed uint64) {
		if pays(t, seed) {
			paid.Add(1)
		}
	})
	t.Logf("the known issue shows in %d of %d seeds", paid.Load(), rarelySeeds)
	if most := mostByChance(rarelySeeds, usual); paid.Load() > int64(most) {
		t.Errorf("it may show in only %d", most)
	}
}

// mostByChance returns the count of successes that some trials exceed once in 10,000 runs at most.
func mostByChance(trials int, share float64) (count int) {
	exactly := math.Pow(1-share, float64(trials))
	for atMost := exactly; atMost < 1-1e-4; count++ {
		exactly *= float64(trials-count) / float64(count+1) * share / (1 - share)
		atMost += exactly
	}
	return count
}

// sideBySide plays some seeds in parallel, and returns once all have ended.
func sideBySide(t *testing.T, first, count int, play func(t *testing.T, seed uint64)) {
	t.Run("seed", func(t *testing.T) {
		for seed := first; seed < first+count; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				play(t, uint64(seed))
			})
		}
	})
}
