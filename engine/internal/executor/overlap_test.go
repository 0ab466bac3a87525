package executor

import (
	"sync/atomic"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestALateBatchCostsFewReads(t *testing.T) {
	t.Parallel()
	const series, times = 200, 200
	n := newFakeNode()
	n.WriteTimes(t, series, times, func(at int) bool { return at != times/2 })
	n.WriteTimes(t, series, times, func(at int) bool { return at == times/2 })
	task := enginetest.Hourly("m", "r", 256<<10)
	task.Inputs = n.FilesOf("m", model.AllTime())
	var reads atomic.Int64
	if _, err := n.Executor.Rollup(t.Context(), enginetest.Counting(n, &reads), task); err != nil || reads.Load() > 4 {
		t.Errorf("%d reads: %v", reads.Load(), err)
	}
}
