package tables

import (
	"iter"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// The objects that a restore leaves may hold late points of any time. So the past of each raw table is unchecked, and
// no rollup is whole there, until take-back has added those points or has said where they lie.
//
// A rollup's rows add up, so its windows are taken back only in place of the present ones. That would lose any
// point that has come since the restore, so it is allowed only where the raw table is untouched.

// maxUntouched bounds a table's untouched stretches. Past that, a write counts as touching all later times.
const maxUntouched = 1024

// AwaitCheck follows a restore that leaves objects. It does nothing below level 4.
func (s *State) AwaitCheck(env jobs.Env) {
	if s.trusting {
		return
	}
	s.uncheckedUntil = env.Clock.Latest()
	for _, t := range s.SortedTables() {
		s.markUnchecked(t.Name)
	}
}

// AwaitTakeBack has retention wait where a table is unchecked. It is for one of which a restore may have left rows, and
// follows any that are taken back.
func (s *State) AwaitTakeBack(table string) {
	if t := s.Table(table); t.unchecked.Len() > 0 && !t.awaitsTakeBack {
		s.edit(table).awaitsTakeBack = true
	}
}

// markUnchecked also precedes a table's first rollup, since the restored state may not have known the table.
func (s *State) markUnchecked(table string) {
	if s.uncheckedUntil != 0 && s.Table(table).Rollup == nil {
		s.edit(table).unchecked.Add(spans.Through(s.uncheckedUntil))
	}
}

// awaited returns where a table's rollups may yet get points from take-back. Retention waits there, since an expiry
// would freeze their windows without those points.
func (v *View) awaited(t *Table) *spans.Timeline {
	if root := v.Table(v.Root(t.Name)); root.awaitsTakeBack {
		for range v.fed(t.Name) {
			return &root.unchecked
		}
	}
	return &blank.unchecked
}

// AbandonCheck follows a restore that leaves no objects. Those that the restored state awaited can no longer come.
func (s *State) AbandonCheck(env jobs.Env) { s.endCheck(false, env) }

// endCheck doubts for good what is still unchecked, unless take-back has accounted for it.
func (s *State) endCheck(accounted bool, env jobs.Env) {
	s.endReservations(accounted, env)
	if !accounted {
		s.untracedUntil = max(s.untracedUntil, s.uncheckedUntil)
	}
	s.uncheckedUntil = 0
	for _, t := range s.SortedTables() {
		if t.awaitsTakeBack {
			s.edit(t.Name).awaitsTakeBack = false
		}
		for _, unchecked := range slices.Collect(t.unchecked.Spans(model.AllTime())) {
			if s.edit(t.Name).unchecked.Cut(unchecked); !accounted {
				s.doubt(t.Name, unchecked)
			}
		}
	}
}

// Disowned yields each raw table with the spans in which a rollup of it is whole here, and not in a later state. That one
// may know of points which no object shows.
func (v *View) Disowned(later *View) iter.Seq2[string, model.Span] {
	return func(yield func(string, model.Span) bool) {
		for _, t := range v.SortedTables() {
			if r := later.Table(t.Name).Rollup; t.Rollup != nil && r != nil && later.Root(t.Name) == v.Root(t.Name) {
				for short := range later.shortWithin(r, model.AllTime()) {
					for span := range t.Rollup.whole.Spans(short) {
						if !yield(v.Root(t.Name), span) {
							return
						}
					}
				}
			}
		}
	}
}

// Doubt is for what Disowned has yielded.
func (s *State) Doubt(table string, span model.Span) { s.doubt(table, span) }

// Spent returns the parts of a span in which a rollup has done with its raw rows, since those have gone.
func (v *View) Spent(r *Tier, span model.Span) []model.Span {
	spent := spans.TimelineOf(r.frozen.Spans(span))
	spent.AddAll(v.Table(v.Root(r.Into)).expired.Spans(span))
	return slices.Collect(spent.Spans(span))
}

// Settled returns the windows of a span that lie within some spent parts and can be taken back, and those of the span
// that wait for points. None can that counts deleted rows, or whose rows a delete could not tell by their tags.
func (v *View) Settled(r *Tier, span model.Span, spent []model.Span) (settled, waiting []model.Span) {
	if r.untagged {
		return nil, nil
	}
	done := spans.TimelineOf(slices.Values(spent))
	unfit := spans.TimelineOf(done.Gaps(span, 1))
	unfit.AddAll(v.Table(r.Into).expired.Spans(span))
	for below := range v.chain(r.Into) {
		for dirty := range below.dirty.Within(span) {
			if waiting = append(waiting, r.align(spans.Clip(dirty.Span, span))); dirty.IsOwed() {
				unfit.Add(dirty.Span)
			}
		}
	}
	return slices.Collect(unfit.Gaps(span, r.Window)), waiting
}

// NotWhole returns the parts of a span in which a rollup may lack points for good.
func (r *Tier) NotWhole(span model.Span) []model.Span { return slices.Collect(r.whole.Gaps(span, 1)) }

// Frozen returns the frozen windows among those that a span touches.
func (r *Tier) Frozen(span model.Span) []model.Span { return slices.Collect(r.frozenWithin(span)) }

// WatchWrites begins to note which times of a raw table stay untouched, up to one. It does nothing below level 4.
func (s *State) WatchWrites(table string, until int64) {
	if !s.trusting && s.checkRoom(table) == nil {
		s.edit(table).untouched.Add(spans.Through(until))
	}
}

// Untouched returns parts of a span that no client has changed since the restore.
func (t *Table) Untouched(span model.Span) []model.Span {
	return slices.Collect(t.untouched.Spans(span))
}

func (s *State) noteTouched(changed []model.File) {
	for i := range changed {
		untouched, span := &s.Table(changed[i].Table).untouched, changed[i].Span
		if !untouched.Overlaps(span) {
			continue
		}
		if untouched.Len() >= maxUntouched {
			span.Max = math.MaxInt64
		}
		s.edit(changed[i].Table).untouched.Cut(span)
	}
}

func (s *State) admitWindows(r *Tier, files []model.File) error {
	if r == nil || files[0].Shard != model.RollupShard {
		return model.Refuse(model.Precondition, "table %q holds another kind of rows than it did", files[0].Table)
	}
	return s.CheckWindows(r, r.align(jobs.HullOf(files)))
}

// CheckWindows refuses to let some windows of a rollup be taken back.
func (v *View) CheckWindows(r *Tier, span model.Span) error {
	switch counted, _ := r.counted(span); {
	case counted != span:
		return model.Refuse(model.Precondition, "rollup %q starts after the windows %s", r.Into, spans.Format(span))
	case !v.Table(v.Root(r.Into)).untouched.Covers(span):
		return model.Refuse(model.Precondition, "the windows %s of rollup %q may count points that were written since the restore", spans.Format(span), r.Into)
	case len(v.Table(r.Into).Deletes) >= maxPending:
		return model.Refuse(model.Overloaded, "table %q has %d pending deletes and revisions, which is the limit", r.Into, maxPending)
	}
	for below := range v.chain(r.Into) {
		if below.owes(span) {
			return model.Refuse(model.Precondition, "rollup %q has yet to make windows again after a delete or a loss; repeat this once it has", below.Into)
		}
	}
	return nil
}

// replaceWindows follows the adding of files to a rollup. They are then the only record of their windows.
func (s *State) replaceWindows(r *Tier, files []model.File, env jobs.Env) {
	span := r.align(jobs.HullOf(files))
	if hasFiles(earlier{env.Catalog, env.At.Index}, r.Into, span) {
		s.hide(r.Into, &logpb.RowDelete{Id: files[0].ID.Bytes(), MinTime: span.Min, MaxTime: span.Max, Shard: new(model.RollupShard), Revision: true}, env)
	}
	s.freeze(r, span, env)
	s.gotRows(r, span, false)
	for above := range s.RollupsOf(r.Into) {
		s.mark(above, changeAt(span, env), env)
	}
}
