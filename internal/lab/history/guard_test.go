package history

import (
	"fmt"
	"testing"
	"time"
)

// Each table has two old points and some new ones, and nothing merges its files.
func TestTheGuardCountsNoRowThatIsOverwrittenOrHidden(t *testing.T) {
	repeat := func(times int, step func(i int) string) (steps string) {
		for i := range times {
			steps += step(i) + "\n"
		}
		return steps
	}
	distinct := repeat(15, func(i int) string { return fmt.Sprintf("write raw a@%dms a@%dms", -100-i, -900-i) })
	for name, c := range map[string]struct {
		history string
		large   bool
	}{
		"overwritten":  {repeat(15, func(int) string { return "write raw a@-1s b@-1s" }), true},
		"hidden":       {distinct + "write raw b@-2s\nhold\ndelete raw -899ms 0s\ndelete raw -1s -901ms", true},
		"side by side": {distinct, false},
	} {
		afterPlaying(t, "write raw a@-2h b@-2h\n"+c.history, func(p *player) {
			retention := fields{"table": raw, "keep": seconds(time.Hour)}
			for method, request := range map[string]fields{"SetRetention": retention, "Delete": p.over(raw, words{raw, "-3h", "-1h"}.span())} {
				var answer struct{ Impact struct{ Large bool } }
				request["dryRun"] = true
				if err := p.node.call("MaintenanceService/"+method, request, &answer); err != nil || answer.Impact.Large != c.large {
					t.Errorf("%s: %s is large: %v, with %v", name, method, answer.Impact.Large, err)
				}
			}
		})
	}
}
