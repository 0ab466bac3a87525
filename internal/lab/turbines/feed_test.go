package turbines_test

import (
	"bytes"
	"slices"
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
