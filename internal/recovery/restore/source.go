package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// tip is the last state of the old cluster that can be rebuilt.
type tip struct {
	// state is nil if no checkpoint can be loaded.
	state *state.State
	// base is the checkpoint from which it was replayed.
	base *state.View
	// broken says why it stops short of the archive's end, if it does.
	broken *past.BrokenError
}

// chooseSource rebuilds the old cluster's last state, and the state that the request asks for. It returns the request
// with an index in place of any time.
func (r *Restore) chooseSource(ctx context.Context, request Request) (Request, error) {
	last, backup, err := r.findLatest(ctx, request)
	if err != nil {
		return request, err
	}
	if last.state != nil && !request.ToTime.IsZero() {
		request.To, err = r.history.IndexAt(ctx, request.ToTime, past.PointOf(last.state.View()))
		if err != nil {
			return request, err
		}
	}
	switch {
	case last.state == nil && backup == nil:
		return request, past.ErrNoCheckpoint
	case last.state == nil:
		r.AddCaveat("No checkpoint can be loaded, so what came after the backup is known only as far as the bucket has copies of its orders.")
		last.state = backup.State
	case last.broken != nil && backup == nil && request.To == 0:
		return request, r.refuseBroken(ctx, last)
	case last.broken != nil:
		r.AddCaveat("The archive goes on to at least index %d, but %v.", r.watcher.traces.End.Last.Index, last.broken)
	default:
		r.Archived = r.isArchived(last.state.View())
	}
	r.Copy = r.watcher.countsAsCopy()
	if r.Copy { // The original may have gone on for any time after the last segment was copied.
		r.Archived = false
	}
	r.past.latest, r.source = last.state.View(), last.state
	if backup != nil {
		r.source, r.ofBackup = backup.State, true
	} else if err := r.rebuild(ctx, request); err != nil {
		return request, err
	}
	r.past.source = r.source.View()
	r.Source, r.Ended = past.PointOf(r.past.source), past.PointOf(r.past.latest)
	r.Ended.Epoch, r.EndedLevel = r.watcher.traces.Epoch, r.past.latest.Level()
	if r.Source.Index < r.Ended.Index {
		r.Newer = new(r.Ended)
	}
	r.Lossless = r.Archived && r.Source.Index == r.Ended.Index
	return request, nil
}

// findLatest returns the last state that the bucket or a survivor has, and the request's backup unless that is a survivor's.
func (r *Restore) findLatest(ctx context.Context, request Request) (tip, *past.Backup, error) {
	backup := request.From
	last, err := r.findTip(ctx)
	if err == nil {
		err = r.callRoll(ctx, lastMembers(last, backup), request)
	}
	if err == nil {
		last, err = r.takeSurvivors(last)
	}
	if err == nil && backup != nil {
		err = r.history.CheckBackup(ctx, backup.State, last.state)
	}
	if err == nil && backup != nil && isSurvivor(backup, request, last) {
		last, err = r.extendTip(ctx, last, backup.State, request.To != 0)
		backup = nil
	}
	// Only a survivor may be done without. Below level 5 a file does not say whether it is one.
	if fork := r.past.fork; fork != nil && !request.From.Stale && fork.Level() >= level.Five && fork.Jobs().Halt() == "" {
		err = past.ErrOtherHistory
	}
	if err != nil {
		return last, nil, err
	}
	// Nothing shows how far a segment that cannot be read went, so no state is known to have all of it.
	if unread := r.watcher.traces.End.Unread; unread != nil && last.state != nil && last.broken == nil {
		last.broken = &past.BrokenError{Good: last.state.Position().Index, Cause: unread}
	}
	if backup == nil && request.To == 0 && last.broken == nil {
		last, err = r.dropIdleTail(ctx, last)
	}
	return last, backup, err
}

// lastMembers returns the newest roster that is known before any survivor is heard.
func lastMembers(last tip, backup *past.Backup) roster.Roster {
	switch {
	case last.state != nil:
		return last.state.View().Roster()
	case backup != nil:
		return backup.State.View().Roster()
	}
	return roster.Roster{}
}

// rebuild makes the source from a checkpoint and the archive, unless the request is for the latest state.
func (r *Restore) rebuild(ctx context.Context, request Request) (err error) {
	end := r.past.latest.Position().Index
	to := cmp.Or(request.To, end)
	switch {
	case to > end:
		return fmt.Errorf("the log reaches only index %d", end)
	case to < end:
		r.source, err = r.history.StateAt(ctx, to, r.past.latest)
	}
	return err
}

// findTip replays the archive from the newest checkpoint.
func (r *Restore) findTip(ctx context.Context) (last tip, err error) {
	last.state, err = r.history.Load(ctx, r.watcher.traces.Epoch, past.EndOfLog, nil)
	if errors.Is(err, snapshot.ErrNone) {
		return tip{}, nil
	} else if err != nil {
		return last, err
	}
	last.base = last.state.View()
	if err = r.history.Replay(ctx, last.state, past.EndOfLog); errors.As(err, &last.broken) {
		last.state, err = r.history.StateAt(ctx, last.broken.Good, last.base)
	}
	return last, err
}

