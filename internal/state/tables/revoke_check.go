package tables

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// An undo is exact or is refused. This file finds what stands in its way, and changes nothing.

// MaxUndone bounds the orders that one undo names.
const MaxUndone = 1024

func validateUndo(undo *logpb.Undone) error {
	switch indexes := undo.GetIndexes(); {
	case len(indexes) == 0:
		return model.Refuse(model.Invalid, "name the index of an order to undo; `keelson history` shows them")
	case len(indexes) > MaxUndone:
		return model.Refuse(model.Invalid, "the undo names %d orders; the limit is %d", len(indexes), MaxUndone)
	case !slices.IsSorted(indexes) || len(slices.Compact(slices.Clone(indexes))) < len(indexes):
		return model.Refuse(model.Invalid, "an undo names each order once, and in order")
	}
	return nil
}

// CheckUndo returns the refusal that the log would give an undo of some orders.
func (v *View) CheckUndo(indexes []uint64, files jobs.Lister, now int64) error {
	if err := validateUndo(&logpb.Undone{Indexes: indexes}); err != nil {
		return err
	}
	for _, index := range indexes {
		record := v.Revocable(index)
		if record == nil {
			return v.errNotRevocable(index)
		}
		if err := v.checkRevertible(record, indexes); err != nil {
			return err
		}
	}
	if err := v.refuseFor(v.allObstacles(indexes), indexes); err != nil {
		return err
	}
	for _, index := range indexes {
		record := v.Revocable(index)
		if err := v.checkRemakable(record, indexes, files, now); err != nil {
			return cmp.Or(v.refuseFor(v.veilers(record, indexes, files, now), indexes), err)
		}
	}
	return nil
}

// veilers returns the changes of retention with which the setting of a new rollup could be undone, since its points would show again.
func (v *View) veilers(set *logpb.Revocable, undone []uint64, files jobs.Lister, now int64) (obstacles []*logpb.Revocable_Obstacle) {
	for _, change := range slices.Backward(v.earlierRetentions(set.Table, notFinal)) {
		if change.Undone || slices.Contains(undone, change.Index) {
			continue
		}
		what := fmt.Sprintf("the retention of %q, which hides points of which %q is the only record", set.Table, set.Into)
		obstacles, undone = append(obstacles, &logpb.Revocable_Obstacle{Index: change.Index, What: what}), append(slices.Clip(undone), change.Index)
		if v.checkRemakable(set, undone, files, now) == nil {
			return obstacles
		}
	}
	return nil
}

// checkRemakable refuses to take back the setting of a new rollup whose rows could not be made again. They would go at once.
func (v *View) checkRemakable(record *logpb.Revocable, undone []uint64, files jobs.Lister, now int64) error {
	into := v.Table(record.Into)
	was, _ := v.tableUnder(record, record.Into, undone, true)
	r := was.Rollup
	if record.Kind != kindRollup || record.Policy != nil || r == nil {
		return nil
	}
	source, _ := v.tableUnder(record, r.Source, undone, false)
	sole := slices.Collect(r.windows.FrozenWithin(model.AllTime()))
	for veiled := range source.veiled.Spans(v.uncountedAfter(record, undone)) {
		if lost := v.pastAfter(r.Source, undone, now); veiled.Overlaps(lost) {
			sole = append(sole, spans.Clip(veiled, lost))
		}
	}
	for _, span := range sole {
		span = r.align(span)
		for file := range files.Files(model.Selection{Table: r.Into, Span: span}) {
			if part := spans.Clip(file.Span, span); file.Seen() >= record.Index && !into.hides(&file, part) {
				return model.Refuse(model.Precondition, "rollup %q is the only record of its points at %s, since %q has lost them, and this undo would destroy it. "+
					"Run `%s` instead, which can itself be undone", r.Into, spans.FormatTime(part.Min), r.Source, hint.Command("drop", r.Into))
			}
		}
	}
	return nil
}

// pastAfter returns the span in which a table's veil stays once some orders have been undone.
func (v *View) pastAfter(table string, undone []uint64, now int64) model.Span {
	for _, change := range v.earlierRetentions(table, notFinal) {
		switch {
		case v.asReleased() || change.Undone || !slices.Contains(undone, change.Index):
		case keepOf(change.Policy) == forever:
			return spans.Nowhere
		default:
			return spans.Through(spans.Plus(Cutoff(change.Policy, now), -1))
		}
	}
	return model.AllTime()
}

// uncountedAfter returns the times of a new rollup's source that its target no longer counts once some orders have been undone.
// That is all of them, unless the rollup has taken the place of a dropped one which returns.
func (v *View) uncountedAfter(set *logpb.Revocable, undone []uint64) model.Span {
	for _, drop := range v.guardsOf(set.Into) {
		if !dropsRollup(drop) || drop.Table != set.Into || drop.Index > set.Index || !slices.Contains(undone, drop.Index) {
			continue
		}
		if was := beforeOf(drop, drop.Table).Rollup; was.Source == set.Table && !was.Cleared {
			return spans.Through(spans.Plus(startOf(was.Policy), -1))
		}
	}
	return model.AllTime()
}

