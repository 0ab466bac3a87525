package tables

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// An order destroys nothing until it is final. Until then it has a Revocable, and:
//
//   - Its deletes hide rows that no job removes. Merges and rewrites carry them: see generation.go.
//   - A window that is made without those rows is thinned, and rows that could not be made again are shielded: see shields.go.
//   - Retention only veils the rows that an undo would need: see veil.go.
//   - Each later entry that could not stand without it is noted: see obstacles.go.
//
// So an undo has only to take the record away, and mark some windows due: see revoke.go and revert.go.

// The kinds of order that can be undone.
const (
	kindDelete    = logpb.Revocable_KIND_DELETE
	kindDrop      = logpb.Revocable_KIND_DROP
	kindReopen    = logpb.Revocable_KIND_REOPEN
	kindRetention = logpb.Revocable_KIND_RETENTION
	kindRollup    = logpb.Revocable_KIND_ROLLUP
)

// notFinal is the FinalIndex of a delete that can still be undone.
const notFinal = math.MaxUint64

// FinalIndex returns the index from which jobs remove the rows of a delete.
func FinalIndex(d *logpb.RowDelete) uint64 { return cmp.Or(d.FinalIndex, d.Index) }

// IsRevocable reports whether the order of a delete can still be undone.
func IsRevocable(d *logpb.RowDelete) bool { return d.FinalIndex == notFinal }

// Revocables returns the orders that are not final, oldest first, with those that are Undone. The caller must not change them.
func (v *View) Revocables() []*logpb.Revocable { return v.revocables }

// Revocable returns nil unless the order at an index is one.
func (v *View) Revocable(index uint64) *logpb.Revocable {
	if record := v.recordOf(index); !record.GetUndone() {
		return record
	}
	return nil
}

// recordOf is Revocable, with the records that have outlived their undo.
func (v *View) recordOf(index uint64) *logpb.Revocable {
	if place, found := v.placeOf(index); found {
		return v.revocables[place]
	}
	return nil
}

func (v *View) placeOf(index uint64) (int, bool) {
	return placeIn(v.revocables, index, (*logpb.Revocable).GetIndex)
}

// placeIn searches a list that is in the order of the log.
func placeIn[T any](list []T, index uint64, indexOf func(T) uint64) (int, bool) {
	return slices.BinarySearchFunc(list, index, func(item T, index uint64) int { return cmp.Compare(indexOf(item), index) })
}

// takeOut parts such a list into the items that have none of some indexes, and the others. It looks at few of the first.
func takeOut[T any](list []T, indexes []uint64, indexOf func(T) uint64) (rest, taken []T) {
	rest = make([]T, 0, len(list))
	for _, index := range slices.Sorted(slices.Values(indexes)) {
		if place, found := placeIn(list, index, indexOf); found {
			rest, taken, list = append(rest, list[:place]...), append(taken, list[place]), list[place+1:]
		}
	}
	return append(rest, list...), taken
}

// amend returns the record of an order, which no view shares yet.
func (s *State) amend(index uint64) *logpb.Revocable {
	place, _ := s.placeOf(index)
	s.revocables = slices.Clone(s.revocables)
	s.revocables[place] = proto.CloneOf(s.revocables[place])
	return s.revocables[place]
}

// carryOut applies an order about a table, and records it.
func (s *State) carryOut(order *logpb.Order, plan plan, env jobs.Env) {
	if !order.Revocable && len(s.revocables) == 0 {
		plan.apply(s, env)
		s.jobs.RecordOrder(order, env)
		return
	}
	record := s.describe(order, plan.reaches)
	obstructed := s.obstructedBy(record, plan.reaches)
	if order.Revocable = order.Revocable && s.canTakeBack(record); order.Revocable {
		s.open(record, env)
	}
	env.Revocable = order.Revocable
	plan.apply(s, env)
	obstructed = s.reachDropped(obstructed, order, plan.reaches, env)
	s.obstruct(obstructed, describeOrder(order), env)
	if record.Kind == kindRetention && !order.Revocable {
		s.finalize(s.earlierRetentions(order.Table, env.At.Index), env)
	}
	s.jobs.RecordOrder(order, env)
}

