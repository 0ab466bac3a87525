package executor

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// withHeap gives the node's executor a small budget.
func withHeap(n *fakeNode, bytes int64) {
	n.Budget = budget.New(budget.Config{Heap: bytes})
	n.Executor = New(n)
}

// loadFlags writes one reading of so many units, whose sums take far more than their file.
func loadFlags(t *testing.T, n *fakeNode, units int) {
	var lines strings.Builder
	for unit := range units {
		fmt.Fprintf(&lines, "m,unit=u%d kw=1", unit)
		for flag := range 50 {
			fmt.Fprintf(&lines, ",s%d=0i", flag)
		}
		lines.WriteString(" 1\n")
	}
	n.MustLoad(t, lines.String())
}

func TestAFoldGrowsNoFurtherThanTheBudgetWhateverItsLimit(t *testing.T) {
	need.Long(t)
	const heap, units = 24 << 20, 10_000
	n := newFakeNode()
	loadFlags(t, n, units)
	withHeap(n, heap)
	task := model.RollupTask{Table: "m", Into: "r", Window: time.Hour, Span: model.Span{Max: int64(time.Hour) - 1}, StripeTag: "unit"}
	task.Budget.Memory = 1 << 30
	added, updated := n.Executor.BeginFold(task), n.Executor.BeginFold(task).(model.StripedFold)
	if err := added.Add(t.Context(), n, n.Files...); err != nil || added.Size() > heap {
		t.Errorf("an addition left sums of %d MiB: %v", added.Size()>>20, err)
	}
	if err := updated.Update(t.Context(), n, n.Files); err != nil || updated.Size() > heap {
		t.Errorf("an update left sums of %d MiB: %v", updated.Size()>>20, err)
	}

	var sink model.Outputs
	task.Inputs, task.Budget.Memory = n.Files, heap/8
	if err := updated.Finish(t.Context(), n, task, &sink); err != nil {
		t.Fatal(err)
	}
	n.Land("r", sink.All()[0], nil)
	if row := n.Total(t, "r", "kw"); row.Count != units {
		t.Errorf("the window counts %d points", row.Count)
	}
	if held := n.Budget.Part(model.FoldMemory).Held() + n.Budget.Part(model.RollupMemory).Held(); held != 0 {
		t.Errorf("%d bytes are still held", held)
	}
}

func TestAColdFoldWaitsForMemoryBeforeItReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.LoadGateways(t)
		others := budget.Reservation{Part: n.Budget.Part(model.RollupMemory)}
		others.Force(others.Part.Limit())
		fold := n.Executor.BeginFold(wholeTask).(model.StripedFold)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := fold.Update(ctx, n, n.Files); err == nil || n.Requests > 0 {
			t.Errorf("with no memory it made %d requests: %v", n.Requests, err)
		}
		others.Release()
		if err := fold.Update(t.Context(), n, n.Files); err != nil || fold.Size() == 0 {
			t.Errorf("with memory it has sums of %d bytes: %v", fold.Size(), err)
		}
	})
}
