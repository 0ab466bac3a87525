package recovery

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// The bucket lags behind the log, by a long way if the writers could not reach it. So a restore
// leaps to a round number at least this far above all that the bucket has seen.
const (
	indexLeap = 1_000_000_000
	termLeap  = 10_000
)

// maxSuspects bounds the files that are reported as condemned only because their table was being merged.
const maxSuspects = 10_000

// Restore is a restore that has been worked out, and has changed nothing yet.
type Restore struct {
	Report

	store  bucket.Store
	source *state.State
	past   past
	lost   []model.File
	// regrets are the lost orders whose rows are wanted back.
	regrets []regret
	// deletes are all that the past shows.
	deletes []Delete
	// wanted are the keys of the unlisted objects that the source knows, and would delete.
	wanted []string
	// notes are the holds that must wait for the finish of an upgrade.
	notes []*logpb.Hold
	// revived are those that were waiting so, and that the source can have at once.
	revived []*logpb.Hold
	// stays are the holds that stood, and that the source cannot have.
	stays []*logpb.Hold
	// gone says where one table may lack points, and doubts where all of its chain may.
	gone, doubts []Range

	watch     Watch
	addresses []string
	found     look
}

// Survey works out a restore from source, which it takes over, or from the bucket's newest checkpoint if
// that is nil. It only reads, so it harms no cluster that is still running.
func Survey(ctx context.Context, store bucket.Store, source *state.State, watch Watch) (*Restore, error) {
	r := &Restore{store: store, source: source, watch: watch, Report: Report{Format: reportFormat, Unheard: []string{}, Missing: []MissingFile{}, Unlisted: []Object{}}}
	err := r.awaitStillness(ctx)
	if r.Alive = errors.Is(err, ErrAlive); err != nil && !r.Alive {
		return nil, err
	}
	if err := r.learnPast(ctx); err != nil {
		return nil, err
	}
	r.Cluster, r.Source = r.past.source.Roster().Cluster, pointOf(r.past.source.Summary())
	for _, owner := range []string{r.found.claim.ID, r.found.head.Cluster} {
		if owner != "" && owner != r.Cluster {
			return nil, fmt.Errorf("the state is of cluster %s, but the bucket belongs to cluster %s", r.Cluster, owner)
		}
	}
	reached := r.found.reached
	for _, view := range []*state.View{r.past.source, r.past.latest, r.past.fork} {
		if view != nil {
			reached = model.Position{Index: max(reached.Index, view.Position().Index), Term: max(reached.Term, view.Position().Term)}
		}
	}
	r.Reached = reached.Index
	r.Start = Point{
		Epoch: max(r.past.latest.Roster().Epoch, r.found.epoch) + 1,
		Index: (reached.Index/indexLeap + 2) * indexLeap,
		Term:  (reached.Term/termLeap + 2) * termLeap,
	}
	r.checkHolds()
	r.Eased, r.Unswept = r.past.easedRetentions(), r.past.stoppedPrefixes()
	r.findLapsed()
	if err := r.compare(ctx); err != nil {
		return nil, err
	}
	return r, r.undoAgain(ctx)
}

// checkHolds decides each hold that the source cannot simply inherit. A state below level 3 can have none, so they wait
// for the next finish of the upgrade, and each that stood gets a stay. A higher level takes the noted ones at once, but
// gives those that never stood only half of its places.
func (r *Restore) checkHolds() {
	source, waiting := r.past.source, r.past.noted
	if source.Level() < level.Three {
		waiting = append(r.past.standingHolds(), waiting...)
	}
	stood := len(waiting) - len(r.past.noted)
	for i, hold := range waiting {
		id := model.ID(hold.Id)
		note := source.Jobs().HoldOf(id, hold.Name, instant(hold.Until).Sub(id.Timestamp()), hold.Index, jobs.Clock(source.Clock()))
		note.At, note.Lost = hold.At, hold.Index != r.Source.Index
		stands := i < stood || r.past.latest.Jobs().HasStay(hold.Id)
		if source.Level() >= level.Three && (stands || i < garbage.MaxHolds/2 || source.Jobs().Hold(hold.Id) != nil) {
			note.Until, note.Late = hold.Until, hold.Late && note.Lost
			r.revived = append(r.revived, note)
			continue
		}
		if backup := (Backup{id.String(), hold.Name, instant(hold.Until)}); stands {
			note.Now = hold.Until // Its grace starts with that of its stay.
			r.stays, r.Staying = append(r.stays, hold), append(r.Staying, backup)
		} else {
			r.Unheld = append(r.Unheld, backup)
		}
		if hold.Late && note.Lost { // It may lack objects already, and is to say so when it is placed.
			note.Now, note.FirstTombstone = 0, 0
		}
		r.notes = append(r.notes, note)
	}
}

// EndHolds gives up the stays, for a cluster that cannot keep every dead object for so long.
func (r *Restore) EndHolds() {
	for _, note := range r.notes {
		note.Now = min(note.Now, r.past.source.Clock().Now)
	}
	r.Unheld, r.Staying, r.stays = append(r.Staying, r.Unheld...), nil, nil
}

