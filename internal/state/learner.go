package state

import (
	"encoding/binary"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

// Only writers judge a command by its id. They note the entries that were void: refused, expired or
// a second copy. A learner gets those without their data. What is left passed every check against
// a writer's memory of ids, so it passes against any part of that memory, and the same code gives
// the same catalog on a learner that keeps almost none.
const (
	// keptVoids is how many entries back the void ones are known. No writer's log is longer.
	keptVoids = 1 << 21
	// learnersLead is how far ahead of the clock an id must be for a learner to keep it. A state that
	// is restored from a learner's backup needs those, since its horizon will not have passed them.
	learnersLead = 500 * time.Millisecond
)

// Follow makes this a learner's state. From now on it must be given no data for a void entry.
func (s *State) Follow() { s.ids.floor, s.voids = s.clock.learnersFloor(), &packed.Map{} }

func (s *State) follows() bool { return s.ids.floor != 0 }

// learnersFloor goes by the wall clock, as new ids do. Destructive time may trail that by the whole of an outage.
func (c Clock) learnersFloor() int64 { return spans.Plus(max(c.Wall, c.Now), int64(learnersLead)) }

// RecallIDs gives a learner's state the ids since an instant that it has dropped, if the later view is a writer's that has
// them. There are such ids only if the cluster's clocks have been ahead of that instant. It returns the time
// before which ids are still lacking, and past which BeginEpoch must move the horizon.
func (s *State) RecallIDs(since time.Time, later *View) time.Time {
	from := max(since.UnixNano(), later.clock.Horizon)
	if from < s.ids.floor && later.idFloor == 0 && later.roster.Epoch == s.roster.Epoch && later.position.Index >= s.position.Index {
		s.ids.recall(from, later.ids, s.position.Index)
	}
	return time.Unix(0, s.ids.floor)
}

// BlankVoids drops the data of the void ones among applied entries, given the index of the first.
// It reports false if they are too old to tell.
func (v *View) BlankVoids(first uint64, data [][]byte) bool {
	if v.voids.Len() > 0 {
		for void := range v.voids.Records(packed.Range{From: voidKey(first), To: voidKey(first + uint64(len(data)))}) {
			data[binary.BigEndian.Uint64(void.Key)-first] = nil
		}
	}
	return first+keptVoids >= v.position.Index
}

func (s *State) forgetVoids() {
	s.voids.Trim(voidKey(max(s.position.Index, keptVoids)-keptVoids), forgetStep)
}

func voidKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }
