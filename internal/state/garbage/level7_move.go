package garbage

import (
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// A state below level 8 has no place for a move. So the restore does at once, in the records of that level, what would later follow from one.

// RememberKept remembers for good every original that is not handed over. It takes the files outside the cluster's folder.
func (s *State) RememberKept(files iter.Seq[model.File]) {
	var originals []Tombstone
	for t := range s.outliving() {
		originals = append(originals, Tombstone{Key: t.Key, Burial: &logpb.Burial{Table: t.Burial.GetTable(), Original: t.Burial.GetOriginal()}})
	}
	for file := range files {
		original := keptOriginal(&file, false)
		original.Meta = file.Meta
		originals = append(originals, Tombstone{Key: file.Key, Burial: &logpb.Burial{Table: file.Table, Original: original}})
	}
	known := map[string]bool{}
	for t := range tombstonesIn(s.condemned) {
		known[t.Key] = true
	}
	for _, t := range originals {
		if model.IsKept(t.Key) && !known[t.Key] && !t.Burial.Original.GetLost() {
			known[t.Key] = true
			s.pushTombstone(&s.condemned, t)
			s.adoptions = &logpb.Adoptions{Last: s.LastAdoption(), Count: s.adoptions.GetCount() + 1}
		}
	}
}

// BuryCarried condemns those among the keys of carried originals that none of some files needs, and no tombstone. No pass of the
// sweep counts before they are deleted.
func (s *State) BuryCarried(keys []string, files iter.Seq[model.File], clock jobs.Clock) {
	needed := map[string]bool{}
	need := func(key string) {
		if alias, adopted := model.ParseAlias(key); adopted {
			needed[model.CarriedPrefix+alias.ID.String()] = true
		}
	}
	for file := range files {
		need(file.Key)
	}
	dead, _ := s.DeadKeys()
	for key := range dead {
		need(key)
	}
	for _, key := range keys {
		if !needed[key] {
			s.buryKey(key, nil, clock)
			s.sweep = proto.CloneOf(s.sweep)
			s.sweep.Condemned = s.tombstones.End()
		}
	}
}
