package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

const second = int64(time.Second)

// The domain is small, so that many writes overwrite a point and many queries are repeated.
var (
	anySecond = rapid.Int64Range(0, 79)
	anyTag    = rapid.SampledFrom([]string{"x", "y", "z"})
	rollups   = []model.RollupTask{{Table: "raw", Into: "fine", Window: 2 * time.Second}, {Table: "fine", Into: "wide", Window: 10 * time.Second}}
)

type pointKey struct {
	a, b, field string
	time        int64
}

// twin drives a table and its rollups beside a map of points. Only panels that it has been asked before can meet the cache.
type twin struct {
	*fakeNode
	points map[pointKey]Point
	panels []panel
	// The raw rows before expired are gone.
	expired int64
	// undo lists the files of an earlier moment again.
	undo func()
}

type panel struct {
	Selector
	Aggregation
}

func TestAggregatesAgreeWithAMapOfPoints(t *testing.T) {
	need.Long(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := &twin{fakeNode: newFakeNode(), points: map[pointKey]Point{}, undo: func() {}}
		w.AtLevel = rapid.IntRange(4, 5).Draw(t, "level")
		w.Queries.PartPoints = rapid.SampledFrom([]int{1, 5, 1000}).Draw(t, "points in a part")
		for range 3 {
			w.panels = append(w.panels, drawPanel(t))
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": w.write, "write more": w.write, "delete": w.delete, "roll up": w.rollUp, "expire": w.expire, "drop": w.drop,
			"raise": func(*rapid.T) { w.AtLevel = 5 }, "edit a panel": w.editPanel,
			"mark": w.mark, "undo": func(*rapid.T) { w.undo() }, "": w.check,
		})
	})
}

func drawPanel(t *rapid.T) (p panel) {
	p.Table, p.Fields = "raw", rapid.SampledFrom([][]string{{"f"}, {"g"}, {"f", "g"}}).Draw(t, "fields")
	from, to := anySecond.Draw(t, "from"), 79-anySecond.Draw(t, "to")
	p.Span = model.Span{Min: min(from, to) * second, Max: (max(from, to)+1)*second - 1}
	p.Tags = rapid.SampledFrom([]map[string][]string{nil, {"a": {"x"}}, {"a": {"x", "z"}}}).Draw(t, "tags")
	if unwanted := rapid.SampledFrom([]string{"", "x", "y"}).Draw(t, "unwanted"); unwanted != "" {
		p.MatchKey, p.Match = unwanted, func(_ context.Context, s points.Series) bool { return s.Tag("b") != unwanted }
		if unwanted == "x" {
			p.TagTests = []reading.TagTest{{Name: "b", Accepts: func(_ context.Context, value string) bool { return value != unwanted }}}
		}
	}
	p.GroupBy = rapid.SampledFrom([][]string{nil, {"a"}, {"b", "a"}}).Draw(t, "group by")
	p.Step.Every = time.Second * rapid.SampledFrom([]time.Duration{0, 20, 4, 3}).Draw(t, "every")
	p.Step.Offset = time.Second * rapid.SampledFrom([]time.Duration{0, 0, 2}).Draw(t, "offset")
	p.Needs = rapid.SampledFrom([]Needs{Sums, Totals, Last, First, Sums | First | Last}).Draw(t, "needs")
	if rapid.IntRange(0, 4).Draw(t, "filtered") == 2 { // A filter leaves out most ways to an answer, so it is rare.
		p.Filter = rapid.SampledFrom([]*Filter{having("f", points.Float), having("g", points.Text), having("g", points.Integer)}).Draw(t, "filter")
	}
	return p
}

// having returns a filter of the rows in which a field has a kind. An overwrite often changes that.
func having(field string, kind points.Kind) *Filter {
	test := func(_ context.Context, one SeriesPoints, rows []int64, pass []bool) {
		clear(pass)
		for i := range one.Fields[field].Len() {
			p := one.Fields[field].At(i)
			pass[slices.Index(rows, p.Time)] = p.Kind == kind
		}
	}
	return &Filter{Fields: []string{field}, Test: test, ByValues: kind == points.Float, Key: fmt.Sprint(field, kind)}
}

