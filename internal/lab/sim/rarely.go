package sim

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// rarelySeeds is how many seeds [Rarely] plays. They are so many that a change which only draws other runs hardly moves the count.
const rarelySeeds = 57

// Rarely fails if a script pays the cost of a known issue in more than most of its seeds.
// A script that allows each seed that cost could not tell by itself that the issue has grown.
func Rarely(t *testing.T, most int, pays func(t *testing.T, seed uint64) bool) {
	need.Long(t)
	t.Parallel()
	var paid atomic.Int64
	t.Run("seed", func(t *testing.T) {
		for seed := range uint64(rarelySeeds) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				if pays(t, seed) {
					paid.Add(1)
				}
			})
		}
	})
	t.Logf("the known issue shows in %d of %d seeds", paid.Load(), rarelySeeds)
	if paid.Load() > int64(most) {
		t.Errorf("it may show in only %d", most)
	}
}
