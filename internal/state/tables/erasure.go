package tables

import (
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Erasures yields the users' deletes that have not finished, and then the latest that have, each newest
// first. A delete has finished once no live file of any table holds or counts its rows.
func (v *View) Erasures() iter.Seq[*logpb.Erasure] {
	return func(yield func(*logpb.Erasure) bool) {
		for erasure := range v.openBackward() {
			if !yield(erasure) {
				return
			}
		}
		v.Erased()(yield)
	}
}

// openBackward yields the deletes that have not finished, newest first.
func (v *View) openBackward() iter.Seq[*logpb.Erasure] {
	return func(yield func(*logpb.Erasure) bool) {
		for final, hidden := v.erasures, v.hiddenErasures; len(final)+len(hidden) > 0; {
			next := &final
			if len(final) == 0 || len(hidden) > 0 && indexOfErasure(hidden[len(hidden)-1]) > indexOfErasure(final[len(final)-1]) {
				next = &hidden
			}
			last := len(*next) - 1
			if !yield((*next)[last]) {
				return
			}
			*next = (*next)[:last]
		}
	}
}

func indexOfErasure(erasure *logpb.Erasure) uint64 { return erasure.Delete.GetIndex() }

// OpenErasures returns the deletes that have not finished, oldest first. The caller must not change them.
func (v *View) OpenErasures() []*logpb.Erasure {
	open := slices.Collect(v.openBackward())
	slices.Reverse(open)
	return open
}

// FinalErasures is OpenErasures without those that can be undone, of which there may be a great many.
func (v *View) FinalErasures() []*logpb.Erasure { return v.erasures }

// HiddenDeletes counts the deletes and drops that can be undone.
func (v *View) HiddenDeletes() int { return len(v.hiddenErasures) }

// openErasure returns nil unless the delete at an index is one.
func (v *View) openErasure(index uint64) *logpb.Erasure {
	for _, list := range [][]*logpb.Erasure{v.erasures, v.hiddenErasures} {
		if place, found := placeIn(list, index, indexOfErasure); found {
			return list[place]
		}
	}
	return nil
}

func (s *State) listOf(erasure *logpb.Erasure) *[]*logpb.Erasure {
	if IsRevocable(erasure.Delete) {
		return &s.hiddenErasures
	}
	return &s.erasures
}

// replaceErasure takes a changed copy of an open one.
func (s *State) replaceErasure(erasure *logpb.Erasure) {
	list := s.listOf(erasure)
	place, _ := placeIn(*list, erasure.Delete.Index, indexOfErasure)
	*list = slices.Clone(*list)
	(*list)[place] = erasure
}

// amendErasures changes one table's part in those of a list of open erasures that match.
func amendErasures(list *[]*logpb.Erasure, table string, match func(*logpb.Erasure) bool, amend func(*logpb.Erasure, *logpb.Erasure_Part)) {
	*list = slices.Clone(*list)
	for i, erasure := range *list {
		if !match(erasure) {
			continue
		}
		if part := garbage.PartOf(erasure, table); part >= 0 {
			(*list)[i] = proto.CloneOf(erasure)
			amend((*list)[i], (*list)[i].Parts[part])
		}
	}
}

func unfinished(erasure *logpb.Erasure) *logpb.Erasure {
	erasure = proto.CloneOf(erasure)
	erasure.Finished, erasure.FinishedAt, erasure.Tombstones, erasure.Shown = 0, 0, 0, 0
	return erasure
}

// reopenErasures adds to the open ones some that may have finished before.
func (s *State) reopenErasures(erasures ...*logpb.Erasure) {
	if s.level >= level.Six {
		s.garbage.ForgetFinish(erasures)
	}
	s.addFinal(erasures)
}

func (s *State) addFinal(erasures []*logpb.Erasure) {
	s.erasures = slices.Concat(s.erasures, erasures)
	slices.SortStableFunc(s.erasures, func(a, b *logpb.Erasure) int { return cmp.Compare(a.Delete.Index, b.Delete.Index) })
}

// rowsUntil bounds the times of the rows that a delete takes. Its span may have no end, and a restore that undoes it
// once its objects have gone has nothing else to tell where points were lost. Those that await take-back may be of any time.
func (s *State) rowsUntil(table string, span model.Span, env jobs.Env) int64 {
	if s.trusting || s.uncheckedUntil != 0 && !s.restoring {
		return 0
	}
	if span.Min = max(span.Min, env.Clock.Wall); span.Min > span.Max {
		return env.Clock.Wall
	}
	return max(env.Clock.Wall, filed(env.Catalog, table, span).Max)
}

// noteOvertaken extends that bound to the files which were added after a delete, and are subject to it.
func (s *State) noteOvertaken(add []model.File) {
	for _, file := range add {
		for erasure := range s.openBackward() {
			if file.AsOf == 0 || erasure.Delete.Index <= file.AsOf {
				break
			}
			if erasure.Table == file.Table && spans.Of(erasure.Delete).Overlaps(file.Span) && erasure.RowsUntil != 0 && erasure.RowsUntil < file.Span.Max {
				erasure = proto.CloneOf(erasure)
				erasure.RowsUntil = file.Span.Max
				s.replaceErasure(erasure)
			}
		}
	}
}

// keepErased records that windows which still count deleted rows have been frozen, as only a loss does. The
// rollups above are made from them, and so count those rows too.
func (s *State) keepErased(table string, span model.Span, env jobs.Env) {
	for _, r := range slices.AppendSeq([]*Tier{s.Table(table).Rollup}, s.above(table)) {
		for _, list := range []*[]*logpb.Erasure{&s.erasures, &s.hiddenErasures} {
			amendErasures(list, r.Into, func(e *logpb.Erasure) bool { return reachOf(e).Overlaps(span) }, func(_ *logpb.Erasure, part *logpb.Erasure_Part) { part.Kept = true })
		}
	}
	s.finishErasures(table, env)
}

// finishErasures closes the erasures that were waiting only for a table.
func (s *State) finishErasures(table string, env jobs.Env) {
	if len(s.erasures) == 0 {
		return
	}
	s.erasures = cow.Without(s.erasures, func(erasure *logpb.Erasure) bool {
		if garbage.PartOf(erasure, table) < 0 || s.WaitsFor(erasure) != "" {
			return false
		}
		s.garbage.FinishErasure(erasure, env)
		return true
	})
}

// reachOf returns a span whose windows hold all that a delete takes from any table.
func reachOf(erasure *logpb.Erasure) model.Span {
	if erasure.Record == nil {
		return spans.Of(erasure.Delete)
	}
	return spans.Hull(spans.Of(erasure.Delete), spans.Of(erasure.Record))
}

// WaitsFor names a table in which an open erasure has work left: a pending delete, a window to make again,
// the old rows of such a window in a file that it shares with others, an older job that may copy them, or an undo whose hidden files may hold them.
func (v *View) WaitsFor(erasure *logpb.Erasure) string {
	if IsRevocable(erasure.Delete) {
		return cmp.Or(v.Owing(erasure), erasure.Table)
	}
	remade := slices.ContainsFunc(erasure.Parts, (*logpb.Erasure_Part).GetRemade)
	for _, part := range erasure.Parts {
		t, span := v.Table(part.Table), reachOf(erasure)
		if t.Rollup != nil {
			if span = t.Rollup.align(span); remade && t.Rollup.windows.Owes(span) {
				return part.Table
			}
		}
		if v.MayCopy(part.Table, span, FinalIndex(erasure.Delete)) || v.inUndo(part.Table) || slices.ContainsFunc(part.Awaits, t.isPending) {
			return part.Table
		}
		for _, d := range t.deletesAfter(erasure.Delete.Index - 1) {
			if d.Index == erasure.Delete.Index || remade && d.Record.Erases && d.Span.Overlaps(span) {
				return part.Table
			}
			if !remade {
				break
			}
		}
	}
	return ""
}

// Owing names a rollup whose answers may still count the rows of an open erasure, since it has windows to make again.
func (v *View) Owing(erasure *logpb.Erasure) string {
	if !slices.ContainsFunc(erasure.Parts, (*logpb.Erasure_Part).GetRemade) {
		return ""
	}
	for _, part := range erasure.Parts {
		if r := v.Table(part.Table).Rollup; r != nil && r.windows.Owes(r.align(reachOf(erasure))) {
			return part.Table
		}
	}
	return ""
}

// Shielding returns the index of a revocable order whose hidden rows of a table keep a final erasure open, or zero.
func (v *View) Shielding(erasure *logpb.Erasure, table string) uint64 {
	if shields := v.Table(table).shields(reachOf(erasure)); len(shields) > 0 && !IsRevocable(erasure.Delete) {
		return shields[0].Index
	}
	return 0
}

// WaitsForClaim reports whether a merge may copy rows that an open erasure is to remove.
func (v *View) WaitsForClaim(erasure *logpb.Erasure, claim *logpb.Job) bool {
	span := reachOf(erasure)
	if rollup := v.Table(claim.Table).Rollup; rollup != nil {
		span = rollup.align(span)
	}
	inTable := func(part *logpb.Erasure_Part) bool { return part.Table == claim.Table }
	return claim.Index < FinalIndex(erasure.Delete) && spans.Of(claim).Overlaps(span) && slices.ContainsFunc(erasure.Parts, inTable)
}
