package state

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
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
			if !yield(later.onRawTable(erasure)) {
				return
			}
		}
	}
	s.jobs.Garbage().InheritErased(s.catalog.Current().Outside(own, 0), isHidden, &later.jobs.Bin, later.Catalog().Outside(own, 0), erasures)
}

// onRawTable returns a delete from a rollup as one from the raw table, whose originals hold the points of those windows.
// It returns any other as it is.
func (v *View) onRawTable(erasure *logpb.Erasure) *logpb.Erasure {
	root, window := v.jobs.Root(erasure.Table), v.jobs.Table(erasure.Table).Grain
	if below := erasure.Below; len(below) > 0 {
		root, window = below[len(below)-1], time.Duration(erasure.Window)
	}
	if root == erasure.Table {
		return erasure
	}
	d, windows := proto.CloneOf(erasure.Delete), tables.WholeWindows(spans.Of(erasure.Delete), window, true)
	d.MinTime, d.MaxTime, d.Shard = windows.Min, windows.Max, nil
	return &logpb.Erasure{Table: root, Delete: d}
}
