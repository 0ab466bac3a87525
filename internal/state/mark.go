package state

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/logpb"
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
	mark := &logpb.Mark{Index: s.position.Index, Hash: s.View().Hash()}
	s.marks = append(slices.Clone(s.marks[max(0, len(s.marks)+1-keptMarks):]), mark)
}

// HashAt returns the hash that was noted at a recent mark.
func (v *View) HashAt(index uint64) (uint64, bool) {
	for _, mark := range v.marks {
		if mark.Index == index {
			return mark.Hash, true
		}
	}
	return 0, false
}
