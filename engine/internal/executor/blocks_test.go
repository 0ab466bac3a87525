package executor

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// farm has devices with enough series to be counted in blocks, and knows the last value of each of their points.
type farm struct {
	*fakeNode
	sensors int
	values  map[farmCell]float64
	task    model.RollupTask
	fold    model.Fold
}

type farmCell struct {
	series points.Series
	field  string
	kind   points.Kind
	time   int64
}

const farmDevices, farmTimes = 12, 200

func TestBlocksOfSeriesAreCountedOnceHoweverTheyOverlap(t *testing.T) {
	need.Long(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := &farm{fakeNode: newFakeNode(), sensors: rapid.SampledFrom([]int{1, 5, 40, 70}).Draw(t, "sensors"), values: map[farmCell]float64{}}
		f.AtLevel, f.Rules.StripeTag = 6, "turbine"
		f.Executor.stripedBytes = rapid.SampledFrom([]int64{1, stripedBytes}).Draw(t, "striped from")
		f.task = model.RollupTask{Table: "raw", Into: "r", Span: model.Span{Max: farmTimes - 1}, StripeTag: "turbine"}
		if f.task.Window = farmTimes; rapid.IntRange(0, 3).Draw(t, "windows") == 0 {
			f.task.Window /= 4
		}
		f.task.Budget.Memory = rapid.SampledFrom([]int64{0, 0, 400_000}).Draw(t, "memory") // With little, the ledger forgets.
		f.fold = f.Executor.BeginFold(f.task)
		t.Repeat(map[string]func(*rapid.T){"post": f.post, "post more": f.post, "post again": f.post, "merge": f.merge, "check": f.check})
		f.check(t)
	})
}

// post sends some series at evenly spaced times. Nearly all values follow from their points, so a second copy is mostly a retry.
func (f *farm) post(t *rapid.T) {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	pick := func(choices ...int) int { return choices[random.IntN(len(choices))] }
	first, step, count := random.IntN(farmTimes), pick(1, 1, 3, 20), pick(1, 1, 2, 6, 20)
	skipped, jitter, wrong, extraTags := pick(0, 0, 5, 50), pick(1, 1, 3), pick(0, 0, 0, 2), pick(0, 0, 0, 0, 1, 70, -1)
	f.Rules.StripeTag = []string{"turbine", "turbine", "turbine", ""}[random.IntN(4)]
	var lines strings.Builder
	for _, device := range random.Perm(farmDevices)[:pick(1, 3, farmDevices)] {
		for sensor := range f.sensors {
			tags := map[string]string{"turbine": fmt.Sprint("t", device), "sensor": fmt.Sprint("s", sensor)}
			for i := 0; i < extraTags && sensor < 2; i++ {
				tags[fmt.Sprint("extra", i)] = "x"
			}
			if extraTags < 0 && sensor%2 == 0 { // These are so sparse that a file spells its series out.
				tags[fmt.Sprint("own", device, "_", sensor)] = "x"
			}
			for i := range count {
				if at := first + i*step + sensor%jitter; at < farmTimes && random.IntN(100) >= skipped {
					value := at%7 + sensor
					if random.IntN(100) < wrong {
						value++
					}
					f.addLine(&lines, tags, []string{"f", "f", "g"}[random.IntN(2+min(skipped, 1))], value, at)
				}
			}
		}
	}
	if before := len(f.Files); lines.Len() > 0 {
		f.MustLoad(t, lines.String())
		if rapid.Bool().Draw(t, "added") {
			_ = f.fold.Add(context.Background(), f, f.Files[before:]...)
			_, _ = f.fold.(model.DraftingFold).Draft(context.Background(), 1)
		}
	}
}

func (f *farm) addLine(lines *strings.Builder, tags map[string]string, field string, value, at int) {
	var series []byte
	lines.WriteString("raw")
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		series = points.AppendTag(series, []byte(name), []byte(tags[name]))
		fmt.Fprintf(lines, ",%s=%s", name, tags[name])
	}
	fmt.Fprintf(lines, " %s=%d %d\n", field, value, at)
	f.values[farmCell{points.Series(series), field, points.Float, int64(at)}] = float64(value)
}

func (f *farm) merge(t *rapid.T) {
	inputs := slices.DeleteFunc(f.FilesOf("raw", model.AllTime()), func(model.File) bool { return rapid.Bool().Draw(t, "left out") })
	if len(inputs) == 0 {
		t.Skip()
	}
	f.MustRewrite(t, inputs)
	f.fold.Replace(inputs, slices.DeleteFunc(slices.Clone(f.Files), func(file model.File) bool { return file.Index != f.Index }))
}

func (f *farm) check(t *rapid.T) {
	var sink model.Outputs
	task := f.task
	task.Inputs = f.FilesOf("raw", task.Span)
	if err := f.fold.Finish(context.Background(), f, task, &sink); err != nil {
		t.Fatal(err)
	}
	f.Land("r", model.Output{}, f.FilesOf("r", model.AllTime()))
	for _, output := range sink.All() {
		output.Stripes = 0
		f.Land("r", output, nil)
	}
	got := map[farmCell]float64{}
	f.EachGroup(t, "r", func(rows *points.Vectors) {
		for _, c := range rows.Columns {
			for i, bits := range c.Bits {
				cell := farmCell{points.Series(rows.AppendSeries(nil, c.Row(i))), c.Field, c.Kind, rows.Times[c.Row(i)]}
				switch c.Kind {
				case points.Count, points.FirstOffset, points.LastOffset:
					got[cell] += float64(bits)
				case points.Sum:
					got[cell] += math.Float64frombits(bits)
				default:
				}
			}
		}
	})
	want := f.summaries()
	for cell, value := range want {
		if number, found := got[cell]; number != value || !found {
			t.Fatalf("%#v is %v, and not %v", cell, number, value)
		}
	}
	if len(got) != len(want) {
		t.Fatalf("the rollup has %d cells, and not %d", len(got), len(want))
	}
}

func (f *farm) summaries() map[farmCell]float64 {
	all := map[farmCell]float64{}
	for p, value := range f.values {
		start := points.WindowStart(p.time, f.task.Window)
		of := func(kind points.Kind) farmCell { return farmCell{p.series, p.field, kind, start} }
		offset := float64(p.time - start)
		if all[of(points.Count)]++; all[of(points.Count)] == 1 || offset < all[of(points.FirstOffset)] {
			all[of(points.FirstOffset)] = offset
		}
		all[of(points.Sum)] += value
		all[of(points.LastOffset)] = max(all[of(points.LastOffset)], offset)
	}
	return all
}
