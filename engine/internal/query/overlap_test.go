package query

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestARepeatedBackfillIsCountedWithMoreMemoryAndNotInManyPasses(t *testing.T) {
	t.Parallel()
	const series, times = 20, 2000
	n := newFakeNode()
	for range 2 {
		n.WriteTimes(t, series, times, func(int) bool { return true })
	}
	task := enginetest.Hourly("m", "r", 128<<10)
	task.Inputs, task.Budget.Splittable, task.Budget.Provisional = n.FilesOf("m", model.AllTime()), true, true
	if _, err := n.Executor.Rollup(t.Context(), n, task); !errors.Is(err, model.ErrTooLarge) {
		t.Errorf("the rollup got %v", err)
	}

	n.Queries.small = 128 << 10
	l := listed{memory: n.Queries.small, files: []*model.File{&n.Files[0], &n.Files[1]}}
	l.selection.Span, l.reader = model.AllTime(), reading.NewReader(n.Budget, model.QueryWork, n, queryAheadBytes)
	if _, err := aggregateOf(t.Context(), l, shape{span: model.AllTime(), grain: 1}); !errors.Is(err, model.ErrTooLarge) {
		t.Errorf("the small query got %v", err)
	}
	if count := n.Total(t, "m", "f").Count; count != series*times {
		t.Errorf("the query counts %d points", count)
	}
}

func TestInterleavedFilesThatShareNoPointAreReadOnce(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const series, times = 14_000, 72
	n := newFakeNode()
	for file := range 2 {
		n.WriteTimes(t, series, times, func(at int) bool { return at/3%2 == file })
	}
	var runs atomic.Int64
	selector := Selector{Table: "m", Span: model.AllTime(), Fields: []string{"f"}, Match: func(context.Context, points.Series) bool { return runs.Add(1) > 0 }}
	groups := aggregated(t, n.Queries, selector, Aggregation{Needs: Totals})
	if count := groups[0].Fields.Of("f")[0].Count; count != series*times || runs.Load() > 3*series {
		t.Errorf("it counts %d points, and met each series %d times in 2 files", count, runs.Load()/series)
	}
}
