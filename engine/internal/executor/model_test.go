package executor

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// The domain is tiny, so that most writes overwrite a point and most files overlap.
var (
	anyTime  = shared(rapid.Int64Range(-8, 15))
	anyTag   = shared(rapid.SampledFrom([]string{"", "x", "y"}))
	anyField = shared(rapid.SampledFrom(fieldNames))

	fieldNames = []string{"f", "a", "f_sum"} // "a" is also a tag
)

// shared readies a generator for parallel tests. It would otherwise name itself at first use, which races with a draw.
func shared[V any](g *rapid.Generator[V]) *rapid.Generator[V] {
	_ = g.String()
	return g
}

type point struct {
	a, b, field string
	time        int64
}

func (p point) carries(tags map[string]string) bool {
	a, hasA := tags["a"]
	b, hasB := tags["b"]
	return (!hasA || a == p.a) && (!hasB || b == p.b)
}

// twin drives the engine beside a map from each point to its last value. NaN stands for a string.
type twin struct {
	*fakeNode
	values map[point]float64
}

func TestEngineAgreesWithAMapOfPoints(t *testing.T) {
	need.Long(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := twin{newFakeNode(), map[point]float64{}}
		w.Rules.Window = rapid.SampledFrom([]time.Duration{0, 4}).Draw(t, "window")
		w.Rules.StripeTag = rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "stripe tag")
		w.AtLevel = rapid.SampledFrom([]int{4, 5, 7, 7}).Draw(t, "level")
		// With little memory, every merge settles and narrows its passes.
		w.Executor.pileBytes = rapid.SampledFrom([]int64{200, 1500, mostPileBytes}).Draw(t, "memory")
		t.Repeat(map[string]func(*rapid.T){
			"write": w.write, "write more": w.write, "delete": w.delete, "expire": w.expire,
			"rewrite": w.rewrite, "roll up": w.rollUp, "": w.check,
		})
	})
}

// write flushes a few requests together.
func (w twin) write(t *rapid.T) {
	var texts []string
	for range rapid.IntRange(1, 3).Draw(t, "requests") {
		var text strings.Builder
		for range rapid.IntRange(1, 12).Draw(t, "lines") {
			text.WriteString(w.line(t))
		}
		texts = append(texts, text.String())
	}
	w.MustLoad(t, texts...)
}

func (w twin) line(t *rapid.T) string {
	p := point{a: anyTag.Draw(t, "a"), b: anyTag.Draw(t, "b"), time: anyTime.Draw(t, "time")}
	tags := slices.DeleteFunc([]string{",a=" + p.a, ",b=" + p.b}, func(tag string) bool { return strings.HasSuffix(tag, "=") })
	var fields []string
	for _, p.field = range rapid.SliceOfN(anyField, 1, 3).Draw(t, "fields") {
		n := rapid.Float64Range(-99, 99).Draw(t, "value")
		whole := math.Round(n)
		spellings := map[string]float64{
			fmt.Sprint(whole / 4): whole / 4, fmt.Sprintf("%di", int(whole)): whole,
			fmt.Sprintf("%du", int(math.Abs(whole))): math.Abs(whole), "true": 1, "F": 0, `"text"`: math.NaN(), `""`: math.NaN(),
		}
		spelling := rapid.SampledFrom(slices.Sorted(maps.Keys(spellings))).Draw(t, "kind")
		fields, w.values[p] = append(fields, p.field+"="+spelling), spellings[spelling]
	}
	return fmt.Sprintf("raw%s %s %d\n", strings.Join(rapid.Permutation(tags).Draw(t, "tags"), ""), strings.Join(fields, ","), p.time)
}

func drawSpan(t *rapid.T) model.Span {
	a, b := anyTime.Draw(t, "from"), anyTime.Draw(t, "to")
	return model.Span{Min: min(a, b), Max: max(a, b)}
}

func drawTags(t *rapid.T) map[string]string {
	return rapid.MapOf(rapid.SampledFrom([]string{"a", "b"}), anyTag).Draw(t, "tags")
}

func (w twin) delete(t *rapid.T) { w.order(model.Delete{Span: drawSpan(t), Tags: drawTags(t)}) }

func (w twin) order(d model.Delete) {
	w.Index++
	d.Index = w.Index
	for i := range w.Files {
		w.Files[i].PendingDeletes = append(w.Files[i].PendingDeletes, d)
	}
	w.forget(d.Span, d.Tags)
}

// expire drops one file as retention would, which hides its span in the files that stay.
func (w twin) expire(t *rapid.T) {
	dropped := w.someFiles(t)[0]
	w.Land("raw", model.Output{}, []model.File{dropped})
	for i := range w.Files {
		w.Files[i].Expired = append(w.Files[i].Expired, dropped.Span)
	}
	w.forget(dropped.Span, nil)
}

func (w twin) forget(span model.Span, tags map[string]string) {
	maps.DeleteFunc(w.values, func(p point, _ float64) bool { return span.Min <= p.time && p.time <= span.Max && p.carries(tags) })
}

// someFiles need not be neighbours in time or in the log.
func (w twin) someFiles(t *rapid.T) []model.File {
	files := w.FilesOf("raw", model.AllTime())
	if len(files) == 0 {
		t.Skip("no files")
	}
	return rapid.Permutation(files).Draw(t, "files")[:rapid.IntRange(1, len(files)).Draw(t, "count")]
}

