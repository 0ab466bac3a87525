package reading

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

func TestAFileThatSharesItsDeletesHidesWhatItWouldWithItsOwn(t *testing.T) {
	const instants, turbines = 50, 40
	r := rand.New(rand.NewPCG(1, 1))
	drawSpan := func(longest int64) model.Span {
		from := r.Int64N(instants)
		return model.Span{Min: from, Max: from + r.Int64N(longest)}
	}
	shared := &model.SharedDeletes{}
	for index := range uint64(100) {
		d := model.Delete{Index: index + 1, Span: drawSpan(3)}
		switch kind := r.IntN(20); {
		case kind == 0:
			d.Tags = map[string]string{"site": ""}
		case kind < 4:
			d.TagKey, d.Tags = "key", map[string]string{"turbine": model.HashTag("key", fmt.Sprint(r.IntN(turbines)))}
		case kind < 19:
			d.Tags = map[string]string{"turbine": fmt.Sprint(r.IntN(turbines))}
		}
		shared.List = append(shared.List, d)
	}
	digests := map[uint64]string{}
	for range 300 {
		file := model.File{Span: drawSpan(10), Shared: shared, PendingDeletes: shared.List[r.IntN(100):]}
		if r.IntN(4) == 0 {
			file.Expired = []model.Span{drawSpan(3)}
		}
		hider, allHidden := (*Hider)(nil).For(&file), true
		for at := file.Span.Min; at <= file.Span.Max; at++ {
			for turbine := range turbines {
				series := points.Series(fmt.Sprint("turbine=", turbine))
				want := file.Hides(at, series.Tag)
				if got := hider != nil && hider.Touches(series, model.Span{Min: at, Max: at}); got != want {
					t.Fatalf("%s at %d is hidden (%v) in %+v", series, at, got, file)
				}
				allHidden = allHidden && want
			}
		}
		if AllHidden(&file) && !allHidden {
			t.Fatalf("all of %+v is said to be hidden", file)
		}
		bearing := fmt.Sprint(slices.DeleteFunc(slices.Clone(file.PendingDeletes), func(d model.Delete) bool { return !d.Span.Overlaps(file.Span) }))
		if other, known := digests[DeletesDigest(&file)]; known && other != bearing {
			t.Fatalf("%s and %s have one digest", bearing, other)
		}
		digests[DeletesDigest(&file)] = bearing
	}
}
