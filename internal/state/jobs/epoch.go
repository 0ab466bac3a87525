package jobs

import (
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// BeginEpoch accepts a history that an operator has restored, without the files whose objects are
// lost. The restore is the first intent of the epoch: it has put that into the head.
//
// It holds the sweep, because the objects that the lost history saved now look like orphans. It
// forgets the checkpoints, which that history may have deleted.
func (s *State) BeginEpoch(restore *logpb.LastIntent, lost []model.File, clock Clock) {
	s.halt, s.gated, s.intents, s.checkpoints = "", true, []*logpb.LastIntent{restore}, nil
	s.holdSweep(true)
	// A lost rollup is made again. The rollup of lost raw data is frozen: it is the better record.
	for _, file := range lost {
		if source := s.feeder(s.Table(file.Table)); source != nil {
			s.edit(source.Name).markDirty(file.Span, restore.Index, clock.Wall)
		}
	}
	for _, file := range lost {
		if s.Table(file.Table).Rollup != nil {
			s.freezeLanded(s.edit(file.Table), file.Span, restore.Index)
		}
	}
}

// freezeLanded freezes the windows of a span whose rollups are current, joined to those just before.
func (s *State) freezeLanded(t *Table, span model.Span, index uint64) {
	for landed := range s.current(t, align(span, t.Rollup.Window)) {
		if before, found := t.frozen.last(landed.Min); found && plus(before.Max, 1) >= landed.Min {
			landed = Hull(landed, before.Span)
		}
		t.frozen.put(Stretch{Span: landed, Index: index})
	}
}
