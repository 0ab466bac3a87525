package cow

import (
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// record is a pointer to a message that never changes once a view has it.
type record[M any] interface {
	*M
	proto.Message
}

// DiffList returns what makes a list of an earlier one. It encodes only the records that are new, if both are in order of key.
func DiffList[M any, R record[M]](before, after []R, key func(R) uint64) *logpb.ListPatch {
	patch, next := &logpb.ListPatch{}, 0
	var run *logpb.ListPatch_Piece
	for _, r := range after {
		for next < len(before) && before[next] != r && key(before[next]) < key(r) {
			next, run = next+1, nil
		}
		if next == len(before) || before[next] != r {
			patch.Pieces, run = append(patch.Pieces, &logpb.ListPatch_Piece{Record: Marshal(r)}), nil
			continue
		}
		if run == nil {
			run = &logpb.ListPatch_Piece{From: uint32(next)}
			patch.Pieces = append(patch.Pieces, run)
		}
		next, run.Count = next+1, run.Count+1
	}
	return patch
}

// PatchList undoes DiffList, and leaves the earlier list as it is.
func PatchList[M any, R record[M]](before []R, patch *logpb.ListPatch) (after []R, _ error) {
	for _, piece := range patch.GetPieces() {
		if uint64(piece.GetFrom())+uint64(piece.GetCount()) > uint64(len(before)) {
			return nil, ErrMisfit
		}
		if piece.GetCount() > 0 {
			after = append(after, before[piece.GetFrom():][:piece.GetCount()]...)
			continue
		}
		r := R(new(M))
		if err := proto.Unmarshal(piece.GetRecord(), r); err != nil {
			return nil, err
		}
		after = append(after, r)
	}
	return after, nil
}
