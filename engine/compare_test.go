package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestNoForgedMergeComparesEqual(t *testing.T) {
	const first, second = "m,t=a f=1,s=\"x\" 1\nm,t=b f=2 2", "m,t=a f=3 1\nm,t=b f=4 3"
	n := newFakeNode()
	n.mustWrite(t, first)
	n.mustWrite(t, second)
	inputs := slices.Clone(n.files)
	merge := func(writes ...string) model.Output {
		forger := newFakeNode()
		for _, text := range writes {
			forger.mustWrite(t, text)
		}
		output, err := forger.executor.Rewrite(t.Context(), forger, forger.files)
		if err != nil {
			t.Fatal(err)
		}
		return output
	}
	honest := merge(first, second)
	if err := n.executor.Compare(t.Context(), n, inputs, n.stored("m", honest)); err != nil {
		t.Fatalf("the honest merge: %v", err)
	}
	misplaced := n.stored("m", honest)
	misplaced[0].Striping = model.Striping{Tag: "t", Stripes: model.StripeOf("a")}
	for forgery, outputs := range map[string][]model.File{
		"no output":            nil,
		"a row is dropped":     n.stored("m", merge(first, "m,t=a f=3 1")),
		"a row is added":       n.stored("m", merge(first, second+"\nm,t=c f=4 3")),
		"a value":              n.stored("m", merge(first, "m,t=a f=3 1\nm,t=b f=5 3")),
		"a text":               n.stored("m", merge("m,t=a f=1,s=\"y\" 1\nm,t=b f=2 2", second)),
		"a tag":                n.stored("m", merge(first, "m,t=a f=3 1\nm,t=a f=4 3")),
		"a time":               n.stored("m", merge(first, "m,t=a f=3 1\nm,t=b f=4 4")),
		"a field":              n.stored("m", merge(first, "m,t=a f=3 1\nm,t=b g=4 3")),
		"a version":            n.stored("m", merge(first, "m,t=a f=3 1", "m,t=b f=4 3")),
		"the overwritten wins": n.stored("m", merge(second, first)),
		"the overwritten stay": slices.Concat(n.stored("m", merge(first)), n.stored("m", merge(first, second))),
		"no versions":          {{Key: inputs[0].Key, Bytes: inputs[0].Bytes, Table: "m", Span: inputs[0].Span}, {Key: inputs[1].Key, Bytes: inputs[1].Bytes, Table: "m", Span: inputs[1].Span}},
		"another table":        n.stored("other", honest),
		"too few stripes":      misplaced,
	} {
		if n.executor.Compare(t.Context(), n, inputs, outputs) == nil {
			t.Errorf("%s: it passes", forgery)
		}
	}
}

func TestAComparisonWaitsForRoomForWhatItsFilesDecodeTo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const free = rowCopies * leastPileBytes
		n := newFakeNode()
		writeFlags(t, n, 5000)
		compare := func(table string) error {
			inputs := n.filesOf(table, model.AllTime())
			output, err := n.executor.Rewrite(t.Context(), n, inputs)
			if err != nil || bytesOf(inputs) > 1<<19 {
				t.Fatalf("%d bytes: %v", bytesOf(inputs), err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return n.executor.Compare(ctx, n, inputs, n.stored(table, output))
		}
		if err := compare("flags"); err != nil || !n.executor.comparing.TryAcquire(allComparisonsBytes-free) {
			t.Fatalf("with room it fails, or keeps it: %v", err)
		}
		if ofFlags, ofFew := compare("flags"), compare("few"); !errors.Is(ofFlags, context.DeadlineExceeded) || ofFew != nil {
			t.Errorf("with little room, a million flags: %v; one point: %v", ofFlags, ofFew)
		}
	})
}

func TestAComparisonOfLongSeriesKeepsToItsReservation(t *testing.T) {
	need.Long(t)
	n, long := newFakeNode(), strings.Repeat("x", 1300)
	n.mustWrite(t, "m,"+names(0, "1")+" f=1 0")
	for first := 0; first < 40_000; first += 2000 {
		var lines strings.Builder
		for i := first; i < first+2000; i++ {
			fmt.Fprintf(&lines, "m,a=%s%d,b=%s%d,c=%s%d f=1 %d\n", long, i%40, long, i/40%40, long, i/1600, i)
		}
		n.mustWrite(t, lines.String())
	}
	r := n.executor.newRewrite(n, n.files, model.Budget{})
	release, err := n.executor.reserveComparison(t.Context(), r, n.files)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	piles := &largestPile{}
	if err := r.copyTo(t.Context(), piles); err != nil || piles.cells != 40_000+1 || n.executor.comparing.TryAcquire(allComparisonsBytes-int64(piles.bytes)) {
		t.Errorf("a pile of %d bytes was not reserved, or %d points are too few: %v", piles.bytes, piles.cells, err)
	}
}

type largestPile struct {
	digest
	bytes int
}

func (l *largestPile) orderOf(pile *points.Pile, within model.Span) points.Order {
	l.bytes, l.seed = max(l.bytes, pile.Size()), seriesSeed
	return l.digest.orderOf(pile, within)
}

func TestRowsOutsideTheBoundsOfTheirFooterAreFound(t *testing.T) {
	n := newFakeNode()
	n.mustWrite(t, "m,t=b f=1 1\nm,t=c f=1 2")
	file := &n.files[0]
	footer, err := reading.Open(t.Context(), n, file)
	if err != nil {
		t.Fatal(err)
	}
	for forgery, spoil := range map[string]func(*points.Vectors){
		"":           func(*points.Vectors) {},
		"a time":     func(v *points.Vectors) { v.Times[0] = 3 },
		"a low tag":  func(v *points.Vectors) { v.Tags[0].Values[v.Tags[0].Of[0]] = "a" },
		"a high tag": func(v *points.Vectors) { v.Tags[0].Values[v.Tags[0].Of[0]] = "d" },
	} {
		g := &reading.Group{Span: footer.Spans()[0], Decoded: new(reading.Decoded)}
		if err := footer.Group(0, parquetfile.Projection{}).Read(t.Context(), &g.Vectors); err != nil {
			t.Fatal(err)
		}
		if spoil(&g.Vectors); (checkBounds(g, file, footer) == nil) != (forgery == "") {
			t.Errorf("%q is misjudged", forgery)
		}
	}
}
