package state

import (
	"fmt"

	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// From level 5 a reader runs no rules. It is given each entry's edits of the catalog, and after some entries a patch
// of all the rest. A patch is the difference between two stored forms, so no rule has to report what it has changed.

// Watermark says how far a view had come, and holds none of its memory. It means something only to the later views
// of the same State.
type Watermark struct {
	Index uint64
	jobs  tables.Watermark
}

// Watermark returns the view's.
func (v *View) Watermark() Watermark { return Watermark{v.position.Index, v.jobs.Watermark()} }

// PatchFrom returns the smallest patch that leads here from an earlier view of the same State.
func (v *View) PatchFrom(base *View) *logpb.Patch {
	patch := v.patch(base.Watermark(), base)
	patch.Summary = cow.Diff(base.scalars(), v.scalars())
	if !cow.Identical(&base.roster, &v.roster) {
		patch.Roster = cow.Diff(base.roster.Proto(), v.roster.Proto())
	}
	return patch
}

// PatchSince returns a patch that leads here from any index at or after a watermark.
func (v *View) PatchSince(since Watermark) *logpb.Patch {
	patch := v.patch(since, &View{})
	patch.Summary, patch.Roster = cow.Diff(nil, v.scalars()), cow.Diff(nil, v.roster.Proto())
	return patch
}

func (v *View) patch(since Watermark, base *View) *logpb.Patch {
	patch := &logpb.Patch{CatalogHash: v.catalog.Hash(), Jobs: v.jobs.PatchSince(since.jobs, base.jobs)}
	for id := range v.ids.Records(packed.Range{From: firstKeyAt(v.clock.learnersFloor()), Since: since.Index + 1}) {
		if _, known := base.ids.Get(id.Key); !known {
			patch.Ids = append(patch.Ids, &logpb.Patch_Record{Key: append([]byte(nil), id.Key...), Label: id.Label, Value: id.Value})
		}
	}
	if v.values.Changed > since.Index {
		patch.Values = v.values.PatchFrom(base.values)
	}
	if n := len(v.marks); n > 0 && v.marks[n-1].Index > since.Index {
		patch.Marks, patch.StateHash = v.marks, v.Hash()
	}
	return patch
}

// Edit repeats what the entry at an index did to a writer's catalog. The state has no valid view until the next Patch.
func (s *State) Edit(index uint64, edits catalog.Edits) error {
	s.catalog.Begin(index)
	return s.catalog.Apply(edits)
}

// Patch brings a learner's state to a position, given that it has had every Edit up to there. It fails if the result
// is not what the writer holds, and the state must then be dropped.
func (s *State) Patch(to model.Position, patch *logpb.Patch) (err error) {
	if own := s.catalog.Current().Hash(); own != patch.GetCatalogHash() {
		return fmt.Errorf("the catalog has the hash %016x, and the writer's has %016x", own, patch.GetCatalogHash())
	}
	s.position = to
	s.catalog.Begin(to.Index)
	if delta := patch.GetRoster(); delta != nil {
		var members logpb.Roster
		if err = cow.Patch(s.roster.Proto(), delta, &members); err == nil {
			s.roster, err = roster.FromProto(&members)
		}
		if err != nil {
			return fmt.Errorf("the roster: %w", err)
		}
		s.jobs.SetLevel(s.Level())
	}
	for _, id := range patch.GetIds() {
		s.ids.records.Put(packed.Record{Key: id.GetKey(), Label: id.GetLabel(), Value: id.GetValue()})
	}
	if delta := patch.GetSummary(); delta != nil {
		var scalars logpb.Summary
		if err := cow.Patch(s.View().scalars(), delta, &scalars); err != nil {
			return fmt.Errorf("the clock and the settings: %w", err)
		}
		s.loadScalars(&scalars)
		s.ids.forget(s.clock)
	}
	if delta := patch.GetValues(); delta != nil {
		if s.values.List, err = cow.PatchList(s.values.List, delta); err != nil {
			return fmt.Errorf("the values: %w", err)
		}
	}
	if s.jobs, err = s.jobs.Patch(patch.GetJobs()); err != nil {
		return err
	}
	s.hideMarked()
	return s.adoptMarks(patch)
}

// adoptMarks takes a writer's marks for its own, if their whole states agree now. A reader passes through no state between
// two patches, so this is the nearest that an audit can come to it.
func (s *State) adoptMarks(patch *logpb.Patch) error {
	if len(patch.GetMarks()) == 0 {
		return nil
	}
	if own := s.View().Hash(); own != patch.GetStateHash() {
		return fmt.Errorf("the state has the hash %016x, and the writer's has %016x", own, patch.GetStateHash())
	}
	s.marks = nil
	for _, mark := range patch.GetMarks() {
		s.marks = append(s.marks, &logpb.Mark{Index: mark.GetIndex(), Hash: mark.GetHash()})
	}
	return nil
}
