package executor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestAWindowOfAnyWidthIsRolledUpAndMerged(t *testing.T) {
	need.Long(t)
	for name, line := range map[string]func(write int) string{
		"fields":  func(write int) string { return "wind " + enginetest.Names(write, "2") + " 5" },
		"strings": func(write int) string { return "wind " + enginetest.Names(write, `"s"`) + " 5" },
		"tags":    func(write int) string { return "wind," + enginetest.Names(write, "x") + " n0_0=2 5" },
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNode()
			var turbines strings.Builder
			for i := range 1000 { // Times the fields, they are more than a rollup can hold.
				fmt.Fprintf(&turbines, "wind,turbine=t%d power=1 7\n", i)
			}
			n.MustWrite(t, turbines.String())
			for write := range 20 {
				n.MustWrite(t, line(write))
			}
			want := n.Total(t, "wind", "n0_0")
			task := model.RollupTask{Table: "wind", Into: "hourly", Window: time.Hour, Span: model.AllTime(), Inputs: n.FilesOf("wind", model.AllTime())}
			check := func(table string, power float64) {
				t.Helper()
				one, err := n.Query(&api.QueryRequest{Table: table, Field: "power", Tags: map[string]string{"turbine": "t7"}})
				if got := n.Total(t, table, "n0_0"); got.Count != want.Count || got.Sum != want.Sum || got.Count == 0 ||
					n.Total(t, table, "power").Count != 1000 || err != nil || len(one) != 1 || one[0].Sum != power {
					t.Errorf("%s has %v, want %v; one turbine has %v, %v", table, got, want, one, err)
				}
			}

			n.MustRollUp(t, task)
			check("hourly", 1)

			n.MustWrite(t, "wind,turbine=t7 power=3 7")
			n.MustRewrite(t, task.Inputs) // which must not hide the later write
			check("wind", 3)
			n.MustRewrite(t, n.FilesOf("wind", model.AllTime()))
			check("wind", 3)
		})
	}
}
