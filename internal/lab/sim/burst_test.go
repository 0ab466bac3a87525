package sim

import (
	"fmt"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// The search begins at a seed that shows it.
func TestThrottlingCausesNoBurstOfRequests(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const budget, firstSeed = 3*requestsPerWriter + requestsForLedger, 19000
	var burst error
	for seed := uint64(firstSeed); seed < firstSeed+300 && burst == nil; seed++ {
		s := Start(t, Config{Writers: 5, Seed: seed})
		leader, followers := s.Writers()
		onEach(followers[:2], (*Node).Crash)
		for range 6 {
			if all, _ := s.requestsWhileThrottled(leader, 0.3); all > burstAim*budget {
				burst = fmt.Errorf("there were %.1f requests a second for 30 s, where the budget is %d", all, budget)
			}
		}
	}
	known.Bug(t, burst)
}
