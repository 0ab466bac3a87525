package tables

import (
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// At level 4, release 79c5c2f restores a cluster and then takes back the objects that were written since. Its state and
// its entries may be in any cluster of that level, so their rules stay. This build causes none of them.
//
// The objects that such a restore leaves may hold late points of any time. So the past of each raw table is unchecked, and
// no rollup is whole there, until take-back has added those points or has said where they lie.
//
// A rollup's rows add up, so its windows are taken back only in place of the present ones. That would lose any
// point that has come since the restore, so it is allowed only where the raw table is untouched.

// maxUntouched bounds a table's untouched stretches. Past that, a write counts as touching all later times.
const maxUntouched = 1024

// AwaitsTakeBack reports whether such a restore has left objects that take-back has not been through.
func (v *View) AwaitsTakeBack() bool { return v.uncheckedUntil != 0 }

// awaitTakeBack has retention wait where a table is unchecked. It follows any rows that are taken back.
func (s *State) awaitTakeBack(table string) {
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
	return s.checkWindows(r, r.align(jobs.HullOf(files)))
}

// checkWindows refuses to let some windows of a rollup be taken back.
func (v *View) checkWindows(r *Tier, span model.Span) error {
	switch counted, _ := r.counted(span); {
	case counted != span:
		return model.Refuse(model.Precondition, "rollup %q starts after the windows %s", r.Into, spans.Format(span))
	case !v.Table(v.Root(r.Into)).untouched.Covers(span):
		return model.Refuse(model.Precondition, "the windows %s of rollup %q may count points that were written since the restore", spans.Format(span), r.Into)
	case len(v.Table(r.Into).Deletes) >= maxPending:
		return model.Refuse(model.Overloaded, "table %q has %d pending deletes and revisions, which is the limit", r.Into, maxPending)
	}
	for below := range v.chain(r.Into) {
		if below.windows.Owes(span) {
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
