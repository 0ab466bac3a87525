package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// The store refuses three requests in ten, but in spells. Refusals that come by chance fall that badly too, though seldom.
func TestThrottlingCausesNoBurstOfRequests(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const budget, spell = 3*requestsPerWriter + requestsForLedger, 5 * time.Second
	var most float64
	for seed := range uint64(8) {
		s := Start(t, Config{Writers: 5, Seed: seed})
		leader, followers := s.Writers()
		onEach(followers[:2], (*Node).Crash)
		for i := range 5 {
			s.After(time.Duration(i+1)*spell, func() { onEach(s.Nodes, func(n *Node) { n.BucketThrottle = 0.6 - n.BucketThrottle }) })
		}
		all, _ := s.requestsWhileThrottled(leader, 0.6)
		most = max(most, all)
	}
	var burst error
	if most > budget {
		burst = fmt.Errorf("there were %.1f requests a second for 30 s, where the budget is %d", most, budget)
	}
	if most > burstCeiling*budget {
		t.Error(burst)
	}
	known.Bug(t, burst, "requests a second")
}