// compare finds what the bucket has and the source has not, and the reverse.
func (r *Restore) compare(ctx context.Context) error {
	inventory, err := TakeInventory(ctx, r.store, r.past.source, func(o bucket.Object) error {
		r.Unlisted = append(r.Unlisted, Object{Key: o.Key, Bytes: o.Size, Modified: o.Modified.UTC()})
		return nil
	})
	if err != nil {
		return err
	}
	for file, size := range inventory.Mismatches() {
		if size == Absent {
			r.lost, r.Missing = append(r.lost, file), append(r.Missing, missingFile(file))
		}
	}
	r.Files = r.past.source.Catalog().Len() - len(r.lost)
	vanished, err := r.findLaterFiles(ctx, inventory)
	if err != nil {
		return err
	}
	if inventory.Omitted > 0 {
		r.addCaveat("The store's listing left out %d live files, which are kept. It may also have left out objects that were written after index %d.",
			inventory.Omitted, r.past.whole.Index)
	}
	thinned := r.past.ended.Sub(r.past.whole.Time) >= r.past.latest.Settings().Grace
	r.deletes, r.DeletesKnown = r.past.deletes()
	r.findUndone(inventory, r.deletes)
	r.findSpared()
	judge{Report: &r.Report, past: &r.past, deletes: r.deletes, thinned: thinned || vanished, refused: inventory.Refused}.decide()
	for i, o := range r.Unlisted {
		r.Unlisted[i].After = inventory.After[o.Key]
	}
	r.sortDeletes()
	r.findRegrets()
	r.findCondemned(inventory, thinned)
	slices.SortStableFunc(r.Unlisted, func(a, b Object) int { return a.Modified.Compare(b.Modified) })
	return r.findLetGo(ctx)
}

// findLaterFiles asks for each file that only the latest state lists, if the listing has not shown it. Where one
// is gone, the objects that it replaced are wanted.
func (r *Restore) findLaterFiles(ctx context.Context, inventory *Inventory) (vanished bool, err error) {
	if r.Newer == nil {
		return len(r.lost) > 0, nil
	}
	listed := make(map[string]bool, len(r.Unlisted))
	for _, o := range r.Unlisted {
		listed[o.Key] = true
	}
	var unseen []model.File
	for file := range filesOf(r.past.latest) {
		if k := inventory.find(file.Key); k != nil {
			vanished = vanished || k.size == Absent
		} else if !listed[file.Key] {
			unseen = append(unseen, file)
		}
	}
	there, gone, err := askFor(ctx, r.store, unseen, func(f model.File) string { return f.Key })
	for _, file := range there {
		inventory.Omitted++
		r.Unlisted = append(r.Unlisted, Object{Key: file.Key, Bytes: int64(file.Bytes), Modified: file.ID.Timestamp().UTC()})
	}
	for _, file := range gone {
		r.Vanished, r.Returning = append(r.Vanished, missingFile(file)), append(r.Returning, rangeOf(file.Table, file.Span))
	}
	return vanished || len(gone) > 0, err
}

// findSpared counts as unlisted the spared objects that the source knows only since its sweep had found them.
func (r *Restore) findSpared() {
	spared := r.past.spared
	if len(r.past.reports) > 0 && !r.past.released {
		spared = r.past.reports[0].unlistedBut(func(o Object) bool { return o.Fate != Spared })
	}
	if len(spared) == 0 {
		return
	}
	orphans := orphansOf(r.past.source)
	for _, o := range spared {
		if orphans[o.Key] {
			r.Unlisted = append(r.Unlisted, Object{Key: o.Key, Bytes: o.Bytes, Modified: o.id().Timestamp().UTC()})
			delete(orphans, o.Key) // It may stand for several sets of windows.
		}
	}
}

// findCondemned notes the restored files whose objects may yet vanish, since nothing fences a DELETE that is on its way.
func (r *Restore) findCondemned(inventory *Inventory, thinned bool) {
	if slices.ContainsFunc(r.past.standingHolds(), func(hold *logpb.Hold) bool { return hold.Index == r.Source.Index }) {
		return
	}
	dead, merged := map[string]bool{}, map[string]bool{}
	keys, _ := r.past.latest.Jobs().DeadKeys()
	for key := range keys {
		if r.Newer != nil && inventory.find(key) != nil {
			dead[key] = true
		}
	}
	for _, o := range r.Unlisted {
		if thinned && o.Fate == Late {
			merged[path.Dir(o.Key)] = true
		}
	}
	if len(dead)+len(merged) == 0 {
		return
	}
	for file := range filesOf(r.past.source) {
		if inventory.find(file.Key).size != Absent && (dead[file.Key] || merged[path.Dir(file.Key)] && len(r.Condemned) < maxSuspects) {
			r.Condemned = append(r.Condemned, missingFile(file))
		}
	}
}
