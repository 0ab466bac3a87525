package jobs

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// tickLead is how far ahead of the cluster's last tick a node's new ids may be.
const tickLead = time.Second

// HorizonNeeded returns the horizon that a pass of the sweep must exceed, to have found every upload that may
// hold rows of a finished delete. Those include the first upload of a write that was sent again, and another
// database's copy of a file, which it may read until the grace ends. A pass has seen all uploads up to one id
// horizon after its own.
func HorizonNeeded(erasure *logpb.Erasure, settings roster.Settings) int64 {
	return plus(erasure.FinishedAt, int64(max(0, settings.Grace-settings.Horizon)+tickLead))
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
