package executor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestNoForgedMergeComparesEqual(t *testing.T) {
	const first, second = "m,t=a f=1,s=\"x\" 1\nm,t=b f=2 2", "m,t=a f=3 1\nm,t=b f=4 3"
	n := newFakeNode()
	n.MustWrite(t, first)
	n.MustWrite(t, second)
	inputs := slices.Clone(n.Files)
	merge := func(writes ...string) model.Output {
		forger := newFakeNode()
		for _, text := range writes {
			forger.MustWrite(t, text)
		}
		output, err := forger.Executor.Rewrite(t.Context(), forger, forger.Files)
		if err != nil {
			t.Fatal(err)
		}
		return output
	}
	honest := merge(first, second)
	if err := n.Executor.Compare(t.Context(), n, inputs, n.Stored("m", honest)); err != nil {
		t.Fatalf("the honest merge: %v", err)
	}
	misplaced := n.Stored("m", honest)
	misplaced[0].Striping = model.Striping{Tag: "t", Stripes: model.StripeOf("a")}
	for forgery, outputs := range map[string][]model.File{
		"no output":            nil,
		"a row is dropped":     n.Stored("m", merge(first, "m,t=a f=3 1")),
		"a row is added":       n.Stored("m", merge(first, second+"\nm,t=c f=4 3")),
		"a value":              n.Stored("m", merge(first, "m,t=a f=3 1\nm,t=b f=5 3")),
		"a text":               n.Stored("m", merge("m,t=a f=1,s=\"y\" 1\nm,t=b f=2 2", second)),
		"a tag":                n.Stored("m", merge(first, "m,t=a f=3 1\nm,t=a f=4 3")),
		"a time":               n.Stored("m", merge(first, "m,t=a f=3 1\nm,t=b f=4 4")),
		"a field":              n.Stored("m", merge(first, "m,t=a f=3 1\nm,t=b g=4 3")),
		"a version":            n.Stored("m", merge(first, "m,t=a f=3 1", "m,t=b f=4 3")),
		"the overwritten wins": n.Stored("m", merge(second, first)),
		"the overwritten stay": slices.Concat(n.Stored("m", merge(first)), n.Stored("m", merge(first, second))),
		"no versions":          {{Key: inputs[0].Key, Bytes: inputs[0].Bytes, Table: "m", Span: inputs[0].Span}, {Key: inputs[1].Key, Bytes: inputs[1].Bytes, Table: "m", Span: inputs[1].Span}},
		"another table":        n.Stored("other", honest),
		"too few stripes":      misplaced,
	} {
		if n.Executor.Compare(t.Context(), n, inputs, outputs) == nil {
			t.Errorf("%s: it passes", forgery)
		}
	}
}

func TestAComparisonWaitsForRoomForWhatItsFilesDecodeTo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const free = rowCopies * leastPileBytes
		n := newFakeNode()
		n.WriteFlags(t, 5000)
		compare := func(table string) error {
			inputs := n.FilesOf(table, model.AllTime())
			output, err := n.Executor.Rewrite(t.Context(), n, inputs)
			if err != nil || bytesOf(inputs) > 1<<19 {
				t.Fatalf("%d bytes: %v", bytesOf(inputs), err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return n.Executor.Compare(ctx, n, inputs, n.Stored(table, output))
		}
		if err := compare("flags"); err != nil || n.Held(model.CheckMemory) > 0 {
			t.Fatalf("with room it fails, or keeps it: %v", err)
		}
		n.LeaveRoom(model.CheckMemory, free)
		if ofFlags, ofFew := compare("flags"), compare("few"); !errors.Is(ofFlags, context.DeadlineExceeded) || ofFew != nil {
			t.Errorf("with little room, a million flags: %v; one point: %v", ofFlags, ofFew)
		}
	})
}

func TestAComparisonOfLongSeriesKeepsToItsReservation(t *testing.T) {
	need.Long(t)
	n, long := newFakeNode(), strings.Repeat("x", 1300)
	n.MustWrite(t, "m,"+enginetest.Names(0, "1")+" f=1 0")
	for first := 0; first < 40_000; first += 2000 {
		var lines strings.Builder
		for i := first; i < first+2000; i++ {
			fmt.Fprintf(&lines, "m,a=%s%d,b=%s%d,c=%s%d f=1 %d\n", long, i%40, long, i/40%40, long, i/1600, i)
		}
		n.MustWrite(t, lines.String())
	}
	r := n.Executor.newRewrite(n, n.Files, model.Budget{})
	held, _, err := n.Executor.reserveComparison(t.Context(), r, n.Files)
	if err != nil {
		t.Fatal(err)
	}
	defer held.Release()
	piles := &largestPile{digestDestination: digestDestination{digest: newDigestKey().newDigest(bands{})}}
	if err := r.copyWithin(t.Context(), model.AllTime(), piles); err != nil || piles.cells != 40_000+1 || held.Bytes() <= int64(piles.bytes) {
		t.Errorf("a pile of %d bytes was not reserved, or %d points are too few: %v", piles.bytes, piles.cells, err)
	}
}

type largestPile struct {
	digestDestination
	bytes int
}

func (l *largestPile) orderOf(pile *points.Pile, within model.Span) points.Order {
	l.bytes = max(l.bytes, pile.Size())
	return l.digestDestination.orderOf(pile, within)
}

func TestRowsOutsideTheBoundsOfTheirFooterAreFound(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, "m,t=b f=1 1\nm,t=c f=1 2")
	file := &n.Files[0]
	footer, err := reading.Open(t.Context(), n, file)
	if err != nil {
		t.Fatal(err)
	}
	for forgery, spoil := range map[string]func(*points.Vectors){
		"":            func(*points.Vectors) {},
		"a time":      func(v *points.Vectors) { v.Times[0] = 3 },
		"a tag twice": func(v *points.Vectors) { v.Tags = append(v.Tags, v.Tags[0]) },
		"a low tag":   func(v *points.Vectors) { v.Tags[0].Values[v.Tags[0].Of[0]] = "a" },
		"a high tag":  func(v *points.Vectors) { v.Tags[0].Values[v.Tags[0].Of[0]] = "d" },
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
