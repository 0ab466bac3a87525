package spans

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/model"
)

// dotted returns a timeline of so many stretches, with gaps between them.
func dotted(stretches int64) (line Timeline) {
	for i := range stretches {
		line.Put(Stretch{Span: model.Span{Min: 10 * i, Max: 10*i + 5}, Index: 1})
	}
	return line
}

// viewOf keeps a timeline as it is, as a view of the state does.
func viewOf(line *Timeline) Timeline {
	view := *line
	line.Share()
	return view
}

func TestADiffOfWhatHasChangedIsThatOfTheWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stretches := rapid.Int64Range(fewStretches-4, 4*fewStretches).Draw(t, "stretches")
		line := dotted(stretches)
		views, span := []Timeline{viewOf(&line)}, line.hot.Span
		for index := range uint64(40) {
			if rapid.Bool().Draw(t, "elsewhere") {
				start := rapid.Int64Range(0, 10*stretches).Draw(t, "min")
				span = model.Span{Min: start, Max: start + rapid.Int64Range(0, 25).Draw(t, "length")}
			}
			switch s := (Stretch{Span: span, Index: index + 2}); rapid.IntRange(0, 2).Draw(t, "change") {
			case 0:
				line.Cut(span)
			case 1:
				line.Put(s)
			default:
				line.Blend(s)
			}
			before := rapid.SampledFrom(views).Draw(t, "view")
			stranger := before
			stranger.last = nil
			patch := line.Diff(&before)
			if whole := line.Diff(&stranger); !proto.Equal(patch, whole) {
				t.Fatalf("got %v, want %v", patch, whole)
			}
			before.Share()
			if before.Patch(patch); !slices.Equal(slices.Collect(before.Within(model.AllTime())), slices.Collect(line.Within(model.AllTime()))) {
				t.Fatalf("%v makes another timeline", patch)
			}
			views = append(views, viewOf(&line))
		}
	})
}

func TestADiffReadsOnlyWhatHasChanged(t *testing.T) {
	const stretches, batches = 40_000, 20_000
	line, read := dotted(stretches), 0
	for i := range int64(batches) {
		before := viewOf(&line)
		line.Cut(model.Span{Min: 10 * i, Max: 10*i + 2})
		for _, span := range line.changedSince(&before) {
			read += len(slices.Collect(before.Within(span)))
		}
	}
	if read > 2*stretchesPerChange*batches {
		t.Errorf("%d changes took %d stretches to compare", batches, read)
	}
}