// describe says what an order is about to change. It has no kind if no order like it can be undone.
func (v *View) describe(order *logpb.Order, reaches []Reach) *logpb.Revocable {
	record := &logpb.Revocable{Table: order.Table, Tables: v.family(order.Table)}
	var marked []model.Span
	switch policy := cmp.Or(order.GetSet().GetKind(), order.GetClear(), order.GetPause(), order.GetResume()); {
	case order.GetDelete() != nil:
		record.Kind, marked = kindDelete, v.markedBy(order.GetDelete(), reaches)
		if len(reaches) > 0 && !slices.Contains(record.Tables, reaches[0].Table) { // A restore repeats it where the rollup that it names is not set.
			record.Tables = v.family(reaches[0].Table)
		}
	case order.GetDrop() != nil:
		record.Kind, marked = kindDrop, []model.Span{model.AllTime()}
	case order.GetReopen() != nil:
		record.Kind, marked = kindReopen, []model.Span{spans.Of(order.GetReopen())}
	case order.GetVouch() != nil && !v.asReleased(): // An undo only puts the doubt back.
	case order.GetVouch() != nil, order.GetLeftBehind() != nil:
		marked = []model.Span{spans.Of(cmp.Or(order.GetVouch(), order.GetLeftBehind()))}
	case policy == jobs.Retention:
		record.Kind, record.Tables, record.Policy = kindRetention, []string{order.Table}, v.Table(order.Table).Retention
	case policy == jobs.Rollup:
		v.describeRollup(record, order)
	}
	for _, span := range marked {
		span = v.alignToAll(record.Tables, span)
		record.Spans = append(record.Spans, &logpb.Span{MinTime: span.Min, MaxTime: span.Max})
	}
	return record
}

func (v *View) describeRollup(record *logpb.Revocable, order *logpb.Order) {
	record.Kind, record.Into = kindRollup, order.GetSet().GetInto()
	r := v.Table(record.Into).Rollup
	if record.Into == "" {
		r, _ = v.namedRollup(order, jobs.Rollup) // The plan has found it.
		record.Into = r.Into
	}
	record.Tables = []string{order.Table, record.Into}
	if order.GetSet() == nil || continues(r, order.Table, order.GetSet()) {
		record.Policy, record.Cleared = r.Policy, r.Cleared
	} else if r != nil && r.Source == order.Table && !r.Cleared && !v.asReleased() { // It has no rows, so its policy is all that an undo needs.
		record.Before = []*logpb.TableRecord{{Name: r.Into, Rollup: &logpb.RollupRecord{Policy: r.Policy, Source: r.Source}}}
	}
}

// canTakeBack is false of a new rollup that restarts those above, or ends one that it has not kept. None of those has a row, so it destroys nothing.
func (v *View) canTakeBack(record *logpb.Revocable) bool {
	if into := v.Table(record.Into); record.Kind == kindRollup && record.Policy == nil {
		return (into.Rollup == nil || len(record.Before) > 0) && len(into.Targets) == 0
	}
	return record.Kind != logpb.Revocable_KIND_UNSPECIFIED
}

// checkEndsNoWindow refuses such a rollup if it would keep hidden rows from ever being brought back.
func (v *View) checkEndsNoWindow(order *logpb.Order) error {
	if order.GetSet().GetKind() != jobs.Rollup || v.asReleased() || v.restoring {
		return nil
	}
	record := v.describe(order, nil)
	for _, guard := range v.obstructedBy(record, nil) {
		if len(guard.Spans) > 0 && !v.canTakeBack(record) && !v.isBlocked(guard) {
			return model.Refuse(model.Precondition, "this could not be undone, and so the order at index %d could no longer be either; undo that first, or make it final with `keelson job deletes --erase %[1]d`", guard.Index)
		}
	}
	return nil
}

// markedBy returns the windows that a delete keeps, or may redact.
func (v *View) markedBy(d *logpb.RowDelete, reaches []Reach) []model.Span {
	var marked spans.Timeline
	for _, reach := range reaches {
		marked.AddAll(slices.Values(slices.Concat(reach.Kept, reach.widened)))
		if r := v.Table(reach.Table).Rollup; r != nil && d.Cut == logpb.RowDelete_CUT_WIDEN {
			_, cuts := spans.Split(reach.span, r.Window)
			for _, cut := range cuts {
				marked.AddAll(r.windows.FrozenWithin(cut))
			}
		}
	}
	return slices.Collect(marked.Spans(model.AllTime()))
}

// family returns the raw table at the foot of a table's chain, and then every rollup above that.
func (v *View) family(table string) []string {
	names := []string{v.Root(table)}
	for r := range v.above(names[0]) {
		names = append(names, r.Into)
	}
	return names
}

// alignToAll widens a span to hold its windows in each of some tables.
func (v *View) alignToAll(names []string, span model.Span) model.Span {
	wide := span
	for _, name := range names {
		if r := v.Table(name).Rollup; r != nil {
			wide = spans.Hull(wide, r.align(span))
		}
	}
	return wide
}

