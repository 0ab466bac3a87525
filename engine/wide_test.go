package engine

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// names returns 900 tags or fields that no other write has.
func names(write int, value string) string {
	pairs := make([]string, 900)
	for i := range pairs {
		pairs[i] = fmt.Sprintf("n%d_%d=%s", write, i, value)
	}
	return strings.Join(pairs, ",")
}

func TestAWindowOfAnyWidthIsRolledUpAndMerged(t *testing.T) {
	need.Long(t)
	for name, line := range map[string]func(write int) string{
		"fields":  func(write int) string { return "wind " + names(write, "2") + " 5" },
		"strings": func(write int) string { return "wind " + names(write, `"s"`) + " 5" },
		"tags":    func(write int) string { return "wind," + names(write, "x") + " n0_0=2 5" },
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNode()
			var turbines strings.Builder
			for i := range 1000 { // Times the fields, they are more than a rollup can hold.
				fmt.Fprintf(&turbines, "wind,turbine=t%d power=1 7\n", i)
			}
			n.mustWrite(t, turbines.String())
			for write := range 20 {
				n.mustWrite(t, line(write))
			}
			want := n.total(t, "wind", "n0_0")
			task := model.RollupTask{Table: "wind", Into: "hourly", Window: time.Hour, Span: model.AllTime(), Inputs: n.filesOf("wind", model.AllTime())}
			check := func(table string, power float64) {
				t.Helper()
				one, err := n.query(&api.QueryRequest{Table: table, Field: "power", Tags: map[string]string{"turbine": "t7"}})
				if got := n.total(t, table, "n0_0"); got.Count != want.Count || got.Sum != want.Sum || got.Count == 0 ||
					n.total(t, table, "power").Count != 1000 || err != nil || len(one) != 1 || one[0].Sum != power {
					t.Errorf("%s has %v, want %v; one turbine has %v, %v", table, got, want, one, err)
				}
			}

			n.level = 1
			if _, err := n.executor.Rollup(context.Background(), n, task); err == nil {
				t.Error("at level 1, a file was made that the first release cannot read")
			}
			n.level = 2
			n.mustRollUp(t, task)
			check("hourly", 1)

			n.mustWrite(t, "wind,turbine=t7 power=3 7")
			n.mustRewrite(t, task.Inputs) // which must not hide the later write
			check("wind", 3)
			n.mustRewrite(t, n.filesOf("wind", model.AllTime()))
			check("wind", 3)
		})
	}
}
