package state

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// keptMarks allows for a few audits at once.
const keptMarks = 8

// EncodeMark returns the command at which every replica notes its own Hash. Replicas are seldom at
// the same index, so that is how they can be compared.
func EncodeMark(id model.ID) []byte {
	return mustEncode(&logpb.Command{Id: id[:], Kind: &logpb.Command_Mark{Mark: &logpb.Mark{}}})
}

func (s *State) mark() {
	view := s.View()
	mark := &logpb.Mark{Index: s.position.Index, Hash: view.Hash()}
	if !s.follows() {
		mark.VerdictHash = new(view.VerdictHash())
	}
	s.marks = append(slices.Clone(s.marks[max(0, len(s.marks)+1-keptMarks):]), mark)
}

// MarkAt returns what was noted at a recent mark, or nil. It must not be modified.
func (v *View) MarkAt(index uint64) *logpb.Mark {
	for _, mark := range v.marks {
		if mark.Index == index {
			return mark
		}
	}
	return nil
}
