package query

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

// correctedFile returns a file of ones, a second apart, under a file that makes one point of some series -1. A kept original is
// never merged with its corrections either.
func correctedFile(t testing.TB, series, seconds, corrected int) *fakeNode {
	n := newFakeNode()
	n.AtLevel, n.Unversioned = 5, false
	var text []byte
	for i := range series * seconds {
		if text = fmt.Appendf(text, "minutes,turbine=t%d power=1 %d\n", i%series, int64(i/series)*second); (i+1)%(100*series) == 0 {
			n.MustLoad(t, string(text))
			text = nil
		}
	}
	n.MustMerge(t, model.Merge{Inputs: n.FilesOf("minutes", model.AllTime())}, "")
	for i := range corrected {
		text = fmt.Appendf(text, "minutes,turbine=t%d power=-1 %d\n", i, int64(i*7919%seconds)*second)
	}
	if corrected > 0 {
		n.MustLoad(t, string(text))
	}
	return n
}

func TestACorrectionOfEachLongSeriesCountsOnce(t *testing.T) {
	t.Parallel()
	const series, seconds = 20, 1000
	if row := correctedFile(t, series, seconds, series).Total(t, "minutes", "power"); row.Count != series*seconds || row.Sum != series*(seconds-2) {
		t.Errorf("the total is %v", row)
	}
}

// BenchmarkCorrections times a million points, with no result in the cache.
func BenchmarkCorrections(b *testing.B) {
	for _, corrected := range []int{0, 10, 1000} {
		n := correctedFile(b, 1000, 1000, corrected)
		n.Budget = budget.New(budget.Config{Role: model.Reader})
		timePanel(b, strconv.Itoa(corrected), n, Aggregation{Step: Step{Every: time.Minute}, Needs: Sums}, func(s *Selector, i int) { s.MatchKey = strconv.Itoa(i) })
	}
}

func TestAQueryOfARepeatedBackfillSoonAsksForMoreMemory(t *testing.T) {
	t.Parallel()
	const files, series, times = 10, 4, 5000
	n := newFakeNode()
	for file := range 2 * files {
		var text []byte
		for i := range series * times {
			text = fmt.Appendf(text, "wind,turbine=t%d-%d kw=1 %d\n", file%files, i/times, i%times)
		}
		n.MustLoad(t, string(text))
	}
	var sources []*tally.Source
	for _, file := range n.Files {
		sources = append(sources, &tally.Source{File: file})
	}
	config := tally.Config{Selection: reading.Selection{Span: model.AllTime()}, Memory: 128 << 10, Provisional: true}
	counting := tally.New(config, newAggregate(shape{span: model.AllTime()}, nil))
	if err := counting.Add(t.Context(), reading.NewReader(n.Budget, model.QueryWork, n, 0), sources); !errors.Is(err, model.ErrTooLarge) {
		t.Errorf("it counted every file, and left %d slots to repair: %v", len(counting.Spoiled()), err)
	}
}
