package executor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

func newAddingNode() *fakeNode {
	n := newFakeNode()
	n.AtLevel, n.Unversioned, n.Rules.Schema = int(level.Newest), false, &model.Schema{}
	return n
}

// addLate writes some lines, and adds them to a rollup that counts all earlier ones.
func addLate(t rapid.TB, n *fakeNode, task model.RollupTask, lines string) error {
	counted := n.FilesOf(task.Table, task.Span)
	n.MustWrite(t, lines)
	task.Inputs = n.FilesOf(task.Table, task.Span)[len(counted):]
	var sink model.Outputs
	if err := n.Executor.Add(context.Background(), n, model.AdditionTask{RollupTask: task, Counted: counted}, &sink); err != nil {
		return err
	}
	for _, output := range sink.All() {
		files := n.Stored(task.Into, output)
		files[0].Shard, files[0].Striping = model.RollupShard, model.Striping{Tag: task.StripeTag, Stripes: output.Stripes}
		_ = n.Admit(model.Change{Add: files})
	}
	return nil
}

// cellsOf returns the values that a table stores for each series, time, field and kind.
func cellsOf(t rapid.TB, n *fakeNode, table string) map[string][]uint64 {
	cells := map[string][]uint64{}
	err := n.Executor.summingReader(n, leastAhead).Each(context.Background(), everyRowOf(n.FilesOf(table, model.AllTime())), func(g *reading.Group) error {
		err := g.AwaitTurn()
		for _, c := range g.Columns {
			for cell, bits := range c.Bits {
				if c.Kind == points.Squares { // Its last digits depend on the order.
					bits = uint64(math.Round(math.Float64frombits(bits) * math.Pi * 1000)) // No exact value then lies on a tie.
				}
				name := fmt.Sprintf("%q %d %s %d", g.AppendSeries(nil, c.Row(cell)), g.Times[c.Row(cell)], c.Field, c.Kind)
				cells[name] = append(cells[name], bits)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return cells
}

func TestAdditionsComeToTheRowsOfARollupThatIsMadeAgain(t *testing.T) {
	need.Long(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		n, values := newAddingNode(), map[string][]string{}
		n.Executor.pileBytes = rapid.SampledFrom([]int64{1500, mostPileBytes}).Draw(t, "memory")
		fine := model.RollupTask{Table: "m", Into: "fine", Window: 8, Span: model.Span{Max: 15}, StripeTag: rapid.SampledFrom([]string{"", "a"}).Draw(t, "stripe tag")}
		for range rapid.IntRange(1, 6).Draw(t, "writes") {
			lines, overwrites := drawLateLines(t, values)
			if err := addLate(t, n, fine, lines); overwrites != errors.Is(err, model.ErrNoAddition) || !overwrites && err != nil {
				t.Fatalf("that a point is overwritten is %v, and the addition gives %v", overwrites, err)
			}
			if overwrites {
				n.MustRollUp(t, fine)
			}
		}
		same := func(table string, task model.RollupTask) {
			task.Table, task.Into = "m", "again"
			n.MustRollUp(t, task)
			if got, want := cellsOf(t, n, table), cellsOf(t, n, "again"); !maps.EqualFunc(got, want, slices.Equal) {
				t.Fatalf("%s has\n%v, want\n%v", table, got, want)
			}
		}
		coarse := model.RollupTask{Table: "fine", Into: "coarse", Window: 16, Span: fine.Span}
		n.MustRollUp(t, coarse)
		same("coarse", coarse)
		repaired(t, n, coarse)
		same("coarse", coarse)

		for i := range n.Files {
			if n.Files[i].Table == "fine" {
				n.Files[i].Shard = model.RollupShard
			}
		}
		n.MustMerge(t, model.Merge{Inputs: n.FilesOf("fine", fine.Span), Files: 2}, fine.StripeTag)
		same("fine", fine)
	})
}

// drawLateLines keeps the values that each point has had, and reports whether one has had another.
func drawLateLines(t *rapid.T, values map[string][]string) (_ string, overwrites bool) {
	var lines strings.Builder
	written := map[string]string{}
	for range rapid.IntRange(1, 8).Draw(t, "lines") {
		series, at := "m"+rapid.SampledFrom([]string{"", ",a=x", ",a=y", ",a=x,b=y"}).Draw(t, "tags"), rapid.IntRange(0, 15).Draw(t, "time")
		field, number := rapid.SampledFrom([]string{"f", "g", "s"}).Draw(t, "field"), rapid.IntRange(-9, 9).Draw(t, "number")
		point, value := fmt.Sprint(series, " ", field, at), fmt.Sprint(number, rapid.SampledFrom([]string{".25", "i"}).Draw(t, "kind"))
		if field == "s" {
			value = `"` + value + `"`
		}
		if earlier, known := values[point]; known && rapid.IntRange(0, 3).Draw(t, "resent") > 0 {
			value = earlier[len(earlier)-1]
		}
		written[point] = value
		fmt.Fprintf(&lines, "%s %s=%s %d\n", series, field, value, at)
	}
	for point, value := range written {
		overwrites = overwrites || slices.ContainsFunc(values[point], func(earlier string) bool { return earlier != value })
		values[point] = append(values[point], value)
	}
	return lines.String(), overwrites
}

// repaired makes a rollup by a fold that has had to count a series afresh, since a delete of no row has touched it.
func repaired(t *rapid.T, n *fakeNode, task model.RollupTask) {
	task.Inputs = n.FilesOf(task.Table, task.Span)
	fold := n.Executor.BeginFold(task)
	err := fold.Add(context.Background(), n, task.Inputs...)
	for i := range task.Inputs {
		task.Inputs[i].PendingDeletes = []model.Delete{{Index: n.Index + 1, Span: model.Span{Min: 1, Max: 1}, Tags: map[string]string{"a": "x", "b": ""}}}
	}
	var sink model.Outputs
	if err = errors.Join(err, fold.Finish(context.Background(), n, task, &sink)); err != nil {
		t.Fatal(err)
	}
	n.Land(task.Into, sink.All()[0], n.FilesOf(task.Into, task.Span))
}

func TestAnAdditionReadsLittleOfTheFilesThatItsPointsLieAmong(t *testing.T) {
	n, task := newAddingNode(), model.RollupTask{Table: "m", Into: "sums", Window: 60, Span: model.Span{Max: 59}, StripeTag: "turbine"}
	var lines strings.Builder
	for i := range 200_000 {
		fmt.Fprintf(&lines, "m,turbine=%d f=%v %d\n", i/50*2, math.Sin(float64(i)), i%50)
	}
	n.MustLoad(t, lines.String())
	stored, before := int64(bytesOf(n.Files)), n.Fetched
	if err := addLate(t, n, task, "m,turbine=1001 f=1 7"); err != nil {
		t.Fatal(err)
	}
	if fetched := n.Fetched - before; fetched > stored/8 {
		t.Errorf("one late point read %d bytes, of the %d that were counted", fetched, stored)
	}
}

func TestNoAdditionIsMadeWhereItCouldBeWrong(t *testing.T) {
	task := model.RollupTask{Table: "m", Into: "sums", Window: 60, Span: model.Span{Max: 59}}
	columns := func(kinds ...points.Kind) (all model.Columns) {
		for _, kind := range kinds {
			all += model.Columns(points.ColumnName("f", kind) + "\x00")
		}
		return all
	}
	for name, schema := range map[string]*model.Schema{
		"strings among numbers":    {Columns: columns(points.Float, points.Text)},
		"strings that are leaving": {Columns: columns(points.Float), Leaving: columns(points.Text)},
		"unknown columns":          {Undescribed: &model.Span{Min: 5, Max: 5}},
	} {
		n := newAddingNode()
		n.Rules.Schema = schema
		if err := addLate(t, n, task, "m f=1 7"); !errors.Is(err, model.ErrNoAddition) {
			t.Errorf("%s: %v", name, err)
		}
	}
	n := newAddingNode()
	n.MustWrite(t, "m f=1 7")
	n.MustWrite(t, "m f=1 7")
	task.Inputs = n.Files[1:]
	if err := n.Executor.Add(t.Context(), n, model.AdditionTask{RollupTask: task, Merged: n.Files[:1]}, new(model.Outputs)); !errors.Is(err, model.ErrNoAddition) {
		t.Errorf("a copy in a merged file, which may have been deleted: %v", err)
	}
}
