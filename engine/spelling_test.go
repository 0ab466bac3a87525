package engine

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// longSeries are made of 40 values of 1 KB. They take next to nothing in dictionaries, and 16 MB spelled out.
const longSeries = 20 * 20 * 20

func writeLongSeries(t *testing.T, n *fakeNode, at func(series int) int) {
	var lines strings.Builder
	for i := range longSeries {
		fmt.Fprintf(&lines, "m,a=%01000d,b=%01000d,c=%d f=1 %d\n", i%20, i/20%20, i/400, at(i))
	}
	n.mustWrite(t, lines.String())
}

// writeOtherTags writes a point that makes the table's tags sparse.
func writeOtherTags(t *testing.T, n *fakeNode, at int) {
	line := "m"
	for i := range 40 {
		line += fmt.Sprintf(",k%d=1", i)
	}
	n.mustWrite(t, fmt.Sprintf("%s f=1 %d", line, at))
}

func tagBytes(v *points.Vectors) (bytes int) {
	for _, tag := range v.Tags {
		for _, value := range tag.Values {
			bytes += len(value)
		}
	}
	return bytes
}

// scale is a destination that weighs what it is given.
type scale struct {
	digest
	rows, heaviest int
}

func (s *scale) write(_ context.Context, sorted *points.Sorted) error {
	s.rows, s.heaviest = s.rows+len(sorted.Times), max(s.heaviest, tagBytes(&sorted.Vectors))
	return nil
}

func TestAPileSpellsOutNoMoreSeriesThanItsMemoryHolds(t *testing.T) {
	t.Parallel()
	const memory = 2 << 20
	spread, together := func(i int) int { return 10 + i }, func(int) int { return 10 }
	for name, c := range map[string]struct {
		at    func(int) int
		other int
	}{"sparse tags first": {spread, 1}, "sparse tags last": {spread, 1e6}, "at one instant": {together, 1}} {
		n := newFakeNode()
		writeLongSeries(t, n, c.at)
		writeOtherTags(t, n, c.other)
		var got scale
		err := n.executor.newRewrite(n, n.filesOf("m", model.AllTime()), model.Budget{Memory: memory}).copyTo(t.Context(), &got)
		if err != nil || got.rows != longSeries+1 || got.heaviest > 3*memory {
			t.Errorf("%s: %d rows, with up to %d bytes of tags at once: %v", name, got.rows, got.heaviest, err)
		}
	}
}

func TestLongSeriesInAFileOfManyTagsAreNotDecodedWhole(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	writeLongSeries(t, n, func(i int) int { return i })
	writeOtherTags(t, n, 1e6)
	n.executor.rewriteBytes = 100 << 10 // The long series get a row group to themselves.
	n.mustRewrite(t, n.filesOf("m", model.AllTime()))
	n.eachGroup(t, "m", func(rows *points.Vectors) {
		if bytes := tagBytes(rows); bytes > 1<<20 {
			t.Errorf("%d rows decode to %d bytes of tags", len(rows.Times), bytes)
		}
	})
	if got := n.total(t, "m", "f"); got.Count != longSeries+1 {
		t.Errorf("the merged file has %v", got)
	}
}

func TestATallyStopsWithinTheRowGroupWhoseSeriesFillIt(t *testing.T) {
	t.Parallel()
	const memory = 2 << 20
	n := newFakeNode()
	writeLongSeries(t, n, func(i int) int { return i })
	counting := tally.New(tally.Config{Selection: reading.Selection{Span: model.AllTime()}, Memory: memory}, newAggregate(shape{span: model.AllTime()}, nil))
	err := counting.Add(t.Context(), reading.Reader{Objects: n, Cores: make(cores, 1)}, []*tally.Source{{File: n.filesOf("m", model.AllTime())[0]}})
	if _, halved := errors.AsType[*tally.TooLarge](err); !halved || counting.Size() > 2*memory {
		t.Errorf("it holds %d bytes: %v", counting.Size(), err)
	}
	n.mustRollUp(t, hourly("m", "hourly", memory))
	if got := n.total(t, "hourly", "f"); got.Count != longSeries {
		t.Errorf("the rollup has %v", got)
	}
}

func TestAMergeThatTurnsToWholeSeriesKeepsTheLastValueOfEachPoint(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		n, last := newFakeNode(), map[string]int{}
		n.executor.rewriteBytes = rapid.Int64Range(1500, 8000).Draw(t, "memory")
		for write := range rapid.IntRange(2, 6).Draw(t, "writes") {
			var lines string
			first := rapid.IntRange(0, 20).Draw(t, "first")
			for range rapid.IntRange(1, 20).Draw(t, "lines") {
				series, at := fmt.Sprint("m,a=", rapid.IntRange(0, 4).Draw(t, "a")), first+rapid.IntRange(0, 8).Draw(t, "time")
				for i := range rapid.SampledFrom([]int{0, 0, 0, 0, 0, 0, 0, 0, 0, 40}).Draw(t, "tags") {
					series += fmt.Sprintf(",k%d=1", i)
				}
				lines, last[fmt.Sprint(series, " ", at)] = lines+fmt.Sprintf("%s f=%d %d\n", series, write, at), write
			}
			if n.mustWrite(t, lines); rapid.IntRange(0, 3).Draw(t, "merge") == 0 {
				n.mustRewrite(t, n.filesOf("m", model.AllTime()))
			}
		}
		n.mustRewrite(t, n.filesOf("m", model.AllTime()))
		sum := 0
		for _, value := range last {
			sum += value
		}
		if got, rows := n.total(t, "m", "f"), n.filesOf("m", model.AllTime())[0].Rows; int(rows) != len(last) || int(got.Count) != len(last) || int(got.Sum) != sum {
			t.Fatalf("%d rows hold %v, in place of %d points that sum to %d", rows, got, len(last), sum)
		}
	})
}
