package spans

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/model"
)

func TestATimelineEqualsAMapOfInstants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const reach = 40
		line, want := Timeline{}, map[int64]uint64{}
		draw := func() model.Span {
			start := rapid.Int64Range(-reach, reach).Draw(t, "min")
			return model.Span{Min: start, Max: rapid.Int64Range(start, reach).Draw(t, "max")}
		}
		for step := range uint64(30) {
			span, index := draw(), step+1
			if rapid.Bool().Draw(t, "cut") {
				line.Cut(span)
				index = 0
			} else {
				line.Put(Stretch{Span: span, Index: index})
			}
			for i := span.Min; i <= span.Max; i++ {
				want[i] = index
			}

			asked, size := draw(), rapid.Int64Range(1, 7).Draw(t, "window")
			asked = Align(asked, size)
			free := map[int64]bool{}
			for gap := range line.Gaps(asked, size) {
				for i := gap.Min; i <= gap.Max; i++ {
					free[i] = true
				}
			}
			for i := asked.Min; i <= asked.Max; i++ {
				if got, _ := line.First(model.Span{Min: i, Max: i}); got.Index != want[i] {
					t.Fatalf("at %d: index %d, want %d", i, got.Index, want[i])
				}
				if free[i] == line.Overlaps(Window(i, size)) {
					t.Fatalf("at %d: in a gap is %v", i, free[i])
				}
			}
		}
	})
}