// Blocker says what keeps a revocable order from ever being undone, or returns "".
func (v *View) Blocker(record *logpb.Revocable, files jobs.Lister, now int64) string {
	for undone := []*logpb.Revocable{record}; len(undone) > 0; undone = undone[1:] {
		switch next := undone[0]; {
		case next.Kind == kindDrop && v.hasOtherOrigin(next):
			return fmt.Sprintf("rows from %s in %q", v.Table(next.Table).Origin, next.Table)
		case next.Kind == kindRollup && v.checkRemakable(next, slices.Concat(v.Table(next.Into).guards, v.Table(next.Table).guards), files, now) != nil:
			return fmt.Sprintf("rows that only %q has", next.Into)
		}
		for _, obstacle := range v.obstaclesOf(undone[0]) {
			later := v.Revocable(obstacle.Index)
			if later == nil {
				return obstacle.What
			}
			if !slices.Contains(undone, later) {
				undone = append(undone, later)
				slices.SortFunc(undone, func(a, b *logpb.Revocable) int { return cmp.Compare(a.Index, b.Index) }) // So none comes twice.
			}
		}
	}
	return ""
}

func (v *View) obstaclesOf(record *logpb.Revocable) []*logpb.Revocable_Obstacle {
	return cow.Without(record.Obstacles, func(o *logpb.Revocable_Obstacle) bool { return v.supersedes(o.Index, record) })
}

// allObstacles returns what stands in the way of undoing some revocable orders, and in turn what stands in the way of those.
func (v *View) allObstacles(indexes []uint64) (obstacles []*logpb.Revocable_Obstacle) {
	undone := slices.Clone(indexes)
	for i := 0; i < len(undone); i++ {
		record := v.Revocable(undone[i])
		for _, obstacle := range slices.Concat(v.obstaclesOf(record), v.clearings(record, indexes)) {
			if slices.Contains(undone, obstacle.Index) {
				continue
			}
			obstacles = append(obstacles, obstacle)
			if v.Revocable(obstacle.Index) != nil && len(undone) < MaxUndone {
				undone = append(undone, obstacle.Index)
			}
		}
	}
	return obstacles
}

// errNotRevocable says why no order with an index can be undone.
func (v *View) errNotRevocable(index uint64) error {
	for order, undoneAt := range v.History() {
		switch {
		case order.Index != index:
		case undoneAt != 0:
			return model.Refuse(model.Precondition, "the order at index %d has been undone already, at index %d", index, undoneAt)
		case order.GetUndo() != nil:
			return model.Refuse(model.Precondition, "index %d is an undo, which cannot be undone; give the order again instead", index)
		case IsUndoable(order):
			return model.Refuse(model.Precondition, "too late: the order at index %d is final; copy the table out of a backup with `keelson backups copy`, or restore one", index)
		}
	}
	return model.Refuse(model.NotFound, "no delete, drop, reopen or change of a policy that is not final has index %d; `keelson history` shows the index of each", index)
}

// IsUndoable reports whether an order is of a kind that can be taken back. It is false of nil.
func IsUndoable(order *logpb.Order) bool {
	switch order.GetAction().(type) {
	case *logpb.Order_Delete, *logpb.Order_Drop, *logpb.Order_Reopen, *logpb.Order_Set, *logpb.Order_Clear, *logpb.Order_Pause, *logpb.Order_Resume,
		*logpb.Order_Patterns:
		return true
	}
	return false
}

// supersedes reports whether an order only gives a dropped table another retention, which can stay when the drop is undone.
func (v *View) supersedes(order uint64, drop *logpb.Revocable) bool {
	return drop.Kind == kindDrop && v.Revocable(order).GetKind() == kindRetention && !beforeOf(drop, drop.Table).Retention.GetPaused()
}

// checkRevertible is for what no later entry has been noted for.
func (v *View) checkRevertible(record *logpb.Revocable, undone []uint64) error {
	for r := range v.thinnedAbove(record) {
		if first := v.firstChange(r, undone); first.GetCleared() && !v.asReleased() && !v.restoring {
			return model.Refuse(model.Precondition, "rollup %q would be cleared, and has made windows without the rows of index %d; leave out index %d, and undo that once they have landed again",
				r.Into, record.Index, first.Index)
		}
	}
	switch record.Kind {
	case kindRollup:
		into, drop := v.tableUnder(record, record.Into, undone, false)
		r := into.Rollup
		if r == nil || !v.endsCleared(r, undone) || !r.Owes() {
			return nil
		}
		advice := "let them land first"
		if drop != nil {
			advice = fmt.Sprintf("undo its drop at index %d by itself, and %s", drop.Index, advice)
		}
		return model.Refuse(model.Precondition, "rollup %q would be cleared, and has yet to make windows again after a delete or a loss; %s", r.Into, advice)
	case kindDrop:
		if v.hasOtherOrigin(record) {
			return model.Refuse(model.Precondition, "table %q took rows from %s, and since its drop has taken some from %s",
				record.Table, beforeOf(record, record.Table).Origin, v.Table(record.Table).Origin)
		}
	default:
	}
	return nil
}

