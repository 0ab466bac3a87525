package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// undone is why a delete is not applied, in this restore and in every later one.
const undone = "the operator has undone it"

// Undo leaves out the later delete that was first saved at an index, so that its rows return.
func (r *Restore) Undo(index uint64) error {
	i := slices.IndexFunc(r.Deletes, func(d Delete) bool { return d.Index == index })
	if i < 0 {
		return fmt.Errorf("no delete after the restored state has index %d; --dry-run lists them", index)
	}
	if slices.ContainsFunc(r.regrets, func(known regret) bool { return known.index == index }) {
		return nil
	}
	d := &r.Deletes[i]
	d.NotApplied = undone
	if r.lapseUndone(d); d.Released {
		r.wantAgain()
	}
	var took []Range
	for _, table := range append([]string{d.Table}, d.Above...) {
		took = append(took, rangeOf(table, d.span()))
	}
	r.regret(index, took)
	return nil
}

// findLetGo finds the released objects that an undo may want. An operator who ran take-back to its end gave up no rows
// but those that a delete kept out. One who did not may have restored to be rid of them.
func (r *Restore) findLetGo(ctx context.Context) error {
	if !slices.ContainsFunc(r.Deletes, func(d Delete) bool { return d.Released }) {
		return nil
	}
	was := map[string]*Object{}
	for _, report := range slices.Backward(r.past.reports) {
		done, _, err := readProgress(ctx, r.store, report, len(report.agenda()))
		if err != nil {
			return err
		}
		ended := !slices.Contains(done.Marks, unvisited)
		for _, o := range report.unlistedBut(Object.isVoid) {
			if delete(was, o.Key); ended && o.Windows == nil {
				was[o.Key] = &o
			}
		}
	}
	for i := range r.Unlisted {
		if o := &r.Unlisted[i]; o.Fate == Released {
			o.Was = cmp.Or(o.Was, was[o.Key])
		}
	}
	r.findEarlierDeletes()
	return nil
}

// wantAgain gives them the fates that they would have if the sweep were still held. Their other rows are back
// already, and a second copy changes no answer.
func (r *Restore) wantAgain() {
	lastSaved := sync.OnceValue(r.past.lastOfSource)
	for i, o := range r.Unlisted {
		if o.Was != nil {
			r.Unlisted[i] = r.carry(*o.Was, lastSaved)
		}
	}
}

// undoAgain heeds a restore whose epoch has left no checkpoint, and whose report nothing else leads to.
func (r *Restore) undoAgain(ctx context.Context) error {
	if r.found.claim.Epoch <= r.past.latest.Roster().Epoch {
		return nil
	}
	report, err := readReport(ctx, r.store, r.found.claim.Epoch)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, errNoReport) {
		return nil
	}
	if err != nil {
		return err
	}
	for _, earlier := range report.Deletes {
		if earlier.NotApplied != undone {
			continue
		}
		switch i := slices.IndexFunc(r.Deletes, func(d Delete) bool { return d.ID == earlier.ID }); {
		case i < 0:
			r.addCaveat("The last restore undid the delete at index %d, but has left no checkpoint. This state has obeyed that delete, so its rows do not return.", earlier.Index)
		case r.Deletes[i].NotApplied != undone:
			err = errors.Join(err, r.Undo(r.Deletes[i].Index))
		}
	}
	return err
}

// mayHaveObeyed reports whether a state may lack the rows of a delete.
func mayHaveObeyed(view *state.View, d Delete) bool {
	for order := range view.Jobs().Orders() {
		if other, is := deleteIn(order); is && other.ID == d.ID {
			return true
		}
	}
	_, forgotten := view.Jobs().OrderCount()
	return forgotten > 0 && d.Index <= view.Position().Index
}

// reviver is for a source that has obeyed a delete which an earlier restore undid. That cannot be reversed in the
// state, so the objects that have its rows count as unlisted, although the source knows them, and are taken back.
type reviver struct {
	past    *past
	deletes []Delete
	// buried holds when each of the source's dead keys left its catalog.
	buried map[string]int64
	found  map[string]Object
}

