package tables

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// IsCopyOfRollup reports whether the table's rows stand for windows, though no rollup fills it.
func (t *Table) IsCopyOfRollup() bool { return t.Rollup == nil && copiedWindow(t.Origin) > 0 }

// SpanInCopy returns the span that a delete must have in the copy of a rollup, where the log goes by each window's start.
// As on the rollup, the caller must say what becomes of a window that has rows and is cut. The span does not depend on
// the rows, since a retry must give the same entry.
func (v *View) SpanInCopy(table string, d *logpb.RowDelete, files jobs.Lister) (model.Span, error) {
	span, window := spans.Of(d), copiedWindow(v.Table(table).Origin)
	whole, cuts := spans.Split(span, int64(window))
	switch {
	case d.Cut == logpb.RowDelete_CUT_WIDEN:
		return spans.Align(span, int64(window)), nil
	case d.Cut == logpb.RowDelete_CUT_KEEP && whole.Min <= whole.Max:
		return whole, nil
	}
	for _, cut := range cuts {
		if _, held := v.shows(files, table, cut); held {
			return span, model.Refuse(model.Precondition, "table %q is the copy of a rollup, and the range cuts its window %s: give whole windows of %s, "+
				`or set cutWindows (--cut-windows) to "widen", or to "keep" if the range covers another`, table, spans.Format(cut), window)
		}
	}
	return span, nil
}

// CheckDeleteFromOldCopy is for the copy of a rollup that an earlier release made, which does not say how long its windows are.
// The log goes by their starts, so it keeps a window that the range's start cuts, and widens to one that its end cuts. The
// caller must have asked for that.
func (v *View) CheckDeleteFromOldCopy(table string, d *logpb.RowDelete, files jobs.Lister) error {
	if d.Shard != nil && *d.Shard != model.RollupShard || !v.mayBeOldCopy(table) {
		return nil
	}
	first, found := v.Table(table).firstWindow(files, table, d.MaxTime)
	if !found {
		return nil
	}
	mayKeep, mayWiden := d.MinTime > first, d.MaxTime < math.MaxInt64
	if mayKeep && d.Cut != logpb.RowDelete_CUT_KEEP || mayWiden && d.Cut != logpb.RowDelete_CUT_WIDEN {
		return model.Refuse(model.Precondition, "table %q is the copy of a rollup that an earlier release made, which does not say how long its windows are, so the range may cut one: "+
			`make the copy again. Only if all earlier rows are to go too, begin at %s and set cutWindows (--cut-windows) to "widen". `+
			`Only if all later rows are, end at %s and set it to "keep"`, table, spans.FormatTime(first), spans.FormatTime(math.MaxInt64))
	}
	return nil
}

// mayBeOldCopy is false of a table that knows its windows, and of a mixed one, which is raw whichever file comes first.
func (v *View) mayBeOldCopy(table string) bool {
	t := v.Table(table)
	return t.Rollup == nil && !t.IsCopyOfRollup() && !v.IsMixed(table)
}

// firstWindow returns the start of the first file of windows that shows rows, if that is no later than a time. It looks
// past all raw files, since earlier releases let a copy take writes.
func (t *Table) firstWindow(files jobs.Lister, table string, until int64) (start int64, found bool) {
	for file := range files.Files(model.Selection{Table: table, Shard: new(model.RollupShard), Span: model.Span{Min: math.MinInt64, Max: until}}) {
		if !t.HidesAll(&file) {
			return file.Span.Min, true
		}
	}
	return 0, false
}

// checkNoCopy refuses raw rows for the copy of a rollup, whose windows may count them already.
func (t *Table) checkNoCopy() error {
	if t.IsCopyOfRollup() {
		return refuseRowsInCopy(t.Name)
	}
	return nil
}

// raiseLooksAt bounds the files that FindOldCopies reads. Nothing is applied meanwhile, and 100 million would take over 10 s.
const raiseLooksAt = 1_000_000

// FindOldCopies is for the raise to level 6. Earlier releases let such a copy take raw rows, so its first file may be a raw
// one. No write or query can afford to look further.
func (s *State) FindOldCopies(withFiles []string, files jobs.Lister) {
	for _, table := range withFiles {
		if s.mayBeOldCopy(table) && s.Table(table).showsWindows(files, table, max(raiseLooksAt/len(withFiles), 1)) {
			s.edit(table).oldCopy = true
		}
	}
}

// noteOldCopy is for one that the program of an earlier release makes after the raise.
func (s *State) noteOldCopy(table string, added []model.File) {
	if s.level < level.Six {
		return
	}
	for i := range added {
		if added[i].Shard == model.RollupShard && s.mayBeOldCopy(table) {
			s.edit(table).oldCopy = true
			return
		}
	}
}

// forgetOldCopy makes a raw table of one whose last file of windows has gone.
func (s *State) forgetOldCopy(table string, files jobs.Lister) {
	if s.Table(table).oldCopy && !holdsRollups(files, table) {
		s.edit(table).oldCopy = false
	}
}

// showsWindows reports whether one of a table's first so many files has windows that are not all hidden.
func (t *Table) showsWindows(files jobs.Lister, table string, among int) bool {
	for file := range files.Files(model.Selection{Table: table, Span: model.AllTime()}) {
		if file.Shard == model.RollupShard && !t.HidesAll(&file) {
			return true
		}
		if among--; among == 0 {
			break
		}
	}
	return false
}

// checkNoOldCopy is checkNoCopy for one that an earlier release made. Every write pays for it, so of a table that is not
// known to be one it reads only the first file.
func (v *View) checkNoOldCopy(table string, files jobs.Lister) error {
	t, among := v.Table(table), 1
	if t.oldCopy {
		among = math.MaxInt
	}
	if v.mayBeOldCopy(table) && t.showsWindows(files, table, among) {
		return refuseRowsInCopy(table)
	}
	return nil
}

func refuseRowsInCopy(table string) error {
	return model.Refuse(model.Precondition, "table %q is the copy of a rollup, and takes no other rows", table)
}

// UnremadeDeletes returns the indexes of the deletes whose rows a rollup may still count within a span, since it has yet
// to make their windows again.
func (v *View) UnremadeDeletes(table string, span model.Span, files jobs.Lister) (indexes []uint64) {
	r := v.Table(table).Rollup
	for _, erasure := range v.erasures {
		if r == nil || garbage.PartOf(erasure, table) < 0 {
			continue
		}
		if reached := r.align(spans.Of(erasure.Delete)); reached.Overlaps(span) && v.showsOwed(r, spans.Clip(reached, span), files) {
			indexes = append(indexes, erasure.Delete.Index)
		}
	}
	return indexes
}

// showsOwed reports whether a rollup has rows within a span in a window that it owes, or that is made from one which is owed.
func (v *View) showsOwed(r *Tier, span model.Span, files jobs.Lister) bool {
	for tier := range v.chain(r.Into) {
		for waiting := range tier.dirty.Within(r.align(span)) {
			if windows := r.align(waiting.Span); waiting.IsOwed() && windows.Overlaps(span) {
				if _, held := v.shows(files, r.Into, spans.Clip(windows, span)); held {
					return true
				}
			}
		}
	}
	return false
}

// CheckRollupOfCopy refuses a rollup whose windows would cut those that the table has copied.
func (t *Table) CheckRollupOfCopy(policy *logpb.Policy) error {
	if own, wanted := copiedWindow(t.Origin), time.Duration(policy.Window); t.IsCopyOfRollup() && wanted%own != 0 {
		return model.Refuse(model.Precondition, "table %q holds windows of %s, and %s is not a multiple of that", t.Name, own, wanted)
	}
	return nil
}
