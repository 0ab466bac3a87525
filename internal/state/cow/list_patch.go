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
	if len(before) == len(after) && len(after) > 0 && &before[0] == &after[0] {
		return KeepAll(len(after))
	}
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

// KeepAll returns the patch that leaves a list of some length as it is, which must not be zero.
func KeepAll(length int) *logpb.ListPatch {
	return &logpb.ListPatch{Pieces: []*logpb.ListPatch_Piece{{Count: uint32(length)}}}
}

// KeepsAll reports whether a patch is such a one.
func KeepsAll(patch *logpb.ListPatch, length int) bool {
	pieces := patch.GetPieces()
	return len(pieces) == 1 && length > 0 && pieces[0].GetFrom() == 0 && int(pieces[0].GetCount()) == length
}

// PatchList undoes DiffList, and leaves the earlier list as it is.
func PatchList[M any, R record[M]](before []R, patch *logpb.ListPatch) ([]R, error) {
	return PatchListOf(before, patch, func(r R) R { return r })
}

// PatchListOf is PatchList for items that are made of the records.
func PatchListOf[T, M any, R record[M]](before []T, patch *logpb.ListPatch, itemOf func(R) T) (after []T, _ error) {
	if KeepsAll(patch, len(before)) {
		return before, nil
	}
	if len(patch.GetPieces()) > 0 {
		after = make([]T, 0, len(before)+len(patch.GetPieces()))
	}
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
		after = append(after, itemOf(r))
	}
	return after, nil
}
