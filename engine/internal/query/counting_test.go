package query

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// Five separate codes count a point once: the tally, the gathering of raw points, the scan under a filter, the addition of
// late points and the sort of a merge. Here they all get one history, and so little memory that their reads are split.

const (
	fleetSeconds = 240
	fleetWindow  = 80 * time.Second
)

// fleet is a table beside a map of its points. Its series are long, and a few have a tag that takes far more memory than all others.
type fleet struct {
	*fakeNode
	series []string
	values map[fleetPoint]float64
}

type fleetPoint struct{ series, second int64 }

// total is what an answer says of a group.
type total struct {
	count uint64
	sum   float64
}

func TestEveryWayOfCountingAgreesWithAMapOfPoints(t *testing.T) {
	need.Long(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := drawFleet(t)
		f.write(t, 1, 1)
		rollup := model.RollupTask{Table: "raw", Into: "windows", Window: fleetWindow, Span: model.Span{Max: fleetSeconds*second - 1}}
		rollup.Budget.Memory = rapid.SampledFrom([]int64{0, 100_000}).Draw(t, "the rollup's memory")
		f.MustRollUp(t, rollup)
		for range rapid.IntRange(0, 3).Draw(t, "late writes") {
			counted := f.FilesOf("raw", model.AllTime())
			f.write(t, rapid.SampledFrom([]int64{1, 1, 3}).Draw(t, "series apart"), rapid.SampledFrom([]int64{fleetSeconds, 50, 1}).Draw(t, "seconds apart"))
			f.addLate(t, rollup, counted)
		}
		f.compare(t, "the rollup", Selector{Table: "windows", Span: rollup.Span}, f.aggregated)
		f.compareQueries(t)
		f.MustMerge(t, model.Merge{Inputs: f.FilesOf("raw", model.AllTime()), Files: rapid.IntRange(1, 3).Draw(t, "merged files")}, "s")
		f.compareQueries(t)
	})
}

func drawFleet(t *rapid.T) *fleet {
	f := &fleet{fakeNode: newFakeNode(), values: map[fleetPoint]float64{}}
	f.AtLevel, f.Unversioned, f.Rules.Schema = int(level.Newest), false, &model.Schema{}
	for i := range rapid.IntRange(1, 16).Draw(t, "series") {
		padding := rapid.SampledFrom([]int{1, 1, 1, 30_000}).Draw(t, "padding")
		f.series = append(f.series, fmt.Sprintf("raw,p=%0*d,s=%[2]d", padding, i))
	}
	f.Queries.small = rapid.SampledFrom([]int64{2000, 100_000, smallQueryBytes}).Draw(t, "a small query's memory")
	f.Queries.large = max(f.Queries.small, rapid.SampledFrom([]int64{2000, 50_000, 100_000}).Draw(t, "a large query's memory"))
	f.Queries.PartPoints = rapid.SampledFrom([]int{50, 100_000}).Draw(t, "points in a part")
	return f
}

// write gives some series a point in some seconds. It may fill the gaps of an earlier write, send it again or correct it.
// Only a short series gets all of its seconds, since each line spells out its tags.
func (f *fleet) write(t *rapid.T, seriesApart, secondsApart int64) {
	var lines strings.Builder
	first, value := rapid.Int64Range(0, secondsApart-1).Draw(t, "first second"), rapid.Int64Range(1, 2).Draw(t, "value")
	for series := int64(0); series < int64(len(f.series)); series += seriesApart {
		apart := max(secondsApart, int64(len(f.series[series])/500))
		for at := first; at < fleetSeconds; at += apart {
			f.values[fleetPoint{series, at}] = float64(value * (at + 1))
			fmt.Fprintf(&lines, "%s f=%d %d\n", f.series[series], value*(at+1), at*second)
		}
	}
	f.MustWrite(t, lines.String())
}