// open makes revocable the order that is about to be applied.
func (s *State) open(record *logpb.Revocable, env jobs.Env) {
	record.Index, record.At, record.Window = env.At.Index, env.Clock.Wall, int64(env.UndoWindow)
	if len(record.Spans) > 0 {
		s.saveBefore(record)
	}
	s.revocables = append(s.revocables, record)              // No view sees past its own end.
	if record.Kind == kindDelete && len(record.Spans) == 0 { // Nothing can stand in its way.
		return
	}
	for _, name := range record.Tables {
		t := s.edit(name)
		t.guards = append(slices.Clip(t.guards), record.Index)
	}
}

// saveBefore keeps what an order's tables know of its spans.
func (v *View) saveBefore(record *logpb.Revocable) {
	hull := spans.Nowhere
	for _, span := range record.Spans {
		hull = spans.Hull(hull, spans.Of(span))
	}
	for _, name := range record.Tables {
		if dropsRollup(record) && name != record.Table && name != record.Tables[0] { // It leaves the other rollups as they are.
			continue
		}
		t := *v.Table(name)
		t.Name, t.hiding, t.guards = name, hiding{}, nil
		if record.Kind != kindDrop || name != record.Table {
			t.Schema = nil
		}
		if t.Rollup != nil {
			t.Rollup = new(*t.Rollup)
			t.Rollup.windows = t.Rollup.windows.Within(hull)
		}
		record.Before = append(record.Before, t.proto())
	}
	record.Standing = cow.Without(v.standing, func(d *logpb.StandingDelete) bool { return !slices.Contains(record.Tables, d.Root) })
}

// SetWindows gives every order a window, before any has begun to count down.
func (s *State) SetWindows(window time.Duration) {
	for _, record := range s.revocables {
		s.amend(record.Index).Window = int64(window)
	}
}

// CountDown takes the cluster's age after a tick, and the last index that the archive has. An order's window begins with
// the first tick that knows it as archived. The next one counts the time since that was proposed, and an earlier tick may have
// waited for long to be saved along with the order. Level 7 takes the first tick after it.
func (s *State) CountDown(age time.Duration, archived uint64, env jobs.Env) {
	first := len(s.revocables)
	for first > 0 && s.revocables[first-1].Due == 0 {
		first--
	}
	if first < len(s.revocables) {
		s.revocables = slices.Clone(s.revocables)
	}
	for i := first; i < len(s.revocables) && (s.revocables[i].Index <= archived || s.asReleased()); i++ {
		s.revocables[i] = proto.CloneOf(s.revocables[i])
		s.revocables[i].Due = spans.Plus(int64(age), s.revocables[i].Window)
		s.earliestDue = min(s.earliestDue, s.revocables[i].Due)
	}
	if int64(age) < s.earliestDue {
		return
	}
	var due []*logpb.Revocable
	s.earliestDue = math.MaxInt64
	for _, record := range s.revocables {
		if record.Index <= archived && record.Due <= int64(age) && len(due) < jobs.MaxFiles {
			due = append(due, record)
		}
		s.earliestDue = min(s.earliestDue, record.Due)
	}
	if s.Halted() == nil {
		s.finalize(due, env)
	}
}

// finalizeEarly is an operator's order.
func (s *State) finalizeEarly(order *logpb.Order, env jobs.Env) error {
	record := s.recordOf(order.GetFinalize())
	if record == nil {
		return s.errNotRevocable(order.GetFinalize())
	}
	order.Table = record.Table
	s.Finalize([]uint64{record.Index}, env)
	return nil
}

// finalizeStanding takes an order that would change nothing. If that asks for the standing retention to be final, it
// ends the undo windows that a change would have ended, and the history shows who did so.
func (s *State) finalizeStanding(order *logpb.Order, env jobs.Env) {
	if order.Revocable || order.GetSet().GetKind() != jobs.Retention {
		return
	}
	var last uint64
	if standing := s.Table(order.Table).Retention; onlyHides(standing, env.Clock.Now) || s.awaitsPattern(s.Table(order.Table)) {
		standing = proto.CloneOf(standing)
		standing.InheritedFrom, standing.HidesUntil, last = "", 0, standing.Index
		s.edit(order.Table).Retention = standing
	}
	if earlier := s.earlierRetentions(order.Table, env.At.Index); len(earlier) > 0 {
		s.finalize(earlier, env)
		last = earlier[len(earlier)-1].Index
	}
	if last == 0 {
		return
	}
	order.Action = &logpb.Order_Finalize{Finalize: last}
	s.jobs.RecordOrder(order, env)
}

