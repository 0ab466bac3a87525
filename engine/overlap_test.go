package engine

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

// writeTimes writes one file, with a point of each series at each time that is wanted.
func writeTimes(t *testing.T, n *fakeNode, series, times int, wanted func(at int) bool) {
	var text []byte
	for at := range times {
		for s := 0; s < series && wanted(at); s++ {
			text = fmt.Appendf(text, "m,s=%d f=1 %d\n", s, at)
		}
	}
	n.mustWrite(t, string(text))
}

func TestALateBatchCostsFewReads(t *testing.T) {
	t.Parallel()
	const series, times = 200, 200
	n := newFakeNode()
	writeTimes(t, n, series, times, func(at int) bool { return at != times/2 })
	writeTimes(t, n, series, times, func(at int) bool { return at == times/2 })
	task := hourly("m", "r", 256<<10)
	task.Inputs = n.filesOf("m", model.AllTime())
	var reads atomic.Int64
	if _, err := n.executor.Rollup(t.Context(), counting(n, &reads), task); err != nil || reads.Load() > 4 {
		t.Errorf("%d reads: %v", reads.Load(), err)
	}
}

func TestARepeatedBackfillIsCountedWithMoreMemoryAndNotInManyPasses(t *testing.T) {
	t.Parallel()
	const series, times = 20, 2000
	n := newFakeNode()
	for range 2 {
		writeTimes(t, n, series, times, func(int) bool { return true })
	}
	task := hourly("m", "r", 128<<10)
	task.Inputs, task.Budget.Splittable = n.filesOf("m", model.AllTime()), true
	if _, err := n.executor.Rollup(t.Context(), n, task); !errors.Is(err, model.ErrTooLarge) {
		t.Errorf("the rollup got %v", err)
	}

	n.queries.small = 128 << 10
	l := listed{grain: 1, memory: n.queries.small, files: []*model.File{&n.files[0], &n.files[1]}}
	l.selection.Span, l.reader = model.AllTime(), n.executor.readerFor(n, task)
	if _, err := aggregateOf(t.Context(), l, shape{span: model.AllTime(), grain: 1}); !errors.Is(err, model.ErrTooLarge) {
		t.Errorf("the small query got %v", err)
	}
	if count := n.total(t, "m", "f").Count; count != series*times {
		t.Errorf("the query counts %d points", count)
	}
}
