package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// AbsentError refuses a restore to the end of the archive, since the bucket lacks objects that are live there. A copy
// of a bucket is made in no order, so it may have a merge without its output. To drop that would lose its inputs' rows.
type AbsentError struct {
	Files []MissingFile
	// Whole is the last index before the first of them was added, and End that of the archive.
	Whole, End uint64
}

func (e *AbsentError) Error() string {
	return fmt.Sprintf("the bucket lacks the objects of %d live files, such as %q", len(e.Files), e.Files[0].Key)
}

// checkObjects makes sure that the restored catalog lists only objects that are there and will stay.
//
// The cluster deletes nothing before that intent is archived, so the state at the archive's end needs no check in the
// cluster's own bucket. That spares the usual restore a listing, which takes minutes for millions of objects.
func (r *Restore) checkObjects(ctx context.Context, request Request) error {
	source := r.past.source
	r.Files = source.Catalog().Len()
	if r.RedoneFrom != 0 {
		if err := r.checkNoneDeleted(ctx); err != nil {
			return err
		}
	}
	if r.Lossless && r.watcher.usedThisPlace() {
		return nil
	}
	r.cfg.say("Listing the bucket, which takes one request for each thousand objects.")
	inventory, err := TakeInventory(ctx, r.cfg.Runtime, r.cfg.Store, source, func(o bucket.Object) error {
		if !r.Lossless && !source.Jobs().Barred(o.Key, jobs.Clock(source.Clock())) {
			r.Unlisted = append(r.Unlisted, Object{o.Key, o.Size, o.Modified.UTC()})
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortStableFunc(r.Unlisted, func(a, b Object) int { return a.Modified.Compare(b.Modified) })
	r.UnlistedCount = uint64(len(r.Unlisted))
	dead, whole := deadKeysOf(r.past.latest), r.Source.Index
	for file := range filesOf(source) {
		if inventory.sizeOf(file.Key) == Absent || dead[file.Key] == mayBeDeleted && !isLive(r.past.latest, file) {
			r.Missing, whole = append(r.Missing, missingFile(file)), min(whole, file.Index-1)
		}
	}
	if r.Files -= len(r.Missing); len(r.Missing) > 0 && r.isAtEndOfArchive() && request.To == 0 {
		return &AbsentError{r.Missing, whole, r.Source.Index}
	}
	return nil
}

func (r *Restore) isAtEndOfArchive() bool {
	return r.Lossless || r.Copy && r.Source.Index == r.Ended.Index && r.watcher.traces.end.Number > 0
}

// checkNoneDeleted refuses a redo that brings a file back whose object is gone, or may be going.
func (r *Restore) checkNoneDeleted(ctx context.Context) error {
	tooLate := func(file model.File) error {
		return fmt.Errorf("it is too late to undo that, since the delete grace of %s has ended; restore a backup, or copy a table out of one", file.Key)
	}
	dead := deadKeysOf(r.past.latest)
	var returning []model.File
	for file := range filesOf(r.past.source) {
		if isLive(r.past.latest, file) {
			continue
		}
		neverListed := dead[file.Key] == 0 && r.redone != nil && r.redone.MayBeUnlisted(file.Key)
		if dead[file.Key] != kept && !neverListed {
			return tooLate(file)
		}
		returning = append(returning, file)
	}
	r.cfg.say("Checking the objects of %d files that return.", len(returning))
	_, gone, err := askFor(ctx, r.cfg.Runtime, r.cfg.Store, returning)
	if len(gone) > 0 {
		return tooLate(gone[0])
	}
	return err
}

// Untaken counts the objects whose rows the last restore gave up, while only the sweep's hold keeps them.
func Untaken(ctx context.Context, store bucket.Store, view *state.View) (uint64, error) {
	if view.Roster().Epoch <= 1 || !view.Jobs().Sweep().Held {
		return 0, nil
	}
	report, err := readReport(ctx, store, view.Roster().Epoch)
	if report == nil || report.Format < reportFormat && !view.Jobs().AwaitsTakeBack() {
		return 0, err
	}
	return report.UnlistedCount, nil
}

// fate says what a state has decided for the object of a file that has left its catalog. It is zero for any other key.
type fate int

const (
	// kept objects are within their grace, or held by a backup.
	kept fate = iota + 1
	// mayBeDeleted objects are past that. Nothing can fence a DELETE that is on its way, so none may be live again.
	mayBeDeleted
)

func deadKeysOf(view *state.View) map[string]fate {
	work, clock, fates := view.Jobs(), jobs.Clock(view.Clock()), map[string]fate{}
	keys, _ := work.DeadKeys()
	for key := range keys {
		fates[key] = kept
	}
	queues := []*logpb.Collection{{Now: clock.Now}}
	for hold := range work.Holds(clock) {
		if !garbage.Stands(hold, clock.Now) {
			queues = append(queues, &logpb.Collection{Hold: hold.Id, Now: clock.Now})
		}
	}
	for _, queue := range queues {
		for tombstone, held := range work.Queued(queue) {
			if !held && tombstone.Due(clock) {
				fates[tombstone.Key] = mayBeDeleted
			}
		}
	}
	return fates
}
