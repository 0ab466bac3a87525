package executor

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestARollupTakesMemoryAsItUsesIt(t *testing.T) {
	t.Parallel()
	const room = 3 << 20
	for name, test := range map[string]struct {
		series int
		full   bool
		want   error
	}{
		"few series need little of their limit": {series: 100, full: true},
		"many series take more":                 {series: 40_000},
		"they stop if there is no more":         {series: 40_000, full: true, want: model.ErrTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNode()
			var lines strings.Builder
			for i := range test.series {
				fmt.Fprintf(&lines, "wind,turbine=t%d kw=1 5\n", i)
			}
			n.MustWrite(t, lines.String())
			if test.full {
				defer n.LeaveRoom(model.RollupMemory, room)()
			}
			before := n.Held(model.RollupMemory)
			task := enginetest.Hourly("wind", "hourly", 64<<20)
			task.Inputs = n.FilesOf("wind", model.AllTime())
			task.Budget.AsUsed, task.Budget.Provisional, task.Budget.Splittable = true, true, true
			output, err := n.Executor.Rollup(t.Context(), n, task)
			if !errors.Is(err, test.want) || err == nil && output.Rows != uint64(test.series) {
				t.Errorf("got %d rows and %v, want %d or %v", output.Rows, err, test.series, test.want)
			}
			if held, taken := n.Held(model.RollupMemory)-before, n.Executor.takenAsUsed.Load(); held != 0 || taken != 0 {
				t.Errorf("it still holds %d bytes, and counts %d", held, taken)
			}
		})
	}
}

func TestAnAdditionTakesMemoryAsItUsesIt(t *testing.T) {
	t.Parallel()
	for series, want := range map[int]error{100: nil, 100_000: model.ErrTooLarge} {
		n := newAddingNode()
		var lines strings.Builder
		for i := range series {
			fmt.Fprintf(&lines, "wind,turbine=t%d kw=1 5\n", i)
		}
		n.MustLoad(t, lines.String())
		giveBack := n.LeaveRoom(model.RollupMemory, 3<<20)
		before := n.Held(model.RollupMemory)
		task := model.AdditionTask{RollupTask: enginetest.Hourly("wind", "hourly", 64<<20)}
		task.Inputs = n.FilesOf("wind", model.AllTime())
		task.Budget.AsUsed, task.Budget.Provisional, task.Budget.Splittable = true, true, true
		var sink model.Outputs
		err := n.Executor.Add(t.Context(), n, task, &sink)
		if !errors.Is(err, want) || errors.Is(err, model.ErrNoAddition) || err == nil && sink.All()[0].Rows != uint64(series) {
			t.Errorf("%d late series give %v, want %v", series, err, want)
		}
		if held, taken := n.Held(model.RollupMemory)-before, n.Executor.takenAsUsed.Load(); held != 0 || taken != 0 {
			t.Errorf("it still holds %d bytes, and counts %d", held, taken)
		}
		giveBack()
	}
}