// Finalize ends the undo window of those among some orders that have one.
func (s *State) Finalize(indexes []uint64, env jobs.Env) {
	var records []*logpb.Revocable
	for _, index := range indexes {
		if record := s.recordOf(index); record != nil {
			records = append(records, record)
		}
	}
	s.finalize(records, env)
}

// earlierRetentions returns the changes of a table's retention before an index. They cannot be undone once a later one is final.
func (v *View) earlierRetentions(table string, index uint64) []*logpb.Revocable {
	return slices.DeleteFunc(v.guardsOf(table), func(g *logpb.Revocable) bool { return g.Kind != kindRetention || g.Index >= index })
}

func (s *State) finalize(records []*logpb.Revocable, env jobs.Env) {
	if len(records) == 0 {
		return
	}
	var indexes []uint64
	for _, record := range records {
		indexes = append(indexes, record.Index)
		if record.Kind != kindRetention {
			continue
		}
		for _, earlier := range s.earlierRetentions(record.Table, record.Index) {
			indexes = append(indexes, earlier.Index)
		}
	}
	names := s.tablesOf(indexes)
	ended := s.close(indexes, names)
	var final []*logpb.Erasure
	s.hiddenErasures, final = takeOut(s.hiddenErasures, indexes, indexOfErasure)
	for i, erasure := range final {
		final[i] = proto.CloneOf(erasure)
		final[i].Delete = finalized(erasure.Delete, env)
	}
	s.addFinal(final)
	for _, name := range names {
		s.finalizeIn(name, ended, env)
	}
	s.release(names, env)
}

func (s *State) finalizeIn(table string, ended map[uint64]bool, env jobs.Env) {
	if len(s.Table(table).Deletes) == 0 {
		return
	}
	deletes := slices.Clone(s.Table(table).Deletes)
	for i := range deletes {
		if d := &deletes[i]; d.Revocable && ended[d.Index] {
			d.Record, d.Revocable = finalized(d.Record, env), false
		}
	}
	s.edit(table).setDeletes(deletes)
}

func finalized(d *logpb.RowDelete, env jobs.Env) *logpb.RowDelete {
	d = proto.CloneOf(d)
	d.FinalIndex, d.FinalAt, d.Shields = env.At.Index, env.Clock.Wall, false
	return d
}

// close forgets the records of some orders. It takes their tables, and returns their indexes as a set.
func (s *State) close(indexes []uint64, names []string) map[uint64]bool {
	closed := map[uint64]bool{}
	for _, index := range indexes {
		closed[index] = true
	}
	s.revocables, _ = takeOut(s.revocables, indexes, (*logpb.Revocable).GetIndex)
	s.unguard(names, closed)
	return closed
}

// unguard takes some orders off the guards of some tables.
func (s *State) unguard(names []string, orders map[uint64]bool) {
	for _, name := range names {
		if guards := s.Table(name).guards; len(guards) > 0 {
			s.edit(name).guards = cow.Without(guards, func(index uint64) bool { return orders[index] })
		}
	}
}

// release lets the work on some tables go on that closed orders have held back.
func (s *State) release(names []string, env jobs.Env) {
	for _, name := range names {
		if s.Table(name) == blank {
			continue
		}
		if t := s.edit(name); t.Retention != nil {
			t.released = env.Clock.Wall
		}
		if r := s.Table(name).Rollup; r != nil {
			s.windowsOf(r).Settled(s.oldestHidingBelow(r))
		}
	}
	for _, name := range names {
		s.finishErasures(name, env)
		s.tidy(name, env)
	}
}

// isPending reports whether the table has a delete of an index.
func (h *hiding) isPending(index uint64) bool { return len(h.deletesAt(index)) > 0 }

// deletesAt returns the pending deletes that one entry has made.
func (h *hiding) deletesAt(index uint64) []PendingDelete {
	from := h.deletesAfter(index - 1)
	return from[:len(from)-len(h.deletesAfter(index))]
}

// finalDeletes counts the pending deletes that are work for a job.
func (h *hiding) finalDeletes() (count int) {
	for range h.FinalDeletes() {
		count++
	}
	return count
}

func (v *View) checkRoomToHide(reaches []Reach) error {
	for _, reach := range reaches {
		if reach.Hidden != nil && len(v.Table(reach.Table).Deletes) >= MaxHidden {
			return model.Refuse(model.Overloaded, "table %q has %d deletes that are hidden or pending, which is the limit: make this one final with --erase", reach.Table, MaxHidden)
		}
	}
	return v.checkRoom(reaches[0].Table)
}
