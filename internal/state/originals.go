package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// inheritErased is garbage.State.InheritErased.
func (s *State) inheritErased(later *View) {
	if later.jobs.LastAdoption() == 0 {
		return
	}
	own := garbage.Folder(later.Roster().Cluster)
	isHidden := func(file *model.File) bool { return s.jobs.Table(file.Table).HidesAll(file) }
	erasures := func(yield func(*logpb.Erasure) bool) {
		for erasure := range later.Jobs().Erasures() {
			if !yield(later.withRawTable(erasure)) {
				return
			}
		}
	}
	s.jobs.Garbage().InheritErased(s.catalog.Current().Outside(own, 0), isHidden, &later.jobs.Bin, later.Catalog().Outside(own, 0), erasures)
}

// withRawTable completes the record of a delete on a rollup from below level 6, while the rollup is remembered.
func (v *View) withRawTable(erasure *logpb.Erasure) *logpb.Erasure {
	rollup := v.jobs.Table(erasure.Table).Rollup
	if rollup == nil || len(erasure.Below) > 0 {
		return erasure
	}
	erasure = proto.CloneOf(erasure)
	erasure.Below, erasure.Window = []string{v.jobs.Root(erasure.Table)}, rollup.Window
	return erasure
}
