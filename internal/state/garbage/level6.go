package garbage

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// maxUnanswered bounds the keys that are remembered to have an upload on its way. The oldest are forgotten first.
const maxUnanswered = 1 << 14

// NoteUnanswered remembers which of a job's keys a request may still reach. Only level 6 sends two requests to one key.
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

// Unanswered returns those of some keys that NoteUnanswered remembers.
func (v *Bin) Unanswered(keys []string) (found []string) {
	hashes := slices.Sorted(slices.Values(v.unanswered))
	for _, key := range keys {
		if _, noted := slices.BinarySearch(hashes, xxhash.Sum64String(key)); noted {
			found = append(found, key)
		}
	}
	return found
}
