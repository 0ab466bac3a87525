package points

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestPartsAreReadAsTheWholeIs(t *testing.T) {
	t.Parallel()
	entries := []string{
		"m f=1 1\n", "m f=1 1\r\n", strings.Repeat("m,t=a f=2 2\n", 40), "n g=1\n", "\n", "  \n", "# note\n", "# CONTEXT-DATABASE:d\n", "# DDL\nCREATE DATABASE d\n# DML\n",
		"m s=\"a\nm f=9 9\n\" 3\n", "m s=\"\\n\" 3\n", "m s=\"open\nm s=\"\" 1\n", "m f=NaN,g=1 4\n", "m f=\n", "closed f=1 1\n",
	}
	rapid.Check(t, func(t *rapid.T) {
		text := []byte(rapid.SampledFrom([]string{"", "\uFEFF"}).Draw(t, "mark") + strings.Join(rapid.SliceOfN(rapid.SampledFrom(entries), 0, 60).Draw(t, "entries"), ""))
		p := Parser{Precision: time.Nanosecond, Door: func(table string) func(int64) error {
			return func(int64) error { return map[string]error{"closed": ErrClosed}[table] }
		}}
		var want, got Batch
		want.Count(p.Parse(text))
		p.Rewind()
		for len(text) > 0 {
			bounds := Bounds{Bytes: rapid.IntRange(0, 100).Draw(t, "bytes"), Columns: rapid.SampledFrom([]int{1, math.MaxInt}).Draw(t, "columns")}
			atHand := min(len(text), bounds.Bytes+rapid.IntRange(100, 200).Draw(t, "ahead"))
			bounds.Last = atHand == len(text)
			part, length := p.ParsePart(text[:atHand], bounds)
			if part.Err != nil || length == 0 {
				t.Fatalf("%d bytes of %q: %v", length, text, part.Err)
			}
			got.Count(part)
			text = text[length:]
		}
		got.Counts, want.Counts = byTable(got.Counts), byTable(want.Counts)
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("in parts %+v, and whole %+v", got, want)
		}
	})
}

// byTable adds up the counts of each table, and puts them in order.
func byTable(counts []TableCount) (sums []TableCount) {
	slices.SortStableFunc(counts, func(a, b TableCount) int { return strings.Compare(a.Table, b.Table) })
	for _, count := range counts {
		if last := len(sums) - 1; last >= 0 && sums[last].Table == count.Table {
			sums[last].Taken += count.Taken
			sums[last].Refused += count.Refused
			sums[last].Cause = cmp.Or(sums[last].Cause, count.Cause)
		} else {
			sums = append(sums, count)
		}
	}
	return sums
}