// hasOtherOrigin reports whether the undo of a drop would mix rows from two origins.
func (v *View) hasOtherOrigin(drop *logpb.Revocable) bool {
	was, is := beforeOf(drop, drop.Table).Origin, v.Table(drop.Table).Origin
	return was != "" && is != "" && was != is && !narrows(was, is) && !narrows(is, was)
}

// tableUnder returns a table as it was before the first drop after an order which the same undo takes back, and that drop.
// If there is none, it returns the table as it is. A drop of the raw table below counts only if asked for.
func (v *View) tableUnder(record *logpb.Revocable, table string, undone []uint64, orBelow bool) (*Table, *logpb.Revocable) {
	for _, drop := range v.guardsOf(table) {
		bears := drop.Kind == kindDrop && (drop.Table == table || orBelow && !dropsRollup(drop))
		if bears && drop.Index > record.Index && slices.Contains(undone, drop.Index) && !v.asReleased() {
			var was Table
			was.load(beforeOf(drop, table))
			return &was, drop
		}
	}
	return v.Table(table), nil
}

// beforeOf returns nil for a table that an order has not kept.
func beforeOf(record *logpb.Revocable, table string) *logpb.TableRecord {
	if place := slices.IndexFunc(record.Before, func(t *logpb.TableRecord) bool { return t.Name == table }); place >= 0 {
		return record.Before[place]
	}
	return nil
}

// endsCleared reports whether a rollup is cleared once some orders have been undone.
func (v *View) endsCleared(r *Tier, undone []uint64) bool {
	if first := v.firstChange(r, undone); first != nil {
		return first.Cleared
	}
	return r.Cleared
}

// firstChange returns the oldest of some orders that has changed a rollup, or nil.
func (v *View) firstChange(r *Tier, undone []uint64) *logpb.Revocable {
	for _, guard := range v.guardsOf(r.Into) {
		if guard.Into == r.Into && slices.Contains(undone, guard.Index) {
			return guard
		}
	}
	return nil
}

// thinnedAbove yields each rollup that has made windows without an order's rows, maybe several times.
func (v *View) thinnedAbove(record *logpb.Revocable) iter.Seq[*Tier] {
	return func(yield func(*Tier) bool) {
		for _, name := range record.Tables {
			for _, hidden := range v.Table(name).deletesAt(record.Index) {
				for r := range v.above(name) {
					if len(r.thinnedBy(&hidden)) > 0 && !yield(r) {
						return
					}
				}
			}
		}
	}
}

// clearings returns an obstacle for each rollup that has made windows without an order's rows, and could not make them again.
func (v *View) clearings(record *logpb.Revocable, undone []uint64) (obstacles []*logpb.Revocable_Obstacle) {
	if v.restoring { // The old cluster had set it again. Until this one does, those windows are not whole.
		return nil
	}
	for r := range v.thinnedAbove(record) {
		if v.endsCleared(r, undone) {
			what := fmt.Sprintf("the clearing of rollup %q, which has made windows without those rows; set it again first", r.Into)
			obstacles = append(obstacles, &logpb.Revocable_Obstacle{Index: v.clearingOf(r).GetIndex(), What: what})
		}
	}
	return obstacles
}

// thinnedBy returns the windows that the rollup may have made without the rows of a delete in a table below.
func (r *Tier) thinnedBy(d *PendingDelete) (thinned []model.Span) {
	for stretch := range r.windows.Thinned().Within(d.Span) {
		if stretch.Index >= d.Index {
			thinned = append(thinned, r.align(spans.Clip(stretch.Span, d.Span)))
		}
	}
	return thinned
}

// refuseFor names the obstacles to undoing some orders, if there are any.
func (v *View) refuseFor(obstacles []*logpb.Revocable_Obstacle, undone []uint64) error {
	if len(obstacles) == 0 {
		return nil
	}
	slices.SortStableFunc(obstacles, func(a, b *logpb.Revocable_Obstacle) int { return cmp.Compare(a.Index, b.Index) })
	obstacles = slices.CompactFunc(obstacles, func(a, b *logpb.Revocable_Obstacle) bool { return a.Index == b.Index })
	var text strings.Builder
	text.WriteString("later commands depend on what is undone:")
	all, possible := slices.Clone(undone), true
	for i, obstacle := range obstacles {
		if i < maxObstacles && obstacle.Index == 0 {
			fmt.Fprintf(&text, "\n  %s", obstacle.What)
		} else if i < maxObstacles {
			fmt.Fprintf(&text, "\n  index %d, %s", obstacle.Index, obstacle.What)
		}
		all, possible = append(all, obstacle.Index), possible && v.Revocable(obstacle.Index) != nil
	}
	if slices.Sort(all); possible {
		fmt.Fprintf(&text, "\nTo take those back too, run `keelson undo %s`", strings.Trim(fmt.Sprint(all), "[]"))
	} else {
		text.WriteString("\nNot all of those can be undone. Copy the rows out of a backup with `keelson backups copy`, or restore one")
	}
	return model.Refuse(model.Precondition, "%s", text.String())
}
