package executor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// detailRows returns, by series, one row of a field with a kind of detail.
func detailRows(t enginetest.Failer, n *fakeNode, selector query.Selector, kind points.Kind, tags ...string) map[points.Series]*query.Row {
	t.Helper()
	snapshot, err := n.Queries.Snapshot(context.Background(), model.Freshness{})
	if err != nil {
		t.Fatalf("%v", err)
	}
	defer snapshot.Close()
	groups, err := snapshot.Aggregate(context.Background(), selector, query.Aggregation{GroupBy: tags, Needs: query.Deviation, Detail: kind})
	if err != nil {
		t.Fatalf("%s: %v", selector.Table, err)
	}
	rows := map[points.Series]*query.Row{}
	for _, g := range groups {
		rows[g.Tags] = g.Fields[0].Rows[0]
	}
	return rows
}

// compareDetails holds each table's against the map. That does not tell strings apart, so only the time at zero is compared of the states.
func (w twin) compareDetails(t *rapid.T, field string, span model.Span) {
	for _, table := range []string{"raw", "fine", "coarse"} {
		selector := query.Selector{Table: table, Span: span, Fields: []string{field}}
		areas, states := detailRows(t, w.fakeNode, selector, points.Area, "a", "b"), detailRows(t, w.fakeNode, selector, points.States, "a", "b")
		for series, row := range detailRows(t, w.fakeNode, selector, points.Sketch, "a", "b") {
			want := w.expectDetails(field, series, span)
			got := [4]float64{row.Scatter.Squares}
			if row.Scatter.Count > 0 {
				whole, _ := areas[series].Detail.Stretch()
				got[1], got[2] = whole.Area*1e9, row.Detail.AtRank(uint64(row.Scatter.Count)/2)
			}
			whole, _ := states[series].Detail.Stretch()
			got[3] = float64(whole.TimeIn(points.Point{Kind: points.Float}) + whole.TimeIn(points.Point{Kind: points.Boolean}))
			for i, slack := range [...]float64{1e-6, 1e-6, math.Abs(want[2]) / 100, 0} {
				if !(math.Abs(got[i]-want[i]) <= slack) {
					t.Fatalf("%s of %q in %s has the squares, area, median and time at zero %v, and not %v", field, series, table, got, want)
				}
			}
		}
	}
}

func (w twin) expectDetails(field string, series points.Series, span model.Span) (want [4]float64) {
	line := slices.DeleteFunc(slices.Collect(maps.Keys(w.values)), func(p point) bool {
		return p.field != field || p.a != series.Tag("a") || p.b != series.Tag("b") || !span.Holds(p.time)
	})
	slices.SortFunc(line, func(a, b point) int { return cmp.Compare(a.time, b.time) })
	for i := 1; i < len(line); i++ {
		if w.values[line[i-1]] == 0 {
			want[3] += float64(line[i].time - line[i-1].time)
		}
	}
	line = slices.DeleteFunc(line, func(p point) bool { return math.IsNaN(w.values[p]) })
	for i, p := range line {
		for _, earlier := range line[:i] {
			want[0] += (w.values[p] - w.values[earlier]) * (w.values[p] - w.values[earlier]) / float64(len(line))
		}
		if i > 0 {
			want[1] += (w.values[p] + w.values[line[i-1]]) / 2 * float64(p.time-line[i-1].time)
		}
	}
	if slices.SortFunc(line, func(a, b point) int { return cmp.Compare(w.values[a], w.values[b]) }); len(line) > 0 {
		want[2] = w.values[line[len(line)/2]]
	}
	return want
}

func TestARollupOfThousandsOfFieldsKeepsTheDetailsOfOne(t *testing.T) {
	n := newFakeNode()
	n.AtLevel = host.SquaresLevel
	for i, state := range []string{"run", "stop", "run"} {
		n.MustWrite(t, fmt.Sprintf("m %s,state=%q %d", enginetest.Names(i, "1"), state, time.Duration(i)*40*time.Minute))
	}
	task := enginetest.Hourly("m", "hourly", 0)
	task.Details.States = []string{"state"}
	n.MustRollUp(t, task)
	n.MustRewrite(t, n.FilesOf("hourly", model.AllTime()))
	n.MustRollUp(t, model.RollupTask{Table: "hourly", Into: "daily", Window: 24 * time.Hour, Span: model.AllTime()})
	whole, _ := detailRows(t, n, query.Selector{Table: "daily", Span: model.AllTime(), Fields: []string{"state"}}, points.States)[""].Detail.Stretch()
	if got := time.Duration(whole.TimeIn(points.Point{Kind: points.Text, Text: "stop"})); got != 40*time.Minute {
		t.Errorf("it was stopped for %v", got)
	}
}