// editPanel changes one thing, so that a cache whose key lacked it would answer for the old panel.
func (w *twin) editPanel(t *rapid.T) {
	p, other := &w.panels[0], drawPanel(t)
	rapid.SampledFrom([]func(){
		func() { p.Span = other.Span }, func() { p.Fields = other.Fields }, func() { p.Tags = other.Tags },
		func() { p.Match, p.MatchKey, p.TagTests = other.Match, other.MatchKey, other.TagTests }, func() { p.Filter = other.Filter },
		func() { p.GroupBy = other.GroupBy }, func() { p.Step = other.Step }, func() { p.Needs = other.Needs },
	}).Draw(t, "edit")()
}

func (w *twin) write(t *rapid.T) {
	var lines strings.Builder
	start := anySecond.Draw(t, "start") * second
	for range rapid.IntRange(1, 10).Draw(t, "lines") {
		key := pointKey{anyTag.Draw(t, "a"), anyTag.Draw(t, "b"), rapid.SampledFrom([]string{"f", "g"}).Draw(t, "field"), 0}
		key.time = max(start, w.expired) + rapid.Int64Range(0, 6).Draw(t, "time")*second
		n := rapid.Int64Range(0, 9).Draw(t, "value")
		values := map[string]Point{
			fmt.Sprint(n): {Kind: points.Float, Bits: math.Float64bits(float64(n))}, fmt.Sprint(-n, "i"): {Kind: points.Integer, Bits: uint64(-n)},
			fmt.Sprint(n, "u"): {Kind: points.Unsigned, Bits: uint64(n)}, "true": {Kind: points.Boolean, Bits: 1},
		}
		if key.field == "g" {
			values[fmt.Sprintf(`"%d"`, n)] = Point{Kind: points.Text, Text: fmt.Sprint(n)}
		}
		spelling := rapid.SampledFrom(slices.Sorted(maps.Keys(values))).Draw(t, "kind")
		w.points[key] = values[spelling]
		fmt.Fprintf(&lines, "raw,a=%s,b=%s %s=%s %d\n", key.a, key.b, key.field, spelling, key.time)
		w.makeDue(key.time)
	}
	for range rapid.SampledFrom([]int{1, 1, 1, 3}).Draw(t, "times that it is sent") {
		w.MustLoad(t, lines.String())
	}
}

// mark picks the moment to which an undo returns.
func (w *twin) mark(*rapid.T) {
	files, coverage, all, expired := slices.Clone(w.Files), maps.Clone(w.Coverage), maps.Clone(w.points), w.expired
	w.undo = func() {
		w.Files, w.Coverage, w.points, w.expired = slices.Clone(files), maps.Clone(coverage), maps.Clone(all), expired
	}
}

func (w *twin) makeDue(at int64) {
	for _, r := range rollups {
		coverage := w.Coverage[r.Into]
		coverage.Whole = slices.DeleteFunc(slices.Clone(coverage.Whole), func(window model.Span) bool { return window.Holds(at) })
		w.Coverage[r.Into] = coverage
	}
}

// rollUp makes one wide window afresh, and perhaps the fine ones below it. So a wide window may be made from older ones.
func (w *twin) rollUp(t *rapid.T) {
	start := max(points.WindowStart(anySecond.Draw(t, "start")*second, 10*time.Second), w.expired)
	w.makeWindows(t, model.Span{Min: start, Max: start + 10*second - 1})
}

func (w *twin) makeWindows(t *rapid.T, span model.Span) {
	for _, task := range rollups {
		w.Grains[task.Into], w.Sources[task.Into] = task.Window, task.Table
		coverage := w.Coverage[task.Into]
		for start := span.Min; start < span.Max; start += int64(task.Window) {
			if task.Span = (model.Span{Min: start, Max: points.WindowEnd(start, task.Window)}); slices.Contains(coverage.Whole, task.Span) {
				continue
			}
			task.Inputs = w.FilesOf(task.Table, task.Span)
			output, err := w.Executor.Rollup(t.Context(), w, task)
			if err != nil {
				t.Fatal(err)
			}
			w.Land(task.Into, output, w.FilesOf(task.Into, task.Span))
			coverage.Whole = append(coverage.Whole, task.Span)
		}
		w.Coverage[task.Into] = coverage
	}
}

// delete takes a series from whole windows of every table.
func (w *twin) delete(t *rapid.T) {
	start := points.WindowStart(anySecond.Draw(t, "start")*second, 10*time.Second)
	w.Index++
	d := model.Delete{ID: model.NewID(), Index: w.Index, Span: model.Span{Min: start, Max: start + 20*second - 1}, Tags: map[string]string{"a": anyTag.Draw(t, "a")}}
	for i := range w.Files {
		w.Files[i].PendingDeletes = append(slices.Clip(w.Files[i].PendingDeletes), d)
	}
	maps.DeleteFunc(w.points, func(key pointKey, _ Point) bool { return d.Span.Holds(key.time) && key.a == d.Tags["a"] })
}

