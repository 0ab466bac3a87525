package lead

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

func TestLaggingFoldsMoveTheLeadOnlyToAnHeirThatKeepsUp(t *testing.T) {
	lagging := func(p *pulse) { p.PeakFoldLag = int64(timers.FoldsBehind) }
	for name, tc := range map[string]struct {
		successor Writer
		// The leader's folds lag for 5 s in each period.
		period time.Duration
		moves  bool
	}{
		"they keep lagging":   {follower(2, health{}, warm), 15 * time.Second, true},
		"they lag once":       {follower(2, health{}, warm), time.Hour, false},
		"the heir's lag too":  {follower(2, health{}, warm, lagging), 15 * time.Second, false},
		"the other is cold":   {follower(2, health{}), 15 * time.Second, false},
		"the heir is starved": {follower(2, health{CPU: 2}, warm), 15 * time.Second, false},
	} {
		var own Policy
		why, _ := verdict(func(since time.Duration) (results, Writer) {
			if own.now = since; since%tc.period < 5*time.Second {
				own.Folded(true, time.Minute)
			} else {
				own.Folded(true, 0)
			}
			return results{foldLag: own.PeakFoldLag()}, tc.successor
		}, false, false)
		if moved := why == "rollups"; moved != tc.moves {
			t.Errorf("if %s, the lead moves for %q", name, why)
		}
	}
}

func TestAFollowerTakesFewerPointsOnlyWhileItsLeadersFoldsAreBehind(t *testing.T) {
	var p Policy
	for _, lag := range []time.Duration{0, timers.FoldsBehind, timers.Buried} {
		leader := follower(1, health{}, func(p *pulse) { p.FoldLag, p.PeakFoldLag = int64(lag), int64(timers.FoldsBehind) })
		p.Folded(true, time.Minute)
		p.Decide(&Observation{Leader: 1, Self: follower(2, health{}), Peers: []Writer{leader}})
		if p.FoldsBehind() != (lag == timers.FoldsBehind) {
			t.Errorf("at a lag of %v, FoldsBehind is %v", lag, p.FoldsBehind())
		}
	}
}
