package tables

import (
	"time"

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

// checkNoCopy refuses raw rows for the copy of a rollup, whose windows may count them already.
func (t *Table) checkNoCopy() error {
	if t.IsCopyOfRollup() {
		return refuseRowsInCopy(t.Name)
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
	for _, erasure := range v.OpenErasures() {
		if r == nil || garbage.PartOf(erasure, table) < 0 {
			continue
		}
		if reached := r.align(reachOf(erasure)); reached.Overlaps(span) && v.showsOwed(r, spans.Clip(reached, span), files) {
			indexes = append(indexes, erasure.Delete.Index)
		}
	}
	return indexes
}

// ThinnedWindows returns some windows within a span that a rollup has made without rows which undos have brought back since an
// earlier view, of a given index.
func (v *View) ThinnedWindows(table string, span model.Span, earlier *View, index uint64) (model.Span, bool) {
	r := v.Table(table).Rollup
	for tier := range v.chain(table) {
		was := earlier.Table(tier.Into).Rollup
		if was == nil {
			continue
		}
		for thinned := range was.windows.Thinned().Spans(r.align(span)) {
			for waiting := range tier.windows.Dirty().Within(thinned) {
				if windows := r.align(spans.Clip(waiting.Span, thinned)); waiting.Index > index && windows.Overlaps(span) {
					return windows, true
				}
			}
		}
	}
	return model.Span{}, false
}

// showsOwed reports whether a rollup has rows within a span in a window that it owes, or that is made from one which is owed.
func (v *View) showsOwed(r *Tier, span model.Span, files jobs.Lister) bool {
	for tier := range v.chain(r.Into) {
		for waiting := range tier.windows.Dirty().Within(r.align(span)) {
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
