package state

import (
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// completeErasures yields those of a state, each with its raw table if the state knows that.
func (v *View) completeErasures(yield func(*logpb.Erasure) bool) {
	for erasure := range v.Jobs().Erasures() {
		if !yield(v.withRawTable(erasure)) {
			return
		}
	}
}

// InheritErased is garbage.State.InheritErased. InheritHolds calls it for the erasures that the later state records.
func (s *State) InheritErased(later *View, erasures iter.Seq[*logpb.Erasure]) {
	if s.Level() < level.Five || later.jobs.LastAdoption() == 0 {
		return
	}
	own := garbage.Folder(later.Roster().Cluster)
	isHidden := func(file *model.File) bool { return s.jobs.Table(file.Table).HidesAll(file) }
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
