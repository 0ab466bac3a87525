package state

import (
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/model"
)

// inheritErased is garbage.State.InheritErased.
func (s *State) inheritErased(later *View) {
	if later.jobs.LastAdoption() == 0 {
		return
	}
	own := garbage.Folder(later.Roster().Cluster)
	isHidden := func(file *model.File) bool { return s.jobs.Table(file.Table).HidesAll(file) }
	s.jobs.Garbage().InheritErased(s.catalog.Current().Outside(own, 0), isHidden, &later.jobs.Bin, later.Catalog().Outside(own, 0), later.Jobs().Erasures())
}
