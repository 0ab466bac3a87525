package copies

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// Source is a table in a backup.
type Source struct {
	// Index is the backup's.
	Index uint64
	// Tables is what ChainOf has returned, and Window that of a rollup.
	Tables []string
	Window time.Duration
	// Undo holds the indexes of the deletes whose rows are wanted.
	Undo []uint64
	// Earlier is what DeletesFrom has returned for the backup.
	Earlier [][]byte
}

// ChainOf returns a table, and then those that it is made from.
func ChainOf(view *state.View, table string) []string { return view.Jobs().SourceOf(table).Chain }

// DeletesFrom returns the ids of the deletes that a state has had, and that may concern a chain. A restore repeats some
// under new indexes.
func DeletesFrom(view *state.View, chain []string) (ids [][]byte) {
	for _, erasure := range view.Deletes() {
		if mayConcern(erasure, chain) {
			ids = append(ids, erasure.Delete.Id)
		}
	}
	return ids
}

func mayConcern(erasure *logpb.Erasure, chain []string) bool {
	record := erasure.Record
	return record.MaybeRollup || slices.Contains(chain, record.Raw) || slices.Contains(chain, record.Named)
}

// CheckRemade refuses to copy a rollup's windows that a backup holds with erased rows, since nothing would ever make
// them again. The caller may name those deletes in undo. It returns the rest of undo, which must be later deletes.
func CheckRemade(backup *state.View, table string, span model.Span, undo []uint64) (later []uint64, _ error) {
	unremade := backup.Jobs().UnremadeDeletes(table, span, backup)
	for _, index := range unremade {
		if !slices.Contains(undo, index) {
			return nil, model.Refuse(model.Precondition, "the backup was taken before %q had made its windows again after the delete at index %d, so they may count erased rows: "+
				"copy the raw table or a later backup, leave those windows out with --from and --to, or add --undo %[2]d to copy them as they were", table, index)
		}
	}
	return slices.DeleteFunc(slices.Clone(undo), func(index uint64) bool { return slices.Contains(unremade, index) }), nil
}

// LaterDeletes returns those that a copy must repeat, or erased rows would return. A drop is not among them: to ask
// for the copy of a dropped table is to ask for those very rows.
func (s Source) LaterDeletes(now *state.View) (deletes []model.Delete, _ error) {
	if len(s.Tables) == 0 {
		return nil, model.Refuse(model.Invalid, "the source names no table")
	}
	unfound, earlier, all := slices.Clone(s.Undo), s.earlier(), now.Deletes()
	ended := s.livesEnded(now, all, earlier)
	for _, erasure := range all {
		d := erasure.Delete
		// A backup lacks an older delete that was undone in it, and that a restore has revived since.
		if tables.FinalIndex(d) <= s.Index || earlier[string(d.Id)] {
			continue
		}
		span, finding := erasures.TakenFrom(erasure, erasures.Source{Chain: s.Tables, Window: s.Window})
		switch {
		case finding == erasures.Untouched:
		case slices.Contains(s.Undo, d.Index):
			unfound = slices.DeleteFunc(unfound, func(index uint64) bool { return index == d.Index })
		case erasure.Record.Drop, s.isOfNamesake(now, erasure, ended), finding == erasures.Inexact && tookNoShard(erasure):
		case finding != erasures.Exact || erasure.Record.MaybeDrop:
			return nil, s.refuse(erasure, finding)
		default:
			deletes = append(deletes, model.Delete{Index: d.Index, Shard: erasure.Record.Shard, Span: span, Tags: tables.Preview(d).Tags, TagKey: erasures.TagKey(d)})
		}
	}
	switch {
	case now.MayHaveForgottenDeletes(s.Index):
		return nil, model.Refuse(model.Precondition, "the cluster no longer remembers every delete since that backup: add --undo-all, and repeat on the copy those that must hold")
	case len(unfound) > 0:
		return nil, model.Refuse(model.NotFound, "index %d is not that of a delete from this table since the backup; `keelson history` shows the index of each", unfound[0])
	}
	slices.SortFunc(deletes, func(a, b model.Delete) int { return cmp.Compare(a.Index, b.Index) })
	return deletes, nil
}

func (s Source) earlier() map[string]bool {
	ids := map[string]bool{}
	for _, id := range s.Earlier {
		ids[string(id)] = true
	}
	return ids
}