// findUndone adds those objects. One that it gives no fate gets that of the latest state, or of the last report.
func (r *Restore) findUndone(inventory *Inventory, deletes []Delete) {
	v := reviver{past: &r.past, buried: map[string]int64{}, found: map[string]Object{}}
	for _, d := range deletes {
		if d.NotApplied == undone && d.obeyed && mayHaveObeyed(r.past.source, d) {
			v.deletes = append(v.deletes, d)
		}
	}
	if len(v.deletes) == 0 {
		return
	}
	for t := range deadFiles(r.past.source) {
		v.buried[t.Key] = t.At
	}
	// Each knows more of an object than the one before.
	v.findBuriedTwice()
	v.findLeft()
	v.findLive()
	for key, o := range v.found {
		if size := inventory.find(key).size; size > 0 {
			o.Key, o.Bytes = key, size
			o.Modified = o.id().Timestamp().UTC()
			r.Unlisted, r.wanted = append(r.Unlisted, o), append(r.wanted, key)
		}
	}
}

// deadFiles yields the tombstones of a state's files, held or not. Some may come twice.
func deadFiles(view *state.View) iter.Seq[garbage.Tombstone] {
	return func(yield func(garbage.Tombstone) bool) {
		for _, queue := range []iter.Seq[garbage.Tombstone]{view.Jobs().Tombstones(), view.Jobs().Held(jobs.Clock(view.Clock()))} {
			for t := range queue {
				if !t.Burial.GetOrphan() && !strings.HasPrefix(t.Key, model.OwnPrefix) && !yield(t) {
					return
				}
			}
		}
	}
}

// findBuriedTwice finds the files that were live when the two histories parted, and have since left both catalogs.
func (v reviver) findBuriedTwice() {
	var keys []string
	for t := range deadFiles(v.past.latest) {
		if at, dead := v.buried[t.Key]; dead && at != t.At {
			keys = append(keys, t.Key)
		}
	}
	slices.Sort(keys)
	counted := map[string]uint64{}
	for _, key := range slices.Compact(keys) {
		counted[path.Dir(key)]++
		v.found[key] = Object{Fate: Replaced, Index: unranked + counted[path.Dir(key)]}
	}
}

// findLeft finds what the last restore has left to be taken back. The source shows that a late one was saved, and
// may hold its correction, so that ranks as a replaced one does.
func (v reviver) findLeft() {
	counted := map[string]uint64{}
	for _, o := range v.past.left() {
		if _, dead := v.buried[o.Key]; !dead || o.Holds != nil && !v.reach(o.Holds.Table, o.Holds.span()) {
			continue
		}
		switch o.Fate {
		case Late:
			counted[path.Dir(o.Key)]++
			v.found[o.Key] = Object{Fate: Replaced, Index: max(o.Seen, unranked) + counted[path.Dir(o.Key)], Seen: o.Seen}
		default:
			v.found[o.Key] = Object{}
		}
	}
}

// findLive finds the files of either state that the source hides, in whole or in part.
func (v reviver) findLive() {
	hidden := map[string]bool{}
	for file := range filesOf(v.past.source) {
		if len(file.PendingDeletes) == 0 || !v.reach(file.Table, file.Span) {
			continue
		}
		hidden[file.Key] = true
		if file.Shard != model.RollupShard && slices.ContainsFunc(file.PendingDeletes, v.isUndone) {
			var o Object
			v.past.list(&o, file)
			v.found[file.Key] = o
		}
	}
	for file := range filesOf(v.past.latest) {
		if _, dead := v.buried[file.Key]; hidden[file.Key] || dead && v.reach(file.Table, file.Span) {
			v.found[file.Key] = Object{}
		}
	}
}

func (v reviver) isUndone(pending model.Delete) bool {
	return slices.ContainsFunc(v.deletes, func(d Delete) bool { return d.id() == pending.ID })
}

// reach reports whether one of the deletes may have taken rows from a span of a table, or of another in its chain.
func (v reviver) reach(table string, span model.Span) bool {
	return slices.ContainsFunc(v.deletes, func(d Delete) bool {
		return slices.ContainsFunc([]*tables.View{v.past.source.Jobs(), v.past.latest.Jobs()}, func(known *tables.View) bool {
			window := max(known.Table(table).Grain, known.Table(d.Table).Grain)
			return known.Root(table) == known.Root(d.Table) && tables.WholeWindows(d.span(), window, true).Overlaps(span)
		})
	})
}
