package tables

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const instants = 20

func drawSpan(r *rand.Rand) model.Span {
	from := r.Int64N(instants)
	return model.Span{Min: from, Max: from + r.Int64N(instants-from)}
}

// drawDelete returns a hidden one, or now and then one of the other kinds.
func drawDelete(r *rand.Rand, index uint64) PendingDelete {
	span := drawSpan(r)
	d := &logpb.RowDelete{Index: index, MinTime: span.Min, MaxTime: span.Max, FinalIndex: notFinal}
	d.Tags = []*logpb.RowDelete_Tag{{Name: "turbine", Value: fmt.Sprint(index)}}
	switch r.IntN(100) {
	case 0:
		d.FinalIndex = 0
	case 1:
		d.FinalIndex = index + r.Uint64N(50)
	case 2:
		d.Shard = new("1")
	case 3:
		d.After = r.Uint64N(index)
	case 4:
		d.Spared = [][]byte{model.ID{1}.Bytes()}
	}
	return pendingDelete(d)
}

func TestEachWayToAnnotateAFileHidesWhatALookAtEachDeleteWould(t *testing.T) {
	r, shared := rand.New(rand.NewPCG(1, 1)), 0
	for range 50 {
		var h hiding
		for index := range uint64(100) {
			h.setDeletes(append(h.Deletes, drawDelete(r, index+1)))
		}
		for range 20 {
			want := model.File{ID: model.ID{byte(r.IntN(2))}, Shard: fmt.Sprint(r.IntN(2)), Span: drawSpan(r), Index: r.Uint64N(100), Cleaned: r.Uint64N(100)}
			exact, final, wide := want, want, want
			for _, d := range h.Deletes {
				if d.Touches(&want) {
					want.PendingDeletes = append(want.PendingDeletes, d.Delete)
				}
			}
			h.Annotate(&exact)
			h.AnnotateFinal(&final)
			wantFinal := slices.DeleteFunc(slices.Clone(want.PendingDeletes), func(d model.Delete) bool { return d.Revocable })
			if !slices.Equal(indexesOf(exact.PendingDeletes), indexesOf(want.PendingDeletes)) || !slices.Equal(indexesOf(final.PendingDeletes), indexesOf(wantFinal)) {
				t.Fatalf("%+v has %v, and of those %v are final", want, indexesOf(exact.PendingDeletes), indexesOf(final.PendingDeletes))
			}
			if !h.AnnotateShared(&wide) {
				continue
			}
			shared++
			// An indexing reader goes by no shard, so a delete of another must not be in the list.
			overlapping := slices.DeleteFunc(slices.Clone(wide.PendingDeletes), func(d model.Delete) bool { return !d.Span.Overlaps(want.Span) })
			if _, isTail := wide.SharedFrom(); !isTail || !slices.Equal(indexesOf(overlapping), indexesOf(want.PendingDeletes)) {
				t.Fatalf("%+v shares %v", want, indexesOf(wide.PendingDeletes))
			}
		}
	}
	if shared < 100 {
		t.Errorf("only %d files shared their deletes", shared)
	}
}

func indexesOf(deletes []model.Delete) (indexes []uint64) {
	for _, d := range deletes {
		indexes = append(indexes, d.Index)
	}
	return indexes
}
