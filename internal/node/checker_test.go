package node

import (
	"fmt"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/roster"
)

func TestChecksOfMergesAreSharedAmongTheHealthyFollowers(t *testing.T) {
	peers := []roster.Member{{ID: 1, Name: "leader"}, {ID: 2, Name: "w2"}, {ID: 3, Name: "behind"}, {ID: 4, Name: "w4"}, {ID: 5, Name: "sick"}}
	status := roster.Status{Leader: "leader", Near: map[uint64]roster.Report{
		1: {Live: true}, 2: {Live: true}, 3: {}, 4: {Live: true}, 5: {Live: true, Health: roster.Health{Bucket: 1}},
	}}
	checks := map[string]int{}
	for i := range 3000 {
		checker, byPeer := checkerOf(fmt.Append(nil, "landing ", i), peers, status)
		if !byPeer {
			checker.Name = "self"
		}
		checks[checker.Name]++
	}
	if len(checks) != 3 || min(checks["self"], checks["w2"], checks["w4"]) < 850 {
		t.Errorf("the checks fell as %v", checks)
	}
}
