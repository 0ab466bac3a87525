package garbage

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// maxUnanswered bounds the keys that are remembered to have an upload on its way. The oldest are forgotten first.
const maxUnanswered = 1 << 14

// NoteUnanswered keeps a record that only the release of level 6 makes and reads, so that its replicas and these have one state.
func (s *State) NoteUnanswered(job *logpb.Job, keys []string) {
	var hashes []uint64
	for _, key := range job.Outputs {
		if slices.Contains(keys, key) {
			hashes = append(hashes, xxhash.Sum64String(key))
		}
	}
	if len(hashes) > 0 {
		all := slices.Concat(s.unanswered, hashes)
		s.unanswered = all[max(0, len(all)-maxUnanswered):]
	}
}
