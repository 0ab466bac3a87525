package state

import (
	"iter"
	"math"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// Deletes returns every delete and drop that the view remembers, each with its record. The caller must not change them.
func (v *View) Deletes() []*logpb.Erasure { return v.jobs.RecordedDeletes(chainedAfter(v.roster), v) }

// MayHaveForgottenDeletes reports whether Deletes may lack one that came after an index.
func (v *View) MayHaveForgottenDeletes(after uint64) bool {
	for erasure := range v.jobs.Erased() {
		if erasure.Finished <= after {
			return false
		}
	}
	return v.jobs.ForgottenErasures() > 0
}

// chainedAfter returns an index after which each delete that has no record is of level 6. A restore forgets when that was reached.
func chainedAfter(r roster.Roster) uint64 {
	switch {
	case r.Level > level.Six:
		return 0
	case r.Level == level.Six && (r.Raised != 0 || r.Epoch <= 1):
		return r.Raised
	}
	return math.MaxUint64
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

// ToSettle returns some deletes that the leader has yet to settle, although their objects are gone and their tags hashed.
func (v *View) ToSettle() (due []*logpb.RowDelete) {
	var gone []*logpb.Erasure
	for e := range v.jobs.Erased() {
		awaitsHash := len(e.Delete.Tags) > 0 && erasures.TagKey(e.Delete) == "" && !tables.MaySpare(e)
		if e.Settled || awaitsHash || !v.jobs.Deleted(e) || !v.jobs.Swept(e, v.settings) || len(v.jobs.HoldsOver(e, jobs.Clock(v.clock))) > 0 {
			continue
		}
		gone = append(gone, e)
	}
	if len(gone) == 0 {
		return nil
	}
	kept := v.jobs.KeptFor(gone, 1)
	for _, e := range gone {
		if _, waits := kept[e]; !waits && len(due) < jobs.MaxFiles {
			due = append(due, e.Delete)
		}
	}
	return due
}
