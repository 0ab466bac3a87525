package query

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

func TestATallyStopsWithinTheRowGroupWhoseSeriesFillIt(t *testing.T) {
	t.Parallel()
	const memory = 2 << 20
	n := newFakeNode()
	n.WriteLongSeries(t, func(i int) int { return i })
	counting := tally.New(tally.Config{Selection: reading.Selection{Span: model.AllTime()}, Memory: memory}, newAggregate(shape{span: model.AllTime()}, nil))
	err := counting.Add(t.Context(), reading.NewReader(n.Budget, model.QueryWork, n, 0), []*tally.Source{{File: n.FilesOf("m", model.AllTime())[0]}})
	if _, halved := errors.AsType[*tally.TooLarge](err); !halved || counting.Size() > 2*memory {
		t.Errorf("it holds %d bytes: %v", counting.Size(), err)
	}
	n.MustRollUp(t, enginetest.Hourly("m", "hourly", memory))
	if got := n.Total(t, "hourly", "f"); got.Count != enginetest.LongSeries {
		t.Errorf("the rollup has %v", got)
	}
}
