package state

import (
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// ErasuresWithObjects returns, newest first, at most so many ranges of indexes. They hold the finish of every delete whose rows
// may be in an object that the state still needs.
func (v *View) ErasuresWithObjects(most int) (ranges [][2]uint64) {
	adjoins := false
	for erasure := range v.jobs.Erased() {
		gone := v.jobs.Deleted(erasure) && v.jobs.Swept(erasure, v.Settings()) && len(v.jobs.HoldsOver(erasure, jobs.Clock(v.clock))) == 0
		switch {
		case gone:
		case adjoins || len(ranges) == most:
			ranges[len(ranges)-1][0] = erasure.Finished
		default:
			ranges = append(ranges, [2]uint64{erasure.Finished, erasure.Finished})
		}
		adjoins = !gone
	}
	return ranges
}

// MayRelist reports whether an undo around this state may list files again, with no edit that adds them. Only one of level 6
// does. A later one shows rows whose files never left the catalog.
func (v *View) MayRelist() bool { return v.Level() <= level.Six || v.jobs.Undo() != nil }

// InheritStandbys is garbage.State.InheritStandbys, for the first state of an epoch.
func (s *State) InheritStandbys(standbys []*logpb.Standby) {
	s.jobs.Garbage().InheritStandbys(standbys)
}
