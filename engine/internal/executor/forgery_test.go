package executor

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

// storedCell is a cell as a forger may place it. Neighbours of one series, time and version share a row if they can.
type storedCell struct {
	series  points.Series
	time    int64
	version uint64
	field   string
	kind    points.Kind
	value   uint64
}

func storeCells(t rapid.TB, n *fakeNode, cells []storedCell) []model.File {
	if len(cells) == 0 {
		return nil
	}
	v := new(points.Vectors)
	for i, c := range cells {
		at := slices.IndexFunc(v.Columns, func(column points.Column) bool { return column.Field == c.field && column.Kind == c.kind })
		if at < 0 {
			at = len(v.Columns)
			v.AddColumn(c.field, c.kind)
		}
		last := cells[max(i-1, 0)]
		if i == 0 || last.series != c.series || last.time != c.time || last.version != c.version || slices.Contains(v.Columns[at].Rows, uint32(len(v.Times)-1)) {
			v.AddRow(c.series, c.time)
			v.Versions = append(v.Versions, c.version)
		}
		v.Columns[at].Add(uint32(len(v.Times)-1), c.value)
	}
	schema := parquetfile.RewriteSchema()
	schema.Add(v)
	output, err := parquetfile.Encode("m", schema, v)
	if err != nil {
		t.Fatal(err)
	}
	return n.Stored("m", output)
}

// survivors is the model of a merge. It returns the cells in the order of an honest output.
func survivors(cells []storedCell) []storedCell {
	kept := slices.DeleteFunc(slices.Clone(cells), func(c storedCell) bool {
		return !c.kind.Summarises() && slices.ContainsFunc(cells, func(o storedCell) bool {
			return !o.kind.Summarises() && o.series == c.series && o.time == c.time && o.field == c.field && o.version > c.version
		})
	})
	slices.SortFunc(kept, inStoredOrder)
	return kept
}

func inStoredOrder(a, b storedCell) int {
	return cmp.Or(cmp.Compare(a.series, b.series), cmp.Compare(a.time, b.time), cmp.Compare(a.version, b.version))
}

func multisetOf(cells []storedCell) map[storedCell]int {
	counts := map[storedCell]int{}
	for _, c := range cells {
		counts[c]++
	}
	return counts
}

// drawCell favours numbers that are congruent, or differ only in the bits that a digest treats apart.
func drawCell(t *rapid.T) storedCell {
	word := rapid.SampledFrom([]uint64{0, 1, 2, 3, lowMask + 1, prime, prime + 1, 1 << 63})
	return storedCell{
		series:  rapid.SampledFrom([]points.Series{"", "a\x00x\x00", "b\x00x\x00", "a\x00x\x00b\x00y\x00", "a\x00y\x00b\x00x\x00"}).Draw(t, "series"),
		time:    rapid.SampledFrom([]int64{0, 1, 2, lowMask + 1, prime}).Draw(t, "time"),
		version: word.Draw(t, "version"),
		field:   rapid.SampledFrom([]string{"f", "g"}).Draw(t, "field"),
		kind:    rapid.SampledFrom([]points.Kind{points.Float, points.Integer, points.Count}).Draw(t, "kind"),
		value:   word.Draw(t, "value"),
	}
}

// forge drops, adds or repeats a cell, or exchanges one of its parts with another cell or a new one.
func forge(t *rapid.T, cells []storedCell) []storedCell {
	all := append(slices.Clone(cells), drawCell(t))
	i, j := rapid.IntRange(0, len(cells)).Draw(t, "cell"), rapid.IntRange(0, len(cells)).Draw(t, "other")
	switch a, b := &all[i], &all[j]; rapid.IntRange(0, 7).Draw(t, "forgery") {
	case 0:
		return slices.Delete(all[:len(cells)], i, min(i+1, len(cells)))
	case 1:
		return append(all[:len(cells)], *a)
	case 2:
		a.series, b.series = b.series, a.series
	case 3:
		a.time, b.time = b.time, a.time
	case 4:
		a.version, b.version = b.version, a.version
	case 5:
		a.field, b.field = b.field, a.field
	case 6:
		a.kind, b.kind = b.kind, a.kind
	case 7:
		a.value, b.value = b.value, a.value
	}
	return all[:len(cells)]
}

