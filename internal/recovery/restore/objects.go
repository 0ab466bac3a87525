package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/recovery/audit"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// AbsentError refuses to restore what may be a copy, since it lacks objects that are live in the state. A copy of a
// bucket is made in no order, so it may have a merge without its output. To drop that would lose its inputs' rows.
type AbsentError struct {
	Files []past.MissingFile
	// Whole is the last index before that state whose objects are all there, or zero if none can be rebuilt.
	// End is the last that can be restored at all.
	Whole, End uint64
}

func (e *AbsentError) Error() string {
	return fmt.Sprintf("the bucket lacks the objects of %d live files, such as %q", len(e.Files), e.Files[0].Key)
}

// checkObjects finds the files of the source whose objects are absent or may be going, and the objects that it does not list.
func (r *Restore) checkObjects(ctx context.Context, request Request) error {
	source := r.past.source
	unlisted := []past.Object{}
	inventory, err := r.takeInventory(ctx, source, func(o bucket.Object) {
		if !source.Jobs().Barred(o.Key, jobs.Clock(source.Clock())) {
			unlisted = append(unlisted, past.Object{Key: o.Key, Bytes: o.Size, Modified: o.Modified.UTC()})
		}
	})
	if err != nil {
		return err
	}
	if r.Copy {
		r.uncopied = absentDeadKeys(inventory, source)
	}
	slices.SortStableFunc(unlisted, func(a, b past.Object) int { return a.Modified.Compare(b.Modified) })
	if r.Lossless {
		r.Unaccounted = slices.DeleteFunc(r.beyondLatest(unlisted), func(o past.Object) bool { return isClosedToCommits(r.past.latest, o.Key) })
	} else {
		r.Unlisted = unlisted
	}
	began, err := r.history.Report(ctx, r.Source.Epoch)
	if err != nil {
		return err
	}
	r.UnlistedCount = uint64(len(r.Unlisted)) + began.UntakenIn(source)
	r.Files = source.Catalog().Len()
	lacking := lackingIn(inventory, source, r.past.latest)
	r.EveryPoint = r.Lossless && len(lacking)+len(r.Unaccounted) == 0
	switch {
	case len(lacking) == 0:
	case r.Lossless && (r.watcher.usedThisPlace() || began.HasLost(lacking)): // The old cluster lacked them too, so the restore makes nothing worse.
		r.Lost = past.MissingFiles(lacking)
	case (r.Lossless || r.Copy && r.watcher.traces.End.Number > 0) && !r.ofBackup && !r.asksForEnd(request):
		return r.refuseAbsent(ctx, source, r.past.latest, lacking)
	default:
		r.Missing = past.MissingFiles(lacking)
		r.Files -= len(lacking)
	}
	return nil
}

// isClosedToCommits reports whether no commit after a state can register a key, since its id has been used. That holds
// for the output of every job, whether it is open or has ended without landing. Such an object has no point of its own.
func isClosedToCommits(view *state.View, key string) bool {
	id, err := model.KeyID(key)
	return view.Jobs().Reserved(key) || err == nil && view.Spent(id)
}

// asksForEnd reports whether the operator has named the last index, which is the consent to leave out what that lacks.
func (r *Restore) asksForEnd(request Request) bool {
	return request.To == r.Ended.Index && request.ToTime.IsZero()
}

func (r *Restore) takeInventory(ctx context.Context, view *state.View, unlisted func(bucket.Object)) (*audit.Inventory, error) {
	r.cfg.say("Listing the bucket, which takes one request for each thousand objects.")
	return audit.Take(ctx, r.cfg.Runtime, bucket.Methods{Client: r.notes}, view, func(o bucket.Object) error {
		unlisted(o)
		return nil
	})
}

// lackingIn returns the files of an inventory's view that no restored state may list, given the old cluster's last.
func lackingIn(inventory *audit.Inventory, view, latest *state.View) (lacking []model.File) {
	isGoing := goingIn(latest)
	for file := range audit.FilesOf(view) {
		if inventory.SizeFor(file) == audit.Absent || isGoing(file) {
			lacking = append(lacking, file)
		}
	}
	return lacking
}

func absentDeadKeys(inventory *audit.Inventory, view *state.View) map[string]bool {
	absent := map[string]bool{}
	keys, _ := view.Jobs().DeadKeys()
	for key := range keys {
		size := inventory.Size(key)
		if size == audit.Absent || size == 0 { // That is a seal.
			absent[key] = true
		}
	}
	return absent
}

// goingIn returns a test of whether a state may have begun to delete the object of a file.
func goingIn(view *state.View) func(model.File) bool {
	dead := deadKeysOf(view)
	return func(file model.File) bool { return dead[file.Key] == mayBeDeleted && !isLive(view, file) }
}

// refuseBroken returns the error of a tip that stops short of the archive's end. If that state lacks objects, it is an AbsentError too.
func (r *Restore) refuseBroken(ctx context.Context, last tip) error {
	view := last.state.View()
	inventory, err := r.takeInventory(ctx, view, func(bucket.Object) {})
	if err != nil {
		return err
	}
	lacking := lackingIn(inventory, view, view)
	if len(lacking) == 0 {
		return last.broken
	}
	return fmt.Errorf("%w, and %w", last.broken, r.refuseAbsent(ctx, view, view, lacking))
}

// refuseAbsent returns the AbsentError of a view that lacks some files. The state before those were added may lack the
// files that they replaced, so it goes back until one lacks none.
func (r *Restore) refuseAbsent(ctx context.Context, view, latest *state.View, lacking []model.File) error {
	refusal, isGoing := &AbsentError{Files: past.MissingFiles(lacking), End: latest.Position().Index}, goingIn(latest)
	for len(lacking) > 0 {
		first := slices.MinFunc(lacking, func(a, b model.File) int { return cmp.Compare(a.Index, b.Index) })
		earlier, err := r.history.StateAt(ctx, first.Index-1, view)
		if _, broken := errors.AsType[*past.BrokenError](err); broken || errors.Is(err, past.ErrTooOld) {
			return refusal
		}
		if err != nil {
			return err
		}
		var replaced []model.File
		for file := range audit.FilesOf(earlier.View()) {
			if !isLive(view, file) {
				replaced = append(replaced, file)
			}
		}
		there, gone, err := audit.AskForCopies(ctx, r.cfg.Runtime, r.cfg.Store, replaced)
		if err != nil {
			return err
		}
		view = earlier.View()
		lacking = slices.Concat(gone, slices.DeleteFunc(there, func(file model.File) bool { return !isGoing(file) }))
	}
	refusal.Whole = view.Position().Index
	return refusal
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
