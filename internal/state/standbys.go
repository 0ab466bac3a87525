package state

import "github.com/tidewell-grid/keelson/internal/state/jobs"

// ObjectsGoneThrough returns an index such that the state needs no object with rows of any delete that finished by then.
func (v *View) ObjectsGoneThrough() uint64 {
	through := v.position.Index
	for erasure := range v.jobs.Erased() {
		gone := v.jobs.Deleted(erasure) && v.jobs.Swept(erasure, v.Settings()) && len(v.jobs.HoldsOver(erasure, jobs.Clock(v.clock))) == 0
		if !gone {
			through = min(through, erasure.Finished-1)
		}
	}
	return through
}

// InheritStandbys is garbage.State.InheritStandbys, for the first state of an epoch.
func (s *State) InheritStandbys(later *View, location string) {
	s.jobs.Garbage().InheritStandbys(&later.jobs.Bin, location)
}
