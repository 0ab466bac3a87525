package state

import (
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
)

// InheritHolds gives the first state of an epoch, which was restored from the index, the holds of a later state
// of the history that has ended. Below level 3 a state can have none.
func (s *State) InheritHolds(index uint64, later *View) {
	if s.Level() >= level.Three {
		s.jobs.InheritHolds(index, later.jobs, jobs.Clock(later.clock), jobs.Clock(s.clock))
	}
}
