package turbines_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
)

func TestEveryShapeSendsEachPointOnce(t *testing.T) {
	for _, shape := range turbines.Shapes() {
		feed := turbines.Feed{Shape: shape, Table: "m", Seed: 1, Gateways: 3, Start: 1e18}
		lines := map[turbines.Line]bool{}
		for _, post := range slices.Concat(feed.Posts(0), feed.Posts(1)) {
			for line := range feed.Lines(post) {
				if lines[line] = true; line.Time < feed.Start || line.Time >= post.Due {
					t.Fatalf("%s: %+v is in %+v", shape.Name, line, post)
				}
			}
			if text := feed.AppendPost(nil, post); !bytes.Equal(text, feed.AppendPost(nil, post)) || bytes.Count(text, []byte(".")) != turbines.PointsPerPost {
				t.Fatalf("%s: a post must repeat from the seed, and have all of its points", shape.Name)
			}
		}
		if points := len(lines) * len(shape.Fields); points != 6*turbines.PointsPerPost {
			t.Errorf("%s: %d points", shape.Name, points)
		}
	}
}

func TestAPostSpellsItsLinesInAnotherOrder(t *testing.T) {
	for _, shape := range turbines.Shapes() {
		feed := turbines.Feed{Shape: shape, Table: "m", Seed: 1, Gateways: 3, Start: 1e18, Smooth: true}
		post := feed.Posts(5)[2]
		var want []string
		for line := range feed.Lines(post) {
			want = append(want, string(feed.AppendLine(nil, line)))
		}
		got := slices.Collect(strings.Lines(string(feed.AppendPost(nil, post))))
		if slices.Equal(got, want) || !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Errorf("%s: the post begins with %q, and its lines with %q", shape.Name, got[0], want[0])
		}
	}
}

func BenchmarkAppendPost(b *testing.B) {
	for _, shape := range turbines.Shapes() {
		b.Run(shape.Name, func(b *testing.B) {
			feed := turbines.Feed{Shape: shape, Table: "farm", Gateways: 140, Start: 1e18, Smooth: true}
			var text []byte
			for n := 0; b.Loop(); n++ {
				text = feed.AppendPost(text[:0], turbines.Post{Gateway: n % 140, Second: n, Due: int64(n)})
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/turbines.PointsPerPost, "ns/point")
		})
	}
}
