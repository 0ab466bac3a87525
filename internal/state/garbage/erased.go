package garbage

import (
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

// tickLead is how far ahead of the cluster's last tick a node's new ids may be.
const tickLead = time.Second

// sweepLead is longer than a job of the sweep usually takes.
const sweepLead = time.Minute

// FinishErasure records that no live file holds a delete's rows any more. Its objects are among those condemned so far.
func (s *State) FinishErasure(erasure *logpb.Erasure, env jobs.Env) {
	erasure = proto.CloneOf(erasure)
	erasure.Finished, erasure.FinishedAt, erasure.Tombstones = env.At.Index, max(env.Clock.Wall, env.Clock.Now), s.tombstones.End()
	erasure.Settled, erasure.VersionsUntil = false, 0
	if s.sweep.Shown > erasure.FinishedAt {
		erasure.Shown = s.sweep.Shown
	}
	s.erased.PushMessage(erasure, maxErased)
}

// ForgetFinish takes back FinishErasure, for those of some deletes that have had it.
func (s *State) ForgetFinish(erasures []*logpb.Erasure) {
	indexes := map[uint64]bool{}
	for _, erasure := range erasures {
		indexes[erasure.Delete.Index] = true
	}
	s.amendErased(func(e *logpb.Erasure) bool { return !e.Void && indexes[e.Delete.GetIndex()] }, func(e *logpb.Erasure) { e.Void = true })
}

// AddRecords gives the finished deletes from below level 7 their records, by index.
func (s *State) AddRecords(records map[uint64]*logpb.DeleteRecord) {
	s.amendErased(func(e *logpb.Erasure) bool { return !e.Void && e.Record == nil }, func(e *logpb.Erasure) { e.Record = records[e.Delete.GetIndex()] })
}

// AmendDeletes changes the finished deletes at some indexes.
func (s *State) AmendDeletes(indexes map[uint64]bool, amend func(*logpb.RowDelete)) {
	s.amendErased(func(e *logpb.Erasure) bool { return indexes[e.Delete.GetIndex()] }, func(e *logpb.Erasure) { amend(e.Delete) })
}

// Settle takes the leader's finding about some deletes whose objects are gone.
func (s *State) Settle(found *logpb.JobsCommand_Settled) {
	indexes := slices.Sorted(slices.Values(found.Indexes))
	isNamed := func(e *logpb.Erasure) bool {
		_, named := slices.BinarySearch(indexes, e.Delete.GetIndex())
		return named
	}
	s.amendErased(isNamed, func(e *logpb.Erasure) { e.Settled, e.VersionsUntil = true, found.VersionsUntil })
}

// Erased yields the latest deletes that have finished, newest first.
func (v *Bin) Erased() iter.Seq[*logpb.Erasure] {
	return func(yield func(*logpb.Erasure) bool) {
		for erasure := range cow.Backward[logpb.Erasure](&v.erased) {
			if !erasure.Void && !yield(erasure) {
				return
			}
		}
	}
}

// ForgottenErasures counts the deletes that Erased no longer yields.
func (v *Bin) ForgottenErasures() uint64 { return v.erased.First() }

// PartOf returns the place of a table among those that a delete reaches, or -1.
func PartOf(erasure *logpb.Erasure, table string) int {
	return slices.IndexFunc(erasure.Parts, func(part *logpb.Erasure_Part) bool { return part.Table == table })
}

// HorizonNeeded returns the horizon that a pass of the sweep must exceed, to have found every upload that may
// hold rows of a finished delete. Those include the first upload of a write that was sent again, and another
// database's copy of a file, which it may read until the grace ends. A pass has seen all uploads up to one id
// horizon after its own.
func HorizonNeeded(erasure *logpb.Erasure, settings roster.Settings) int64 {
	return spans.Plus(Dated(erasure), int64(max(0, settings.Grace-settings.Horizon)+tickLead))
}

// Dated returns the latest time that the writers' clocks may have put on an upload from before a delete finished.
func Dated(erasure *logpb.Erasure) int64 { return max(erasure.FinishedAt, erasure.Shown) }

// NoteSetBack remembers a time that the writers' clocks have gone back from. An upload may bear it, and yet hold
// the rows of a later delete. Once the time has come again, nothing would tell that upload from a new one.
func (s *State) NoteSetBack(shown int64, index uint64) {
	s.sweep = proto.CloneOf(s.sweep)
	s.sweep.Shown, s.sweep.SetBack = max(s.sweep.Shown, shown), index
}

// DatedBy returns a time that no upload of a right clock passes while a job of the sweep runs.
func DatedBy(sweep *logpb.Job) int64 { return spans.Plus(sweep.At, int64(sweepLead)) }

// redate takes a pass's finding that no upload which may prove an orphan is dated after a time. No delete need
// then wait for what clocks that were ahead had shown before the pass.
func (s *State) redate(passBegan uint64, latest int64) {
	if s.sweep.SetBack <= passBegan && s.sweep.Shown > latest {
		s.sweep = proto.CloneOf(s.sweep)
		s.sweep.Shown = latest
	}
	s.amendErased(func(erasure *logpb.Erasure) bool { return erasure.Finished <= passBegan && Dated(erasure) > latest }, func(erasure *logpb.Erasure) {
		erasure.FinishedAt, erasure.Shown = min(erasure.FinishedAt, latest), min(erasure.Shown, latest)
	})
}

func (s *State) amendErased(match func(*logpb.Erasure) bool, amend func(*logpb.Erasure)) {
	s.erased.Amend(func(record []byte) []byte {
		var erasure logpb.Erasure
		if proto.Unmarshal(record, &erasure) != nil || !match(&erasure) {
			return record
		}
		amend(&erasure)
		return cow.Marshal(&erasure)
	})
}

// Swept reports whether every orphan that may hold rows of a finished delete has been deleted.
func (v *Bin) Swept(erasure *logpb.Erasure, settings roster.Settings) bool {
	return v.SweptBefore(v.collectedFor(erasure)) > HorizonNeeded(erasure, settings)
}

// Deleted reports whether the objects of the files that held rows of a finished delete have been deleted, or passed to a hold.
func (v *Bin) Deleted(erasure *logpb.Erasure) bool {
	return v.collectedFor(erasure) >= erasure.Tombstones
}

// HeldByUndeleted reports whether objects that the bucket has refused to delete count against a finished delete.
func (v *Bin) HeldByUndeleted(erasure *logpb.Erasure) bool {
	return v.requeued != nil && v.collectedFor(erasure) == v.requeued.Since
}

// collectedFor is Collected, less regard for objects of other tables that the bucket will not delete.
func (v *Bin) collectedFor(erasure *logpb.Erasure) uint64 {
	mayHoldRows := func(table string) bool {
		return PartOf(erasure, table) >= 0 || slices.Contains(erasures.WithRecord(erasure).Record.OnlyThrough, table)
	}
	if tables := v.requeued.GetTables(); len(tables) > 0 && !slices.ContainsFunc(tables, mayHoldRows) {
		return v.tombstones.First()
	}
	return v.Collected()
}
