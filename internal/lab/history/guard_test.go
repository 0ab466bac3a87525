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
		"of a series":  {repeat(30, func(i int) string { return fmt.Sprintf("write raw c@%dms", -100-i) }) + "hold\ndelete raw -1h 0s turbine=c", true},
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

// The raw rows have gone, and the rollup's files hide all but two of its windows.
func TestTheGuardCountsNoHiddenRowOfARollup(t *testing.T) {
	history := "rollup raw t1 1s 0s\nwrite raw"
	for i := range 40 {
		history += fmt.Sprintf(" a@%ds", -10-i)
	}
	afterPlaying(t, history+"\nsettle\nretain raw 2s\nsettle\nhold\ndelete raw -1h -11s", func(p *player) {
		var answer struct{ Impact struct{ Large bool } }
		request := p.over(raw, words{raw, "-1h", "0s"}.span())
		request["dryRun"] = true
		if err := p.node.call("MaintenanceService/Delete", request, &answer); err != nil || !answer.Impact.Large {
			t.Errorf("a delete of all that is left is small, with %v", err)
		}
	})
}