func (w twin) rewrite(t *rapid.T) {
	tag := rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "stripe tag")
	w.MustMerge(t, model.Merge{Inputs: w.someFiles(t), Files: rapid.SampledFrom([]int{1, 2, 3, 64}).Draw(t, "outputs")}, tag)
}

func (w twin) rollUp(t *rapid.T) {
	span := model.Span{Min: -8, Max: 7}
	budget := model.Budget{Memory: rapid.SampledFrom([]int64{0, 0, 20_000}).Draw(t, "memory")} // the latter takes several passes
	var details model.Details
	if w.AtLevel >= host.SquaresLevel {
		details = model.Details{Integral: fieldNames, States: fieldNames, Percentiles: fieldNames}
	}
	w.MustRollUp(t, model.RollupTask{Table: "raw", Into: "fine", Window: 2, Span: span, Details: details, Budget: budget})
	if files := w.FilesOf("fine", span); len(files) > 0 && rapid.Bool().Draw(t, "compact") {
		w.MustRewrite(t, files)
	}
	w.MustRollUp(t, model.RollupTask{Table: "fine", Into: "coarse", Window: 4, Span: span, Budget: budget})
	w.compare(t, "fine", span, 2)
	w.compare(t, "coarse", span, 8)
	if w.AtLevel >= host.SquaresLevel {
		w.compareDetails(t, anyField.Draw(t, "field"), span)
	}
}

func (w twin) check(t *rapid.T) {
	w.compare(t, "raw", model.Span{Min: -8, Max: 15}, 1)
	w.compare(t, "raw", drawSpan(t), rapid.Int64Range(1, 9).Draw(t, "every"))
	w.compareNames(t)
}

func (w twin) compare(t *rapid.T, table string, span model.Span, every int64) {
	groupBy := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "absent"}), 0, 3).Draw(t, "groupBy")
	w.compareField(t, table, anyField.Draw(t, "field"), drawTags(t), groupBy, span, every)
}

// compareField names a row by a point that has only its time, and the tags that it is grouped by.
func (w twin) compareField(t *rapid.T, table, field string, tags map[string]string, groupBy []string, span model.Span, every int64) {
	rows, err := w.Query(&api.QueryRequest{
		Table: table, Field: field, Tags: tags, GroupBy: groupBy,
		MinTime: api.TimeOf(span.Min), MaxTime: api.TimeOf(span.Max), Every: durationpb.New(time.Duration(every)),
	})
	if err != nil {
		t.Fatal(err)
	}
	got := map[point][5]float64{}
	for _, row := range rows {
		got[point{a: row.Tags["a"], b: row.Tags["b"], time: row.Time.AsTime().UnixNano()}] = [5]float64{float64(row.Count), row.Sum, row.Min, row.Max, float64(row.Strings)}
	}
	if want := w.expect(field, tags, groupBy, span, every); !maps.Equal(got, want) || len(rows) != len(want) {
		t.Fatalf("%s of %s:\n got %v\nwant %v", field, table, got, want)
	}
}

func (w twin) compareNames(t *rapid.T) {
	span, tags := drawSpan(t), drawTags(t)
	fields, tagNames, values := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for p := range w.values {
		if span.Holds(p.time) && p.carries(tags) {
			fields[p.field] = true
			if p.a != "" {
				tagNames["a"], values[p.a] = true, true
			}
			if p.b != "" {
				tagNames["b"] = true
			}
		}
	}
	from, to := api.TimeOf(span.Min), api.TimeOf(span.Max)
	named, err := w.Queries.ListFields(context.Background(), connect.NewRequest(&api.ListFieldsRequest{Table: "raw", MinTime: from, MaxTime: to, Tags: tags}))
	if err != nil || !slices.Equal(named.Msg.Fields, slices.Sorted(maps.Keys(fields))) || !slices.Equal(named.Msg.Tags, slices.Sorted(maps.Keys(tagNames))) {
		t.Fatalf("%v, %v; want %v and %v", named, err, fields, tagNames)
	}
	valued, err := w.Queries.ListTagValues(context.Background(), connect.NewRequest(&api.ListTagValuesRequest{Table: "raw", Tag: "a", MinTime: from, MaxTime: to, Tags: tags}))
	if err != nil || !slices.Equal(valued.Msg.Values, slices.Sorted(maps.Keys(values))) {
		t.Fatalf("%v, %v; want %v", valued, err, values)
	}
}

func (w twin) expect(field string, tags map[string]string, groupBy []string, span model.Span, every int64) map[point][5]float64 {
	windows := map[point][]float64{}
	for p, value := range w.values {
		if p.field == field && p.carries(tags) && span.Min <= p.time && p.time <= span.Max {
			row := point{time: int64(math.Floor(float64(p.time)/float64(every))) * every}
			if slices.Contains(groupBy, "a") {
				row.a = p.a
			}
			if slices.Contains(groupBy, "b") {
				row.b = p.b
			}
			windows[row] = append(windows[row], value)
		}
	}
	rows := map[point][5]float64{}
	for start, values := range windows {
		row := [5]float64{float64(len(values))}
		numbers := slices.DeleteFunc(values, math.IsNaN)
		row[4] = float64(len(values) - len(numbers))
		for _, number := range numbers {
			row[1], row[2], row[3] = row[1]+number, slices.Min(numbers), slices.Max(numbers)
		}
		rows[start] = row
	}
	return rows
}