// PassesOverDeletes reports whether a copy would leave out a later delete, as that of a namesake or as the caller has asked.
func (s Source) PassesOverDeletes(now *state.View) bool {
	all := now.Deletes()
	ended := s.livesEnded(now, all, s.earlier())
	return len(s.Undo) > 0 || slices.ContainsFunc(all, func(erasure *logpb.Erasure) bool {
		return !erasure.Record.Drop && mayConcern(erasure, s.Tables) && s.isOfNamesake(now, erasure, ended)
	})
}

// livesEnded returns, by table, its first drop since the backup, if no older row can have come back under its name.
// Only a copy or an adoption does that, and a state knows of every copy only since it was last raised or restored.
func (s Source) livesEnded(now *state.View, all []*logpb.Erasure, earlier map[string]bool) map[string]*logpb.RowDelete {
	work, ended := now.Jobs(), map[string]*logpb.RowDelete{}
	if now.Level() < level.Eight {
		return nil
	}
	since := max(s.Index, now.Roster().Raised, work.Forked(), work.LastAdoption())
	if now.Roster().Epoch > 1 {
		since = max(since, work.FirstIntent().GetIndex())
	}
	for _, erasure := range all {
		if table, index := erasure.Record.Named, erasure.Delete.Index; erasure.Record.Drop && index > since && !earlier[string(erasure.Delete.Id)] {
			if first := ended[table]; first == nil || index < first.Index {
				ended[table] = erasure.Delete
			}
		}
	}
	for _, copied := range work.TableCopies() {
		if copied.Index > ended[copied.Into].GetIndex() {
			delete(ended, copied.Into)
		}
	}
	return ended
}

// isOfNamesake reports whether a delete has met only later tables with the names of the source's. One that is final
// before the drop has erased the rows that this only hid.
func (s Source) isOfNamesake(now *state.View, erasure *logpb.Erasure, ended map[string]*logpb.RowDelete) bool {
	livedOn := func(table string) bool {
		drop, d := ended[table], erasure.Delete
		return drop == nil || drop.Index > d.Index || tables.FinalIndex(drop) > tables.FinalIndex(d)
	}
	return !slices.ContainsFunc(s.Tables, livedOn) && !slices.ContainsFunc(erasure.Parts, func(part *logpb.Erasure_Part) bool { return livedOn(part.Table) }) &&
		slices.ContainsFunc(erasure.Parts, func(part *logpb.Erasure_Part) bool { return metNewRows(now, erasure, part, ended[part.Table]) })
}

// metNewRows reports whether a delete is shown to have found rows that came after a drop. Otherwise it was meant for the dropped ones.
func metNewRows(now *state.View, erasure *logpb.Erasure, part *logpb.Erasure_Part, drop *logpb.RowDelete) bool {
	d := erasure.Delete
	if tables.IsRevocable(d) { // It has counted no row yet, and will not for days.
		return false
	}
	if tables.FinalIndex(drop) < d.Index && (part.Rows > 0 || erasure.Finished != 0) {
		return part.Rows > 0
	}
	for file := range now.Files(model.Selection{Table: part.Table, Span: spans.Of(d)}) {
		if file.Seen() >= drop.Index && file.Seen() < d.Index {
			return true
		}
	}
	return false
}

// tookNoShard reports whether a delete named a shard, and has found no rows of it.
func tookNoShard(erasure *logpb.Erasure) bool {
	return erasure.Record.Shard != nil && erasure.Finished != 0 && erasure.Parts[0].Files == 0
}

// refuse says why a copy cannot repeat a delete.
func (s Source) refuse(erasure *logpb.Erasure, finding erasures.Finding) error {
	index, named := erasure.Delete.Index, erasure.Record.Named
	switch {
	case finding == erasures.Unsure:
		return model.Refuse(model.Precondition, "the cluster does not know whether %q was a rollup of %q at the delete at index %d: add --undo %[3]d, and if it was, repeat that delete on the copy",
			named, s.Tables[0], index)
	case erasure.Record.MaybeDrop:
		return model.Refuse(model.Precondition, "index %d took every row of %q, and the cluster no longer remembers whether that was a drop or a delete: add --undo %[1]d to copy them all the same", index, named)
	case erasure.Record.Shard != nil:
		return model.Refuse(model.Precondition, "the delete at index %d took one shard of %q, and a rollup's rows mix the shards: add --undo %[1]d to copy them all the same", index, named)
	}
	return model.Refuse(model.Precondition, "nothing shows which rows of the rollup %q count the points of the delete at index %d: add --undo %[2]d, and delete those from the copy", s.Tables[0], index)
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