// dropIdleTail takes the tip back to the archive's end, if what it has beyond that has changed no file and obeyed no order.
// A survivor or a checkpoint is often ahead by a few ticks, and no later restore could go back to an index among entries that the archive lacks.
func (r *Restore) dropIdleTail(ctx context.Context, last tip) (tip, error) {
	end := r.watcher.traces.End
	if last.state == nil || end.Number == 0 || last.state.Position().Index <= end.Last.Index {
		return last, nil
	}
	ahead := last.state.View()
	atEnd, err := r.history.StateAt(ctx, end.Last.Index, ahead)
	if _, broken := errors.AsType[*past.BrokenError](err); broken || errors.Is(err, past.ErrTooOld) {
		return last, nil
	} else if err != nil {
		return last, err
	}
	orders, _ := ahead.Jobs().OrderCount()
	if archived, _ := atEnd.View().Jobs().OrderCount(); archived == orders && atEnd.View().Catalog().Records().Hash() == ahead.Catalog().Records().Hash() {
		last.state = atEnd
	}
	return last, nil
}

// isArchived reports whether the latest state has every answer that waited for the archive. Below level 5 none waited.
// An empty archive shows that only of an epoch which has yet to write a checkpoint, since it may have been lost.
func (r *Restore) isArchived(latest *state.View) bool {
	found := r.watcher.traces
	return latest.Level() >= level.Five && (found.End.Number > 0 || found.HasOnlySeed())
}

// isSurvivor reports whether a backup stands for the newest state that was left, and not for one to go back to. To go
// back to a survivor that happens to lag would lose confirmed changes, so the request must name its index for that.
func isSurvivor(backup *past.Backup, request Request, last tip) bool {
	view := backup.State.View()
	return view.Jobs().Halt() != "" || last.state != nil && view.Position().Index >= last.state.Position().Index || backup.Stale && request.To == 0
}

// extendTip puts a survivor in the tip's place if it is a later state of the same history. It then replays
// what the archive has beyond that, unless the restore is to stop there.
func (r *Restore) extendTip(ctx context.Context, last tip, survivor *state.State, stop bool) (tip, error) {
	view := survivor.View()
	if last.state != nil {
		index := view.Position().Index
		lags := index <= last.state.Position().Index
		forked := past.IsFork(view.Position(), view.Roster(), r.watcher.traces.End.Cursor)
		sound := !forked && view.Jobs().Halt() == ""
		switch {
		case lags && sound && r.history.PassedOver(view):
			return last, fmt.Errorf("the backup has commits that an earlier restore lacked. To go back to it, and give up all that was written since that restore, add --to %d", index)
		case lags && sound:
			r.AddCaveat("The backup is of index %d. The bucket has all of that, so the backup is not needed.", index)
			return last, nil
		case lags || forked || !r.continues(view, last):
			r.AddCaveat("The backup is of disks that were rolled back, and lacks changes that the bucket has. It is not used.")
			r.past.fork = view
			return last, nil
		}
	}
	last, index := tip{state: survivor, base: view}, view.Position().Index
	if stop && index < r.watcher.traces.End.Last.Index {
		last.broken = &past.BrokenError{Good: index, Cause: errors.New("no checkpoint leads past the backup")}
		return last, nil
	}
	err := r.history.Replay(ctx, survivor, past.EndOfLog)
	if broken, ok := errors.AsType[*past.BrokenError](err); ok {
		broken.Good = index // A backup can be restored only to its own index, or to the end.
	}
	return last, err
}

// continues reports whether a state is of the history that led to the tip. Disks that were rolled back go on to higher
// indexes too, but lack the intent that the head names, the checkpoint, or what the archive has added to that.
func (r *Restore) continues(view *state.View, last tip) bool {
	head, latest := r.watcher.traces.Head, last.state.View()
	if head.Epoch == view.Roster().Epoch && head.Index <= view.Position().Index && !view.Jobs().HasIntent(head.Term, head.Nonce, head.Index) {
		return false
	}
	began := r.history.Reports[last.base.Roster().Epoch] // It has been read if the base is the seed.
	if isSeed := began != nil && began.SeedIndex == last.base.Position().Index; !isSeed && !r.watcher.traces.HasOnlySeed() && !knowsCheckpoint(view, last.base) {
		return false
	}
	for order := range latest.Jobs().Orders() {
		same := func(o *logpb.Order) bool { return o.Index == order.Index && o.At == order.At }
		if archive.RemembersAfter(view, order.Index-1) && !slices.ContainsFunc(ordersAfter(view, order.Index-1), same) {
			return false
		}
		break
	}
	// A much later state may have merged such a file, and collected its tombstone since.
	if view.Jobs().NextTombstone()-view.Jobs().TombstoneCount() > latest.Jobs().NextTombstone() {
		return true
	}
	dead := map[string]bool{}
	keys, _ := view.Jobs().DeadKeys()
	for key := range keys {
		dead[key] = true
	}
	for table := range latest.Tables() {
		for file := range latest.FilesAddedAfter(table, last.base.Position().Index) {
			if !isLive(view, file) && !dead[file.Key] {
				return false
			}
		}
	}
	return true
}

// knowsCheckpoint reports whether a state is writing a checkpoint, or has landed that or a later one.
func knowsCheckpoint(view, checkpointed *state.View) bool {
	folder := path.Dir(checkpoint.ManifestKey(checkpointed, model.ID{}))
	return view.Jobs().Checkpoint().GetIndex() >= checkpointed.Position().Index || slices.ContainsFunc(view.Jobs().Open(), func(job *logpb.Job) bool {
		return slices.ContainsFunc(job.Outputs, func(key string) bool { return path.Dir(key) == folder })
	})
}

func isLive(view *state.View, file model.File) bool {
	_, live := view.Catalog().Lookup(file.Table, file.ID, file.Span)
	return live
}
