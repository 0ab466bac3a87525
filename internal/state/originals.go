package state

import "github.com/tidewell-grid/keelson/internal/state/garbage"

// inheritErased is garbage.State.InheritErased.
func (s *State) inheritErased(later *View) {
	if later.jobs.LastAdoption() == 0 {
		return
	}
	own := garbage.Folder(later.Roster().Cluster)
	s.jobs.Garbage().InheritErased(s.catalog.Current().Outside(own, 0), &later.jobs.Bin, later.Catalog().Outside(own, 0), later.Jobs().Erasures())
}