// BenchmarkDetails rolls up ten minutes of one reading a second, with each detail of one field, and then asks the rollup for that.
func BenchmarkDetails(b *testing.B) {
	const seconds = 600
	for _, turbines := range []int{100, 10_000} {
		n, random := newFakeNode(), rand.New(rand.NewPCG(1, 1))
		n.AtLevel, n.Grains["r"] = host.SquaresLevel, 10*time.Minute
		for first := 0; first < seconds; first += 10 {
			var lines strings.Builder
			for i := range 10 * turbines {
				second := first + i/turbines
				fmt.Fprintf(&lines, "m,turbine=t%d kw=%.1f,state=\"s%d\" %d\n", i%turbines, 1500+300*random.NormFloat64(), second/100, second*1e9)
			}
			n.MustLoad(b, lines.String())
		}
		inputs := n.FilesOf("m", model.AllTime())
		for _, option := range []struct {
			name, field string
			kind        points.Kind
			details     model.Details
		}{
			{"none", "kw", 0, model.Details{}},
			{"integral", "kw", points.Area, model.Details{Integral: []string{"kw"}}},
			{"states", "state", points.States, model.Details{States: []string{"state"}}},
			{"percentiles", "kw", points.Sketch, model.Details{Percentiles: []string{"kw"}}},
		} {
			task := model.RollupTask{Table: "m", Into: "r", Window: 10 * time.Minute, Span: points.Window(0, 10*time.Minute), Inputs: inputs, Details: option.details}
			task.Budget.Memory = 1 << 30
			var output model.Output
			b.Run(fmt.Sprintf("%d/%s/rollup", turbines, option.name), func(b *testing.B) {
				enginetest.TimePerPoint(b, float64(turbines*seconds), syscall.RUSAGE_SELF, func() (err error) {
					output, err = n.Executor.Rollup(b.Context(), n, task)
					return err
				})
				b.ReportMetric(float64(len(output.Body))/float64(turbines), "bytes/window")
			})
			n.Land("r", output, n.FilesOf("r", model.AllTime()))
			b.Run(fmt.Sprintf("%d/%s/query", turbines, option.name), func(b *testing.B) {
				uncached := query.Selector{Table: "r", Span: task.Span, Fields: []string{option.field}, Match: func(context.Context, points.Series) bool { return true }}
				for b.Loop() {
					detailRows(b, n, uncached, option.kind, "turbine")
				}
			})
		}
	}
}

func TestAWindowFromBeforeDeviationsLeavesNoneInTheWindowAboveIt(t *testing.T) {
	n := newFakeNode()
	for hour, level := range []int{host.SquaresLevel - 1, host.SquaresLevel} {
		start := time.Duration(hour) * time.Hour
		task := enginetest.Hourly("m", "hourly", 0)
		n.AtLevel, task.Span = level, points.Window(int64(start), time.Hour)
		n.MustWrite(t, fmt.Sprintf("m f=1 %d\nm f=3 %d", start, start+1))
		earlier := n.FilesOf("hourly", model.AllTime()) // MustRollUp replaces all.
		n.MustRollUp(t, task)
		n.Files = append(n.Files, earlier...)
	}
	n.MustRollUp(t, model.RollupTask{Table: "hourly", Into: "daily", Window: 24 * time.Hour, Span: model.AllTime()})
	selector := query.Selector{Table: "hourly", Span: points.Window(int64(time.Hour), time.Hour), Fields: []string{"f"}}
	if got := detailRows(t, n, selector, 0)[""].Scatter.Deviation(); got != math.Sqrt2 {
		t.Errorf("the new window has the deviation %v", got)
	}
	snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	for _, selector.Table = range []string{"hourly", "daily"} {
		selector.Span = model.AllTime()
		if _, err := snapshot.Aggregate(t.Context(), selector, query.Aggregation{Needs: query.Deviation}); !strings.Contains(fmt.Sprint(err), "before an upgrade") {
			t.Errorf("%s was not refused: %v", selector.Table, err)
		}
	}
}