// expire leaves ten more seconds to the rollups.
func (w *twin) expire(t *rapid.T) {
	w.makeWindows(t, model.Span{Min: w.expired, Max: w.expired + 10*second - 1})
	w.expired += 10 * second
	w.hideExpired("raw")
	w.Coverage["fine"] = model.Coverage{Whole: w.Coverage["fine"].Whole, Frozen: []model.Span{{Max: w.expired - 1}}}
}

// drop expires the rollups as far as the raw rows.
func (w *twin) drop(*rapid.T) {
	w.hideExpired("fine")
	w.hideExpired("wide")
	maps.DeleteFunc(w.points, func(key pointKey, _ Point) bool { return key.time < w.expired })
}

func (w *twin) hideExpired(table string) {
	for i := range w.Files {
		if w.Files[i].Table == table {
			w.Files[i].Expired = []model.Span{{Min: math.MinInt64, Max: w.expired - 1}}
		}
	}
}

func (w *twin) check(t *rapid.T) {
	for _, p := range w.panels {
		w.checkPoints(t, p.Selector)
		w.Rules.StripeTag = "a" // A panel that names it then has no slices, and passes over the files that are known to lack its series.
		w.checkPanel(t, p)
		w.Rules.StripeTag = ""
		if w.checkPanel(t, p); p.Needs&bounds != 0 {
			p.Optional, w.Rules.StripeTag = Instants, []string{"", "a"}[w.Index%2]
			w.checkPanel(t, p)
			w.Rules.StripeTag = ""
		}
	}
}

func (w *twin) checkPanel(t *rapid.T, p panel) {
	got, err := w.ask(t, w.Queries, p)
	uncached, _ := w.ask(t, New(w.fakeNode, w.fakeNode), p)
	cuts := func(edge int64) bool {
		window := p
		window.Span = points.Window(edge, 2*time.Second)
		return edge < w.expired && edge != window.Span.Min && len(w.expect(window)) > 0
	}
	mayRefuse := p.Span.Min < w.expired && (p.Needs&^Sums != 0 || p.Filter != nil || p.Step.Every == 3*time.Second) || cuts(p.Span.Min) || cuts(p.Span.Max+1)
	if model.ReasonOf(err) == Expired && mayRefuse {
		return
	}
	if want := w.expect(p); err != nil || !maps.Equal(got, want) || !maps.Equal(uncached, want) {
		t.Fatalf("the answer differs for %+v: %v\n     got %v\nuncached %v\n    want %v", p, err, got, uncached, want)
	}
}

