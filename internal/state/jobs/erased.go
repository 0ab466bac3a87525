package jobs

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// tickLead is how far ahead of the cluster's last tick a node's new ids may be.
const tickLead = time.Second

// sweepLead is longer than a job of the sweep usually takes.
const sweepLead = time.Minute

// HorizonNeeded returns the horizon that a pass of the sweep must exceed, to have found every upload that may
// hold rows of a finished delete. Those include the first upload of a write that was sent again, and another
// database's copy of a file, which it may read until the grace ends. A pass has seen all uploads up to one id
// horizon after its own.
func HorizonNeeded(erasure *logpb.Erasure, settings roster.Settings) int64 {
	return plus(erasure.FinishedAt, int64(max(0, settings.Grace-settings.Horizon)+tickLead))
}

// DatedBy returns a time that no upload of a right clock passes while a job of the sweep runs.
func DatedBy(sweep *logpb.Job) int64 { return plus(sweep.At, int64(sweepLead)) }

// redate takes a pass's finding that no upload which may prove an orphan is dated after a time. A delete that
// had finished before the pass, by clocks that were ahead, need then not wait for what those showed.
func (s *State) redate(passBegan uint64, latest int64) {
	s.erased.amend(func(record []byte) []byte {
		var erasure logpb.Erasure
		if proto.Unmarshal(record, &erasure) != nil || erasure.Finished > passBegan || erasure.FinishedAt <= latest {
			return record
		}
		erasure.FinishedAt = latest
		return marshal(&erasure)
	})
}

// Swept reports whether every orphan that may hold rows of a finished delete has been deleted.
func (v *View) Swept(erasure *logpb.Erasure, settings roster.Settings) bool {
	return v.SweptBefore(v.collectedFor(erasure)) > HorizonNeeded(erasure, settings)
}

// Deleted reports whether the objects of the files that held rows of a finished delete have been deleted, or passed to a hold.
func (v *View) Deleted(erasure *logpb.Erasure) bool {
	return v.collectedFor(erasure) >= erasure.Tombstones
}

// HeldByUndeleted reports whether objects that the bucket has refused to delete count against a finished delete.
func (v *View) HeldByUndeleted(erasure *logpb.Erasure) bool {
	return v.requeued != nil && v.collectedFor(erasure) == v.requeued.Since
}

// collectedFor is Collected, less regard for objects of other tables that the bucket will not delete.
func (v *View) collectedFor(erasure *logpb.Erasure) uint64 {
	if tables := v.requeued.GetTables(); len(tables) > 0 && !slices.ContainsFunc(tables, func(table string) bool { return partOf(erasure, table) >= 0 }) {
		return v.tombstones.first
	}
	return v.Collected()
}
