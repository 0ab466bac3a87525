package tables

import (
	"math"
	"time"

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
	if d.Shard != nil && *d.Shard != model.RollupShard || !v.isOldCopy(table, files) {
		return nil
	}
	first := v.shown(files, table, model.AllTime()).Min
	mayKeep, mayWiden := d.MinTime > first, first <= d.MaxTime && d.MaxTime < math.MaxInt64
	if mayKeep && d.Cut != logpb.RowDelete_CUT_KEEP || mayWiden && d.Cut != logpb.RowDelete_CUT_WIDEN {
		return model.Refuse(model.Precondition, "table %q is the copy of a rollup that an earlier release made, which does not say how long its windows are, so the range may cut one: "+
			`make the copy again. Only if all earlier rows are to go too, begin at %s and set cutWindows (--cut-windows) to "widen". `+
			`Only if all later rows are, end at %s and set it to "keep"`, table, spans.FormatTime(first), spans.FormatTime(math.MaxInt64))
	}
	return nil
}

// isOldCopy goes by the first file that shows rows, so that a delete from a raw table lists no others.
func (v *View) isOldCopy(table string, files jobs.Lister) bool {
	t := v.Table(table)
	if t.Rollup != nil || t.IsCopyOfRollup() {
		return false
	}
	for file := range files.Files(model.Selection{Table: table, Span: model.AllTime()}) {
		if !t.HidesAll(&file) {
			return file.Shard == model.RollupShard
		}
	}
	return false
}

// checkNoCopy refuses raw rows for the copy of a rollup, whose windows may count them already.
func (t *Table) checkNoCopy() error {
	if t.IsCopyOfRollup() {
		return model.Refuse(model.Precondition, "table %q is the copy of a rollup, and takes no other rows", t.Name)
	}
	return nil
}

// CheckRollupOfCopy refuses a rollup whose windows would cut those that the table has copied.
func (t *Table) CheckRollupOfCopy(policy *logpb.Policy) error {
	if own, wanted := copiedWindow(t.Origin), time.Duration(policy.Window); t.IsCopyOfRollup() && wanted%own != 0 {
		return model.Refuse(model.Precondition, "table %q holds windows of %s, and %s is not a multiple of that", t.Name, own, wanted)
	}
	return nil
}