// addLate adds the files behind those that a rollup counts, or else makes it again.
func (f *fleet) addLate(t *rapid.T, task model.RollupTask, counted []model.File) {
	task.Inputs = f.FilesOf(task.Table, task.Span)[len(counted):]
	var sink model.Outputs
	switch err := f.Executor.Add(t.Context(), f, model.AdditionTask{RollupTask: task, Counted: counted}, &sink); {
	case errors.Is(err, model.ErrNoAddition), errors.Is(err, model.ErrTooLarge):
		f.MustRollUp(t, task)
	case err != nil:
		t.Fatal(err)
	default:
		for _, output := range sink.All() {
			f.Land(task.Into, output, nil)
		}
	}
}

func (f *fleet) compareQueries(t *rapid.T) {
	from, to := rapid.Int64Range(0, 70).Draw(t, "from"), fleetSeconds-rapid.Int64Range(0, 70).Draw(t, "to")
	for _, span := range []model.Span{model.AllTime(), {Min: from * second, Max: to*second - 1}} {
		selector := Selector{Table: "raw", Span: span}
		f.compare(t, "the tally", selector, f.aggregated)
		f.compare(t, "the raw points", selector, f.gathered)
		selector.Filter = having("f", points.Float)
		f.compare(t, "the filter", selector, f.aggregated)
	}
}

// counter returns the totals of a selector by the tag s, or of all series under the empty name.
type counter func(t *rapid.T, snapshot *Snapshot, selector Selector, bySeries bool) (map[string]total, error)

func (*fleet) aggregated(t *rapid.T, snapshot *Snapshot, selector Selector, bySeries bool) (map[string]total, error) {
	how, totals := Aggregation{Needs: Sums}, map[string]total{}
	if bySeries {
		how.GroupBy = []string{"s"}
	}
	groups, err := snapshot.Aggregate(t.Context(), selector, how)
	for _, g := range groups {
		row := g.Fields.Of("f")[0]
		totals[g.Tags.Tag("s")] = total{row.Count, row.Total()}
	}
	return totals, err
}

func (*fleet) gathered(t *rapid.T, snapshot *Snapshot, selector Selector, bySeries bool) (map[string]total, error) {
	found, err := snapshot.Points(t.Context(), selector)
	totals := map[string]total{}
	for _, one := range found {
		for i := range one.Fields["f"].Len() {
			addTo(totals, one.Series.Tag("s"), bySeries, one.Fields["f"].At(i).Number())
		}
	}
	return totals, err
}

func addTo(totals map[string]total, series string, bySeries bool, value float64) {
	if !bySeries {
		series = ""
	}
	totals[series] = total{totals[series].count + 1, totals[series].sum + value}
}

func (f *fleet) compare(t *rapid.T, way string, selector Selector, count counter) {
	selector.Fields = []string{"f"}
	for _, bySeries := range slices.Repeat([]bool{false, true}, 2) { // The second time, the cache answers.
		want := map[string]total{}
		for p, value := range f.values {
			if selector.Span.Holds(p.second * second) {
				addTo(want, fmt.Sprint(p.series), bySeries, value)
			}
		}
		snapshot, err := f.Queries.Snapshot(t.Context(), model.Freshness{})
		if err != nil {
			t.Fatal(err)
		}
		got, err := count(t, snapshot, selector, bySeries)
		if snapshot.Close(); err != nil || !maps.Equal(got, want) {
			t.Fatalf("the answer differs for %s in %v: %v\n got %v\nwant %v", way, selector.Span, err, got, want)
		}
	}
}

func TestTheWaysOfCountingCatchPlantedBugs(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for name, plants := range map[string][][3]string{
		"shares by windows of their own": {{"aggregation.go", "WholeSeries: true, ", ""}},
		"a line for each share": {
			{"cut.go", "r.line.lineKey != a.runs[i-1].line.lineKey", "r.line != a.runs[i-1].line"},
			{"partial.go", "last >= 0 && ", "last < -1 && "},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := patch.New(t)
			for _, plant := range plants {
				p.Replace(plant[0], plant[1], plant[2])
			}
			output := p.Test(".", "-run=TestEveryWayOfCounting", "-rapid.seed=1", "-rapid.checks=5000", "-rapid.shrinktime=0", "-rapid.nofailfile")
			if !strings.Contains(output, "the answer differs") {
				t.Errorf("the bug was not caught: %.2000s", output)
			}
		})
	}
}
