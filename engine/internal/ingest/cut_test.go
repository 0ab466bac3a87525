package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// oneSeries has a point at each step up to a time.
func oneSeries(count int, step time.Duration, until time.Time) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, "m f=1 %d\n", until.Add(-time.Duration(i)*step).UnixNano())
	}
	return text.String()
}

func TestABatchOfAnExportTakesFewFiles(t *testing.T) {
	t.Parallel()
	const lines = 5000
	for _, window := range []time.Duration{0, time.Second, time.Minute, 7 * time.Minute, 24 * time.Hour} {
		for _, step := range []time.Duration{time.Second, 10 * time.Second, time.Minute, 5 * time.Minute, time.Hour} {
			n := newFakeNode()
			n.AtLevel, n.Rules.Window = 6, window
			n.MustWrite(t, oneSeries(lines, step, time.Unix(1.7e9, 0)))
			if count := n.Total(t, "m", "f").Count; len(n.Files) > 8 || count != lines {
				t.Errorf("a point every %v under windows of %v: %d files hold %d", step, window, len(n.Files), count)
			}
		}
	}
}

func TestASmallBackfillTakesAFileForEachWindow(t *testing.T) {
	n := newFakeNode()
	n.AtLevel, n.Rules.Window = 6, time.Minute
	if n.MustWrite(t, oneSeries(60, time.Minute, n.Now())); len(n.Files) != 60 {
		t.Errorf("%d files", len(n.Files))
	}
}

func TestNoFileOfABackfillOutlivesAShortRetention(t *testing.T) {
	n := newFakeNode()
	n.AtLevel, n.Rules.Window, n.Rules.Cutoff = 6, time.Minute, n.Now().Add(-48*time.Hour).UnixNano()
	n.MustWrite(t, oneSeries(1440, time.Minute, n.Now()))
	if len(n.Files) > 25 || slices.ContainsFunc(n.Files, func(f model.File) bool { return f.Span.Max-f.Span.Min >= int64(time.Hour) }) {
		t.Errorf("%d files, or one of over an hour", len(n.Files))
	}
}

// A file makes due each window that it spans, but for those within one of its gaps.
func TestAFlushMakesDueJustTheWindowsThatItHasPointsIn(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const size, windows = 10, 3000
		n := newFakeNode()
		n.AtLevel, n.Rules.Window = 6, size
		n.Rules.Door = frozen{{Min: 1005, Max: 1024}}
		var text strings.Builder
		hasPoint := map[int64]bool{}
		for i, first := range rapid.SliceOfN(rapid.Int64Range(-windows*size/2, windows*size/2), 1, 50).Draw(t, "starts") {
			step := rapid.Int64Range(1, 4*size).Draw(t, "step")
			for at := first; at < first+step*int64(1+i%20); at += step {
				if at < 1000 || at >= 1030 {
					hasPoint[points.WindowStart(at, size)] = true
					fmt.Fprintf(&text, "m,s=%d f=1 %d\n", i, at)
				}
			}
		}
		if rapid.Bool().Draw(t, "in bulk") {
			for series := range rowsPerFile {
				fmt.Fprintf(&text, "m,other=%d f=1 0\n", series)
			}
			hasPoint[0] = true
		}
		n.MustWrite(t, text.String())
		due := map[int64]bool{}
		for _, file := range n.Files {
			for start := points.WindowStart(file.Span.Min, size); start <= file.Span.Max; start += size {
				if !slices.ContainsFunc(file.Gaps, func(gap model.Span) bool { return gap.Covers(model.Span{Min: start, Max: start + size - 1}) }) {
					due[start] = true
				}
			}
		}
		if fmt.Sprint(due) != fmt.Sprint(hasPoint) {
			t.Fatalf("%d files make %d windows due, and %d have points", len(n.Files), len(due), len(hasPoint))
		}
	})
}

func TestAFlushWithTooManyGapsNamesTheLongest(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	n.AtLevel, n.Rules.Window = 6, time.Second
	const lines, far = 2 * model.MaxChangeGaps, 100
	until := time.Unix(1.7e9, 0)
	n.MustWrite(t, oneSeries(lines, time.Minute, until)+oneSeries(far, 2*time.Minute, until.Add(-lines*time.Minute)))
	var named, long int
	for _, file := range n.Files {
		for _, gap := range file.Gaps {
			if named++; gap.Max-gap.Min > int64(time.Minute) {
				long++
			}
		}
	}
	if count := n.Total(t, "m", "f").Count; count != lines+far || named != model.MaxChangeGaps || long < far-2 {
		t.Errorf("%d points, with %d gaps, of which %d are long", count, named, long)
	}
}