func (w *twin) checkPoints(t *rapid.T, selector Selector) {
	snapshot, err := w.Queries.Snapshot(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	found, err := snapshot.Points(t.Context(), selector)
	if model.ReasonOf(err) == Expired && selector.Span.Min < w.expired {
		return
	}
	got, want := map[pointKey]Point{}, w.selected(selector)
	for _, one := range found {
		for field, list := range one.Fields {
			for i, at := range list.Times {
				if i > 0 && at <= list.Times[i-1] {
					t.Fatalf("the times of %q do not rise: %v", one.Series, list.Times)
				}
				got[pointKey{one.Series.Tag("a"), one.Series.Tag("b"), field, at}] = list.At(i)
			}
		}
	}
	if err != nil || !maps.Equal(got, want) {
		t.Fatalf("the answer differs for the points of %+v: %v\n got %v\nwant %v", selector, err, got, want)
	}
}

func (w *twin) selected(s Selector) map[pointKey]Point {
	all := map[pointKey]Point{}
	for key, point := range w.points {
		if !s.Span.Holds(key.time) || !slices.Contains(s.Fields, key.field) || key.b == s.MatchKey || s.Tags != nil && !slices.Contains(s.Tags["a"], key.a) {
			continue
		}
		if s.Filter != nil {
			tested := pointKey{key.a, key.b, s.Filter.Fields[0], key.time}
			if fmt.Sprint(tested.field, w.points[tested].Kind) != s.Filter.Key {
				continue
			}
		}
		point.Time = key.time
		all[key] = point
	}
	return all
}

// outcome is the parts of a row that a panel needs.
type outcome struct {
	count       uint64
	sum         float64
	first, last Point
}

func (p panel) outcomeOf(row *Row) (o outcome) {
	if p.Needs&Sums != 0 {
		o.count, o.sum = row.Count, row.Total()+1e9*float64(row.Strings())
	}
	if p.Needs&bounds != 0 {
		o.sum += 1e3*row.Min + 1e6*row.Max
	}
	if p.Needs&First != 0 {
		o.first = row.First
	}
	if p.Needs&Last != 0 {
		o.last = row.Last
	}
	return o
}

func (w *twin) ask(t *rapid.T, service *Service, p panel) (map[pointKey]outcome, error) {
	snapshot, err := service.Snapshot(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	groups, err := snapshot.Aggregate(t.Context(), p.Selector, p.Aggregation)
	outcomes := map[pointKey]outcome{}
	for _, group := range groups {
		for _, field := range group.Fields {
			for _, row := range field.Rows {
				w.checkReached(t, p, group.Tags, field.Name, row)
				outcomes[pointKey{group.Tags.Tag("a"), group.Tags.Tag("b"), field.Name, p.Step.Of(row.Start).Min}] = p.outcomeOf(row)
			}
		}
	}
	return outcomes, err
}

// checkReached demands the first instant of each bound, or a window that holds it. Only one that the range cuts may leave it untold.
func (w *twin) checkReached(t *rapid.T, p panel, group points.Series, field string, row *Row) {
	if p.Optional&Instants == 0 || row.Strings() == row.Count {
		return
	}
	for minimum, bound := range map[bool]float64{true: row.Min, false: row.Max} {
		first := int64(math.MaxInt64)
		for key, point := range w.selected(p.Selector) {
			inGroup := !slices.ContainsFunc(p.GroupBy, func(name string) bool { return group.Tag(name) != map[string]string{"a": key.a, "b": key.b}[name] })
			if inGroup && key.field == field && p.Step.Of(row.Start).Holds(key.time) && point.Kind != points.Text && point.Number() == bound {
				first = min(first, key.time)
			}
		}
		got := row.Reached(minimum)
		if !got.Holds(first) || got == model.AllTime() && p.Span.Min >= w.expired {
			t.Fatalf("the answer differs: %+v has %v at %v, and first at %d", p, bound, got, first)
		}
	}
}

func (w *twin) expect(p panel) map[pointKey]outcome {
	rows := map[pointKey]*Row{}
	for key, point := range w.selected(p.Selector) {
		key.time = p.Step.Of(key.time).Min
		if !slices.Contains(p.GroupBy, "a") {
			key.a = ""
		}
		if !slices.Contains(p.GroupBy, "b") {
			key.b = ""
		}
		rows[key] = cmp.Or(rows[key], new(Row))
		rows[key].Add(point.Kind, point.Bits)
		rows[key].First.KeepFirst(point)
		rows[key].Last.KeepLast(point)
	}
	outcomes := map[pointKey]outcome{}
	for key, row := range rows {
		outcomes[key] = p.outcomeOf(row)
	}
	return outcomes
}

func TestFirstAndLastOutliveRawRowsFromLevelFive(t *testing.T) {
	t.Parallel()
	for level := 4; level <= 5; level++ {
		n := newFakeNode()
		n.AtLevel = level
		n.MustLoad(t, fmt.Sprintf("raw f=7i %d\nraw f=1 %d\nraw f=true %d", 3*second, 4*second, 7*second))
		window := []model.Span{{Max: 10*second - 1}}
		for _, task := range rollups {
			task.Span = window[0]
			n.MustRollUp(t, task)
			n.Land(task.Table, model.Output{}, n.FilesOf(task.Table, task.Span))
		}
		n.Coverage["wide"] = model.Coverage{Whole: window, Frozen: window}
		snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
		if err != nil {
			t.Fatal(err)
		}
		groups, err := snapshot.Aggregate(t.Context(), Selector{Table: "raw", Span: model.AllTime(), Fields: []string{"f"}}, Aggregation{Needs: First | Last})
		if snapshot.Close(); (model.ReasonOf(err) == Expired) != (level == 4) || (len(groups) == 1) != (level == 5) {
			t.Fatalf("at level %d: %v, %v", level, groups, err)
		}
		for _, group := range groups {
			if row := group.Fields.Of("f")[0]; row.First != (Point{Time: 3 * second, Kind: points.Integer, Bits: 7}) || row.Last != (Point{Time: 7 * second, Kind: points.Boolean, Bits: 1}) {
				t.Errorf("the ends are %v and %v", row.First, row.Last)
			}
		}
	}
}
