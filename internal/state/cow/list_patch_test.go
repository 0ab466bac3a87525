package cow

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

func TestAListPatchHoldsOnlyTheRecordsThatAreNew(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var before, after []*logpb.Revocable
		fresh := 0
		for index := range random.Uint64N(12) {
			old, changed := &logpb.Revocable{Index: index}, &logpb.Revocable{Index: index, Due: 1}
			switch random.IntN(6) {
			case 0:
				before = append(before, old)
			case 1:
				after, fresh = append(after, old), fresh+1
			case 2:
				before, after, fresh = append(before, old), append(after, changed), fresh+1
			default:
				before, after = append(before, old), append(after, old)
			}
		}
		patch := DiffList(before, after, (*logpb.Revocable).GetIndex)
		got, err := PatchList(before, patch)
		if err != nil || !slices.EqualFunc(got, after, func(a, b *logpb.Revocable) bool { return proto.Equal(a, b) }) {
			t.Fatalf("%v became %v, %v; want %v", before, got, err, after)
		}
		if encoded := len(Without(patch.Pieces, func(p *logpb.ListPatch_Piece) bool { return p.Count > 0 })); encoded != fresh {
			t.Fatalf("it encodes %d records, of which %d are new", encoded, fresh)
		}
		if _, err := PatchList([]*logpb.Revocable{}, patch); fresh < len(after) && !errors.Is(err, ErrMisfit) {
			t.Fatalf("it fits an empty list: %v", err)
		}
	}
}
