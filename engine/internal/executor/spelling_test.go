package executor

import (
	"context"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// writeOtherTags writes a point that makes the table's tags sparse.
func writeOtherTags(t *testing.T, n *fakeNode, at int) {
	line := "m"
	for i := range 40 {
		line += fmt.Sprintf(",k%d=1", i)
	}
	n.MustWrite(t, fmt.Sprintf("%s f=1 %d", line, at))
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
	digestDestination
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
		n.WriteLongSeries(t, c.at)
		writeOtherTags(t, n, c.other)
		var got scale
		err := n.Executor.newRewrite(n, n.FilesOf("m", model.AllTime()), model.Budget{Memory: memory}).copyWithin(t.Context(), model.AllTime(), &got)
		if err != nil || got.rows != enginetest.LongSeries+1 || got.heaviest > 3*memory {
			t.Errorf("%s: %d rows, with up to %d bytes of tags at once: %v", name, got.rows, got.heaviest, err)
		}
	}
}

func TestLongSeriesInAFileOfManyTagsAreNotDecodedWhole(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	n.WriteLongSeries(t, func(i int) int { return i })
	writeOtherTags(t, n, 1e6)
	n.Executor.pileBytes = 100 << 10 // The long series get a row group to themselves.
	n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
	n.EachGroup(t, "m", func(rows *points.Vectors) {
		if bytes := tagBytes(rows); bytes > 1<<20 {
			t.Errorf("%d rows decode to %d bytes of tags", len(rows.Times), bytes)
		}
	})
	if got := n.Total(t, "m", "f"); got.Count != enginetest.LongSeries+1 {
		t.Errorf("the merged file has %v", got)
	}
}

func TestAMergeThatTurnsToWholeSeriesKeepsTheLastValueOfEachPoint(t *testing.T) {
	need.Long(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		n, last := newFakeNode(), map[string]int{}
		n.Executor.pileBytes = rapid.Int64Range(1500, 8000).Draw(t, "memory")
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
			if n.MustWrite(t, lines); rapid.IntRange(0, 3).Draw(t, "merge") == 0 {
				n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
			}
		}
		n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
		sum := 0
		for _, value := range last {
			sum += value
		}
		if got, rows := n.Total(t, "m", "f"), n.FilesOf("m", model.AllTime())[0].Rows; int(rows) != len(last) || int(got.Count) != len(last) || int(got.Sum) != sum {
			t.Fatalf("%d rows hold %v, in place of %d points that sum to %d", rows, got, len(last), sum)
		}
	})
}
