package tables

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/windows"
	"github.com/tidewell-grid/keelson/model"
)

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
func (v *View) CheckUndo(indexes []uint64, files jobs.Lister) error {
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
		if err := v.checkRemakable(v.Revocable(index), indexes, files); err != nil {
			return err
		}
	}
	return nil
}

// checkRemakable refuses to take back the setting of a new rollup whose rows could not be made again. They would go at once.
func (v *View) checkRemakable(record *logpb.Revocable, undone []uint64, files jobs.Lister) error {
	into := v.Table(record.Into)
	if record.Kind != kindRollup || record.Policy != nil || into.Rollup == nil {
		return nil
	}
	r := into.Rollup
	sole := slices.Collect(r.windows.FrozenWithin(model.AllTime()))
	sole = slices.AppendSeq(sole, v.Table(r.Source).veiled.Spans(v.uncountedAfter(record, undone)))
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
func (v *View) Blocker(record *logpb.Revocable, files jobs.Lister) string {
	if len(record.Obstacles) == 0 && v.checkRemakable(record, v.Table(record.Into).guards, files) != nil {
		return fmt.Sprintf("rows that only %q has", record.Into)
	}
	for undone := []*logpb.Revocable{record}; len(undone) > 0; undone = undone[1:] {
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

// Undoing is what an undo would do to one table.
type Undoing struct {
	Table string
	// Retention is the one that it would have, and Hidden a span outside of which the orders hide none of its rows.
	Retention *logpb.Policy
	Hidden    model.Span
}

// Rehearse is for an undo that CheckUndo has passed. It returns the tables in order.
func (v *View) Rehearse(indexes []uint64) (all []Undoing) {
	for _, name := range v.tablesOf(indexes) {
		t := v.Table(name)
		undoing := Undoing{Table: name, Retention: t.Retention, Hidden: spans.Nowhere}
		for _, index := range slices.Backward(indexes) {
			for _, d := range t.deletesAt(index) {
				undoing.Hidden = spans.Hull(undoing.Hidden, d.Span)
			}
			switch record := v.Revocable(index); {
			case record.Table != name:
			case record.Kind == kindDrop && undoing.Retention == nil:
				undoing.Retention = beforeOf(record, name).Retention
			case record.Kind == kindRetention:
				undoing.Retention = record.Policy
				for veiled := range t.veiled.Spans(model.AllTime()) {
					undoing.Hidden = spans.Hull(undoing.Hidden, veiled)
				}
			}
		}
		all = append(all, undoing)
	}
	return all
}

// tablesOf returns, in order, those that some revocable orders name, and all that rollups join to them.
func (v *View) tablesOf(indexes []uint64) (names []string) {
	for _, index := range indexes {
		record := v.recordOf(index)
		names = append(append(names, record.Tables...), v.family(record.Table)...)
	}
	slices.Sort(names)
	return slices.Compact(names)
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
	case *logpb.Order_Delete, *logpb.Order_Drop, *logpb.Order_Reopen, *logpb.Order_Set, *logpb.Order_Clear, *logpb.Order_Pause, *logpb.Order_Resume:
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
	switch record.Kind {
	case kindRollup:
		if r := v.Table(record.Into).Rollup; r != nil && v.endsCleared(r, undone) && r.Owes() {
			return model.Refuse(model.Precondition, "rollup %q would be cleared, and has yet to make windows again after a delete or a loss; let them land first", r.Into)
		}
	case kindDrop:
		was, is := beforeOf(record, record.Table).Origin, v.Table(record.Table).Origin
		if was != "" && is != "" && was != is && !narrows(was, is) && !narrows(is, was) {
			return model.Refuse(model.Precondition, "table %q took rows from %s, and since its drop has taken some from %s", record.Table, was, is)
		}
	default:
	}
	return nil
}

func beforeOf(record *logpb.Revocable, table string) *logpb.TableRecord {
	return record.Before[slices.IndexFunc(record.Before, func(t *logpb.TableRecord) bool { return t.Name == table })]
}

// endsCleared reports whether a rollup is cleared once some orders have been undone.
func (v *View) endsCleared(r *Tier, undone []uint64) bool {
	for _, guard := range v.guardsOf(r.Into) {
		if guard.Into == r.Into && slices.Contains(undone, guard.Index) {
			return guard.Cleared
		}
	}
	return r.Cleared
}

// clearings returns an obstacle for each rollup that has made windows without an order's rows, and could not make them again.
func (v *View) clearings(record *logpb.Revocable, undone []uint64) (obstacles []*logpb.Revocable_Obstacle) {
	for _, name := range record.Tables {
		for _, hidden := range v.Table(name).deletesAt(record.Index) {
			for r := range v.above(name) {
				if len(r.thinnedBy(&hidden)) > 0 && v.endsCleared(r, undone) {
					what := fmt.Sprintf("the clearing of rollup %q, which has made windows without those rows; set it again first", r.Into)
					obstacles = append(obstacles, &logpb.Revocable_Obstacle{Index: v.clearingOf(r).GetIndex(), What: what})
				}
			}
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

// revoke takes some orders back, newest first, and turns its own order into the record of that.
func (s *State) revoke(order *logpb.Order, env jobs.Env) error {
	indexes := order.GetRevoke().Indexes
	if err := s.CheckUndo(indexes, env.Catalog); err != nil {
		return err
	}
	first, names := s.Revocable(indexes[0]), s.tablesOf(indexes)
	undone := map[uint64]bool{}
	for _, index := range slices.Backward(indexes) {
		record := s.Revocable(index)
		retention := s.Table(record.Table).Retention
		s.revert(record, env)
		if record.Kind == kindRetention && keepOf(retention) > keepOf(record.Policy) {
			s.linger(index, retention)
		} else {
			s.close([]uint64{index}, names)
		}
		undone[index] = true
	}
	s.hiddenErasures, _ = takeOut(s.hiddenErasures, indexes, indexOfErasure)
	s.forgetObstacles(names, undone)
	// A rollup that is under way may have read too little.
	s.jobs.VoidWhere(func(job *logpb.Job) bool { return job.Kind == jobs.Rollup && slices.Contains(names, job.Table) })
	s.uncover(names, env)
	s.release(names, env)

	undo := &logpb.Undone{Id: order.GetRevoke().Id, Indexes: indexes, LeftOut: indexes, Since: first.At}
	for _, name := range names {
		undo.Tables = append(undo.Tables, &logpb.Undone_Table{Name: name})
	}
	order.Table, order.Action = first.Table, &logpb.Order_Undo{Undo: undo}
	return nil
}

// linger takes a retention that has been undone in favour of a shorter one. The rows between them are only veiled, until a
// window after the order would have been final. So this undo too destroys nothing, and to set the longer retention again repairs it.
func (s *State) linger(index uint64, longer *logpb.Policy) {
	record := s.amend(index)
	record.Undone, record.Policy, record.Obstacles = true, longer, nil
	if record.Due != 0 {
		record.Due = spans.Plus(record.Due, record.Window)
	}
}

func (s *State) forgetObstacles(names []string, undone map[uint64]bool) {
	isUndone := func(o *logpb.Revocable_Obstacle) bool { return undone[o.Index] }
	for _, guard := range s.guardsAround(names...) {
		if slices.ContainsFunc(guard.Obstacles, isUndone) {
			record := s.amend(guard.Index)
			record.Obstacles = slices.DeleteFunc(record.Obstacles, isUndone)
		}
	}
}

// uncover follows rows coming back into view. It ends the watches and folds of their tables.
func (s *State) uncover(names []string, env jobs.Env) {
	for _, name := range names {
		s.edit(name).Switched = env.At.Index
		s.hidden = append(s.hidden, Hidden{Table: name, Untold: true})
	}
	s.doubtSurveys(func(name string) bool { return slices.Contains(names, name) }, env)
	s.lastSwitch = env.At.Index
}

// revert takes back one order, on which no later one builds.
func (s *State) revert(record *logpb.Revocable, env jobs.Env) {
	switch record.Kind {
	case kindRetention:
		s.jobs.ForgetPolicy(jobs.Retention, record.Table, "")
		s.setRetention(record.Table, record.Policy, env)
	case kindRollup:
		s.revertRollup(record, env)
	case kindDrop:
		s.revertDrop(record, env)
		fallthrough
	default:
		s.revertMarks(record, env)
		s.unhide(record, env)
	}
}

func (s *State) revertRollup(record *logpb.Revocable, env jobs.Env) {
	s.jobs.ForgetPolicy(jobs.Rollup, record.Table, record.Into)
	if r := s.edit(record.Into).Rollup; record.Policy != nil {
		keepsMore := hasMore(record.Policy.Details, r.Details)
		r.Policy, r.Cleared = record.Policy, record.Cleared
		if keepsMore && !r.Cleared { // Windows may have been made without those details meanwhile.
			s.makeAgain(r, env)
		}
		return
	}
	s.detach(s.Table(record.Into).Rollup)
	s.withdraw(record.Into, model.AllTime(), record.Index, env)
}

// withdraw takes the rows that a rollup has made within a span since an index.
func (s *State) withdraw(table string, span model.Span, since uint64, env jobs.Env) {
	if hasFiles(env.Catalog, table, span) {
		d := s.Table(table).revisionOver(span, env)
		d.After = since
		s.hide(table, d, env)
	}
}

// revertDrop gives a table back its policies. What has been set since stays, and rows from before are undescribed to a new schema.
func (s *State) revertDrop(record *logpb.Revocable, env jobs.Env) {
	var was Table
	was.load(beforeOf(record, record.Table))
	if r := was.Rollup; r != nil {
		s.link(r.Source, r.Policy).Cleared = r.Cleared
		*s.windowsOf(r) = r.windows
	}
	t := s.edit(record.Table)
	if later := s.retentionAfter(record); later != nil {
		s.amend(later.Index).Policy = was.Retention
	} else {
		t.Retention, t.veiled = was.Retention, was.veiled
	}
	t.dropped, t.unchecked, t.passedOver = was.dropped, was.unchecked, was.passedOver
	t.StripeTag, t.ForeignSince = cmp.Or(t.StripeTag, was.StripeTag), cmp.Or(was.ForeignSince, t.ForeignSince)
	t.TrustsCompactors = t.TrustsCompactors || was.TrustsCompactors
	t.rewroteOriginals, t.removals = was.rewroteOriginals, slices.Concat(was.removals, t.removals)
	if !narrows(t.Origin, was.Origin) {
		t.Origin = cmp.Or(was.Origin, t.Origin)
	}
	if root := s.Root(record.Table); s.Table(root).Schema != nil {
		s.markUndescribed(root, model.Span{Min: math.MinInt64 + 1, Max: math.MaxInt64}, env) // All time would mean that it has no room.
	} else if record.WrittenFrom == nil && s.schemasBytes+schemaBytes(was.Schema) <= MaxSchemasBytes {
		s.setSchema(record.Table, was.Schema)
	}
}

// retentionAfter returns the first change of a dropped table's retention that stays, or nil.
func (v *View) retentionAfter(drop *logpb.Revocable) *logpb.Revocable {
	for _, change := range v.earlierRetentions(drop.Table, notFinal) {
		if change.Index > drop.Index && !change.Undone {
			return change
		}
	}
	return nil
}

// revertMarks puts back what an order's tables knew of its spans, and marks again what has changed there since.
func (s *State) revertMarks(record *logpb.Revocable, env jobs.Env) {
	for _, before := range record.Before {
		for _, span := range record.Spans {
			s.edit(before.Name).restore(spans.Of(span), before)
		}
	}
	if len(record.Standing) > 0 {
		others := cow.Without(s.standing, func(d *logpb.StandingDelete) bool { return slices.Contains(record.Tables, d.Root) })
		s.standing = slices.Concat(others, record.Standing)
	}
	for _, before := range record.Before {
		if r := s.Table(before.Name).Rollup; r != nil {
			s.markSince(r, record, env)
		}
	}
}

func (t *Table) restore(span model.Span, before *logpb.TableRecord) {
	if t.Rollup != nil {
		t.Rollup.windows.Restore(span, new(windows.Load(before.Rollup)))
		return
	}
	var was Table
	was.load(before)
	t.gone.Cut(span)
	t.gone.AddAll(was.gone.Spans(span))
	t.reserved, t.dropped = was.reserved, was.dropped
}

// markSince makes dirty what a rollup may have missed while an order stood.
func (s *State) markSince(r *Tier, record *logpb.Revocable, env jobs.Env) {
	relinked := record.Kind == kindDrop && record.Table == r.Into
	if relinked { // The orders that thinned them may have been undone meanwhile.
		for _, thinned := range slices.Collect(r.windows.Thinned().Spans(model.AllTime())) {
			s.mark(r, changeAt(thinned, env), env)
		}
	}
	if record.WrittenFrom == nil {
		return
	}
	for _, span := range record.Spans {
		written := model.Span{Min: max(span.MinTime, *record.WrittenFrom), Max: span.MaxTime}
		if written.Min > written.Max {
			continue
		}
		s.markData(r, written, env)
		if below := s.Table(r.Source).Rollup; below != nil && relinked {
			for _, short := range slices.Collect(s.shortWithin(below, written)) {
				s.markShort(r, short)
			}
		}
	}
}

// unhide ends the pending deletes of an order, and makes dirty the windows that lack their rows.
func (s *State) unhide(record *logpb.Revocable, env jobs.Env) {
	for _, name := range record.Tables {
		hidden := s.Table(name).deletesAt(record.Index)
		if len(hidden) == 0 {
			continue
		}
		t := s.edit(name)
		t.setDeletes(cow.Without(t.Deletes, func(d PendingDelete) bool { return d.Index == record.Index }))
		for i := range hidden {
			if record.Kind == kindReopen {
				s.withdraw(name, hidden[i].Span, record.Index, env)
			}
			for r := range s.RollupsOf(name) {
				s.markThinnedBy(r, &hidden[i], env)
			}
		}
	}
}

func (s *State) markThinnedBy(r *Tier, d *PendingDelete, env jobs.Env) {
	for _, span := range r.thinnedBy(d) {
		for _, frozen := range slices.Collect(r.windows.FrozenWithin(span)) { // Only the loss of a file freezes such a window.
			s.markShort(r, frozen)
		}
		s.mark(r, changeAt(span, env), env)
	}
}