func TestAComparisonPassesJustTheRightCellsInAnyLayout(t *testing.T) {
	need.Long(t)
	rapid.Check(t, func(t *rapid.T) {
		n := newFakeNode()
		var given []storedCell
		var inputs []model.File
		for version := range rapid.Uint64Range(1, 3).Draw(t, "inputs") {
			point := func(c storedCell) storedCell { return storedCell{series: c.series, time: c.time, field: c.field} }
			cells := rapid.SliceOfNDistinct(rapid.Custom(drawCell), 1, 6, point).Draw(t, "cells")
			// A merge adds up two summaries of one point, which this model does not know. The next test has those.
			cells = slices.DeleteFunc(cells, func(c storedCell) bool {
				return c.kind.Summarises() && slices.ContainsFunc(given, func(o storedCell) bool { return o.kind.Summarises() && point(o) == point(c) })
			})
			for i := range cells {
				cells[i].version = version + 1
			}
			given, inputs = append(given, cells...), append(inputs, storeCells(t, n, cells)...)
		}
		right := survivors(given)
		for range 20 {
			offered := slices.Clone(rapid.SampledFrom([][]storedCell{right, given}).Draw(t, "start"))
			for range rapid.IntRange(0, 2).Draw(t, "forgeries") {
				offered = forge(t, offered)
			}
			if offered = rapid.Permutation(offered).Draw(t, "order"); rapid.Bool().Draw(t, "sorted") {
				slices.SortFunc(offered, inStoredOrder)
			}
			cut := rapid.IntRange(0, len(offered)).Draw(t, "cut")
			err := n.Executor.Compare(t.Context(), n, inputs, slices.Concat(storeCells(t, n, offered[:cut]), storeCells(t, n, offered[cut:])))
			if honest := maps.Equal(multisetOf(offered), multisetOf(right)); honest != (err == nil) {
				t.Fatalf("offered %v for %v: %v", offered, right, err)
			}
		}
	})
}

