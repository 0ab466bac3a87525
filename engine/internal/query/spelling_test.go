package query

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

func TestATallyStopsWithinTheRowGroupWhoseSeriesFillIt(t *testing.T) {
	t.Parallel()
	const memory, tags, series = 2 << 20, 70, 4000
	n := newFakeNode()
	var lines strings.Builder
	for i := range series { // The last tags are too many for an index to number, so it spells them out.
		lines.WriteString("m")
		for tag := range tags {
			fmt.Fprintf(&lines, ",a%02d=x", tag)
		}
		fmt.Fprintf(&lines, ",b=%02000d,c=%d f=1 %d\n", i%20, i/20, i)
	}
	n.MustLoad(t, lines.String())
	counting := tally.New(tally.Config{Selection: reading.Selection{Span: model.AllTime()}, Memory: memory}, newAggregate(shape{span: model.AllTime()}, nil))
	err := counting.Add(t.Context(), reading.NewReader(n.Budget, model.QueryWork, n, 0), []*tally.Source{{File: n.FilesOf("m", model.AllTime())[0]}})
	if _, halved := errors.AsType[*tally.TooLarge](err); !halved || counting.Size() > 2*memory {
		t.Errorf("it holds %d bytes: %v", counting.Size(), err)
	}
	n.MustRollUp(t, enginetest.Hourly("m", "hourly", memory))
	if got := n.Total(t, "hourly", "f"); got.Count != series {
		t.Errorf("the rollup has %v", got)
	}
}
