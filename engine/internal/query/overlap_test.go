package query

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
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
