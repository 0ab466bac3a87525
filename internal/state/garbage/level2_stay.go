package garbage

import (
	"iter"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// A stay stands in for a hold in a restored state below level 3, which can have none. It is a tombstone at the front
// of the queue that names no object, and whose grace starts when the hold ends. Every release collects in order, and
// deletes in no other way, so until then none deletes anything.
const stayPrefix = model.OwnPrefix + "backups/stays/"

func stayKey(id []byte) string { return stayPrefix + model.ID(id).String() }

// stays yields those at the front of the queue. There are no others.
func (v *Bin) stays() iter.Seq[Tombstone] {
	return func(yield func(Tombstone) bool) {
		for t := range v.Tombstones() {
			if !strings.HasPrefix(t.Key, stayPrefix) || !yield(t) {
				return
			}
		}
	}
}

// endStays lets collection go on, as far as each stay has run out or its hold has been placed. It needs level 4.
func (s *State) endStays(clock jobs.Clock) {
	for _, stay := range slices.Collect(s.stays()) {
		if stay.At > clock.Latest() && !slices.ContainsFunc(s.holds, func(h hold) bool { return stayKey(h.Id) == stay.Key }) {
			return
		}
		s.tombstones.Forget(stay.Number + 1)
	}
}