func TestAComparisonPassesTwoSummariesOfOnePointOnlyWithAllThatTheyCount(t *testing.T) {
	const series = "a\x00x\x00"
	raw := storedCell{version: 1, field: "f", kind: points.Float}
	count := func(version, value uint64) storedCell {
		return storedCell{series, 0, version, "g", points.Count, value}
	}
	first, second := count(2, 3), count(3, 4)
	for name, c := range map[string]struct {
		given, offered []storedCell
		passes         bool
	}{
		"both":                          {[]storedCell{first, second}, []storedCell{first, second}, true},
		"one":                           {[]storedCell{first, second}, []storedCell{second}, false},
		"one twice":                     {[]storedCell{first, second}, []storedCell{first, second, second}, false},
		"their sum, beside a raw point": {[]storedCell{raw, first, second}, []storedCell{raw, count(3, 7)}, true},
		"less, beside a raw point":      {[]storedCell{raw, first, second}, []storedCell{raw, second}, false},
		"more, beside a raw point":      {[]storedCell{raw, first, second}, []storedCell{raw, first, count(3, 7)}, false},
	} {
		n := newFakeNode()
		var inputs []model.File
		for _, cell := range c.given {
			inputs = append(inputs, storeCells(t, n, []storedCell{cell})...)
		}
		if err := n.Executor.Compare(t.Context(), n, inputs, storeCells(t, n, c.offered)); (err == nil) != c.passes {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Each of these outputs has every cell of its inputs, so only the proof that no point is held twice can tell.
func TestAnOverwrittenPointCannotBeHiddenFromAComparison(t *testing.T) {
	old := storedCell{"t\x00a\x00", 1, 1, "f", points.Float, 1}
	newer, otherKind, between := old, old, old
	newer.version, otherKind.kind, between.series = 2, points.Integer, "t\x00b\x00"
	for name, c := range map[string]struct {
		files   [][]storedCell
		stripes []model.Stripes
	}{
		"in the next row":       {files: [][]storedCell{{old, newer}}},
		"as an exact copy":      {files: [][]storedCell{{old, old}}},
		"behind another series": {files: [][]storedCell{{old, between, newer}}},
		"in the same row":       {files: [][]storedCell{{old, otherKind}}},
		"in another file":       {files: [][]storedCell{{old}, {between}, {newer}}},
		"in a shared stripe":    {[][]storedCell{{old}, {newer}}, []model.Stripes{model.StripeOf("a"), model.StripeOf("a")}},
		"under a false stripe":  {[][]storedCell{{old}, {newer}}, []model.Stripes{model.StripeOf("a"), ^model.StripeOf("a")}},
	} {
		n := newFakeNode()
		var inputs, outputs []model.File
		for i, cells := range c.files {
			for cell := range slices.Chunk(cells, 1) {
				inputs = append(inputs, storeCells(t, n, cell)...)
			}
			if outputs = append(outputs, storeCells(t, n, cells)...); c.stripes != nil {
				outputs[i].Striping = model.Striping{Tag: "t", Stripes: c.stripes[i]}
			}
		}
		if n.Executor.Compare(t.Context(), n, inputs, outputs) == nil {
			t.Errorf("%s: it passes", name)
		}
	}
}

func TestAComparisonWithNothingOverwrittenFetchesEachByteOnce(t *testing.T) {
	n, feed := newFakeNode(), turbines.Feed{Shape: turbines.Shapes()[0], Table: "m", Gateways: 28, Start: 1.8e18}
	for second := range 2 {
		n.MustLoad(t, textsOf(feed, feed.Posts(second))...)
	}
	inputs := slices.Clone(n.Files)
	n.MustMerge(t, model.Merge{Inputs: inputs, Files: 2}, turbines.TurbineTag)
	n.Fetched = 0
	err := n.Executor.Compare(t.Context(), n, inputs, n.Files)
	if stored := bytesOf(inputs) + bytesOf(n.Files); err != nil || inputs[0].Bytes <= parquetfile.TailBytes || float64(n.Fetched) > 1.2*float64(stored) {
		t.Errorf("it fetched %d bytes of %d: %v", n.Fetched, stored, err)
	}
}

func TestOnlyTheUsualSpellingOfASeriesHasItsHash(t *testing.T) {
	key := newDigestKey()
	for _, other := range []string{"b|y|a|x|", "a|x|b|y", "a|x|b|y|c||", "a|x|b|y||", "||a|x|b|y|"} {
		if key.hashSpelling(strings.ReplaceAll(other, "|", "\x00")) == key.hashSpelling("a\x00x\x00b\x00y\x00") {
			t.Errorf("%q passes for it", other)
		}
	}
}

func TestTheSpanOfSomeBandsHoldsJustTheirTimes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		times := rapid.SliceOfN(rapid.Int64(), 5, 5).Draw(t, "times")
		b := bandsOver([]model.File{{Span: model.Span{Min: slices.Min(times[:2]), Max: slices.Max(times[:2])}}})
		first, last := b.of(slices.Min(times[2:4])), b.of(slices.Max(times[2:4]))
		span := b.span(bandRange{first, last})
		for _, time := range append(times, span.Min-1, span.Min, span.Max, span.Max+1) {
			if band := b.of(time); band >= 1<<bandBits || span.Holds(time) != (first <= band && band <= last) {
				t.Fatalf("%d is in band %d, and bands %d to %d are %v", time, band, first, last, span)
			}
		}
	})
}
