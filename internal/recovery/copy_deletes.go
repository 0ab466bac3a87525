package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// CopySource is a table in a backup.
type CopySource struct {
	// Index is the backup's.
	Index uint64
	// Tables is what ChainOf has returned, and Window that of a rollup.
	Tables []string
	Window time.Duration
	// Undo holds the indexes of the deletes whose rows are wanted.
	Undo []uint64
}

// ChainOf returns a table, and then those that it is made from.
func ChainOf(view *state.View, table string) []string {
	return append([]string{table}, chainsOf(view).below(table)...)
}

// LaterDeletes returns those that a copy must repeat, or erased rows would return. A drop is not among them: to ask
// for the copy of a dropped table is to ask for those very rows.
func (s CopySource) LaterDeletes(now *state.View) (deletes []model.Delete, _ error) {
	var oldest *logpb.Erasure
	unfound := slices.Clone(s.Undo)
	for erasure := range now.Jobs().Erasures() {
		oldest = erasure
		d := erasure.Delete
		switch {
		case d.Index <= s.Index || !slices.Contains(s.Tables, erasure.Table):
		case slices.Contains(s.Undo, d.Index):
			unfound = slices.DeleteFunc(unfound, func(index uint64) bool { return index == d.Index })
		case !garbage.Empties(d):
			deletes = append(deletes, s.repeatOf(erasure))
		}
	}
	switch {
	case now.Jobs().ForgottenErasures() > 0 && oldest.GetFinished() > s.Index:
		return nil, model.Refuse(model.Precondition, "the cluster no longer remembers every delete since that backup: add --undo-all, and repeat on the copy those that must hold")
	case len(unfound) > 0:
		return nil, model.Refuse(model.NotFound, "index %d is not that of a delete from this table since the backup; `keelson history` shows the index of each", unfound[0])
	}
	slices.SortFunc(deletes, func(a, b model.Delete) int { return cmp.Compare(a.Index, b.Index) })
	return deletes, nil
}

// repeatOf takes the delete's series from all of a window that it cuts, since no copy can be made again from raw rows.
func (s CopySource) repeatOf(erasure *logpb.Erasure) model.Delete {
	d := erasure.Delete
	repeat := model.Delete{Index: d.Index, Span: tables.WholeWindows(spans.Of(d), s.Window, d.Cut != logpb.RowDelete_CUT_KEEP), Tags: map[string]string{}}
	if erasure.Table == s.Tables[0] {
		repeat.Shard = d.Shard
	}
	for _, tag := range d.Tags {
		repeat.Tags[tag.Name] = tag.Value
	}
	return repeat
}

// Repeat hides the rows of some deletes in the files of a copy. It returns the index of each that may take a row within a span.
func Repeat(deletes []model.Delete, files []model.File, span model.Span) (indexes []uint64) {
	for _, d := range deletes {
		taken := spans.Clip(d.Span, span)
		for i := range files {
			file := &files[i]
			if taken.Min <= taken.Max && taken.Overlaps(file.Span) && (d.Shard == nil || *d.Shard == file.Shard) {
				file.PendingDeletes = append(slices.Clip(file.PendingDeletes), d)
				indexes = append(indexes, d.Index)
			}
		}
	}
	return slices.Compact(indexes)
}
