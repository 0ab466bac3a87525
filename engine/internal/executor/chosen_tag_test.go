package executor

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

func TestAFoldWithNoStripeTagChoosesOneAndKeepsItToItself(t *testing.T) {
	const turbines = 2000
	n := newFakeNode()
	n.Executor.stripedBytes = 32 << 10
	var lines strings.Builder
	for i := range turbines {
		fmt.Fprintf(&lines, "m,site=%d,turbine=%d f=1 5\n", i%3, i)
	}
	n.MustWrite(t, lines.String())
	task := model.RollupTask{Table: "m", Into: "sums", Window: 10, Span: model.Span{Max: 9}, Inputs: n.Files, Budget: model.Budget{Files: 4}}
	fold := n.Executor.BeginFold(task).(model.StripedFold)
	if err := errors.Join(fold.Add(t.Context(), n, n.Files...), fold.Limit(t.Context(), fold.Size()/2)); err != nil {
		t.Fatal(err)
	}
	if kept := fold.Stripes(); kept < model.StripeCount/4 || kept > model.StripeCount*3/4 {
		t.Errorf("it keeps %d stripes in half of its memory", kept)
	}
	var sink model.Outputs
	if err := fold.Finish(t.Context(), n, task, &sink); err != nil {
		t.Fatal(err)
	}
	for _, output := range sink.All() {
		if n.Land("sums", output, nil); !output.Stripes.All() {
			t.Errorf("an output names the stripes %x of a tag that its task lacks", output.Stripes)
		}
	}
	if count := n.Total(t, "sums", "f").Count; count != turbines {
		t.Errorf("it counts %d points", count)
	}
}
