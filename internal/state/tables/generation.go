package tables

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// A job keeps the rows that a revocable delete hides. Its output is dated just before the first such delete, which then hides
// them there too, and its Cleaned says that the job has applied all the others. A file has one date, so a merge must not
// join rows that a revocable delete hides with matching ones that were written after it.

// Generation is the dates that a copy of some files may have, for all that the revocable deletes of their table care.
type Generation struct {
	// floor is the last of those that would hide newer rows, and ceiling the first that hides any.
	floor, ceiling uint64
}

// Generation returns that of a file of the table.
func (h *hiding) Generation(f *model.File) Generation { return h.generationAt(f, notFinal-1) }

// KeepsRowsIn reports whether a job that copies a file of the table must keep rows that are hidden in it.
func (h *hiding) KeepsRowsIn(f *model.File) bool { return h.Generation(f).ceiling != notFinal }

// generationAt is Generation for a job that has read at an index.
func (h *hiding) generationAt(f *model.File, read uint64) Generation {
	g := Generation{ceiling: notFinal}
	for d := range h.laterWithin(f.Seen(), f.Span) {
		if d.isKeptAt(read) && d.Touches(f) {
			g.ceiling = d.Index
			break
		}
	}
	for d := range h.earlierWithin(f.Seen(), f.Span) {
		if d.isKeptAt(read) && d.mayMatch(f) {
			g.floor = d.Index
			break
		}
	}
	g.ceiling = min(g.ceiling, h.sparedBefore(f, read))
	return g
}

// sparedBefore returns the lowest date at which a delete that came after a job's read would take rows that it spares in a
// file, or notFinal. Those lay behind a shield, which an undo may have taken away before the job lands.
func (h *hiding) sparedBefore(f *model.File, read uint64) uint64 {
	lowest, unread := uint64(notFinal), h.deletesAfter(read)
	for i := range unread {
		if after := unread[i].Record.After; f.Seen() < after && after <= read && unread[i].mayMatch(f) {
			lowest = min(lowest, after)
		}
	}
	return lowest
}

// isKeptAt reports whether a job that read at an index knew of the delete, and has kept its rows.
func (d *PendingDelete) isKeptAt(read uint64) bool {
	return d.Index <= read && d.Record.FinalIndex > read
}

// Join returns the generation of two sets of files together, and whether they may be merged.
func (g Generation) Join(other Generation) (Generation, bool) {
	both := Generation{max(g.floor, other.floor), min(g.ceiling, other.ceiling)}
	return both, both.floor < both.ceiling
}

// date sets the indexes of a job's output.
func (g Generation) date(f *model.File, read uint64) {
	if f.AsOf, f.Cleaned = read, 0; g.ceiling != notFinal {
		f.AsOf, f.Cleaned = g.ceiling-1, read
	}
}

// AnnotateApplied is Annotate with only the deletes that a job which read at an index has applied.
func (h *hiding) AnnotateApplied(f *model.File, read uint64) {
	f.PendingDeletes, f.Expired = nil, h.expiredOf(f)
	for _, d := range h.unusualAfter(f.Seen()) {
		if FinalIndex(d.Record) <= read && d.Touches(f) {
			f.PendingDeletes = append(f.PendingDeletes, d.Delete)
		}
	}
}

// carryMerged dates the outputs of a merge.
func (h *hiding) carryMerged(outputs, inputs []model.File, read uint64) error {
	all := Generation{ceiling: notFinal}
	for i := range inputs {
		var ok bool
		if all, ok = all.Join(h.generationAt(&inputs[i], read)); !ok {
			return model.Refuse(model.Conflict, "the merge joins files from before and after the delete at index %d, which can still be undone", all.floor)
		}
	}
	for i := range outputs {
		all.date(&outputs[i], read)
	}
	return nil
}

// carryCopied dates the outputs of a job that has copied each of its inputs by itself.
func (h *hiding) carryCopied(outputs, inputs []model.File, result *logpb.JobResult) error {
	keepsRows := func(f model.File) bool { return h.generationAt(&f, result.ReadIndex).ceiling != notFinal }
	if !slices.ContainsFunc(inputs, keepsRows) {
		return nil
	}
	for i, output := range result.Outputs {
		if output.CopyOf == 0 || int(output.CopyOf) > len(inputs) {
			return model.Refuse(model.Invalid, "the job does not say which file %q is a copy of", output.Key)
		}
		h.generationAt(&inputs[output.CopyOf-1], result.ReadIndex).date(&outputs[i], result.ReadIndex)
	}
	return nil
}

// checkNoneRevocable refuses to remove a file for a client, whose copy would lack rows that an undo must bring back.
func (t *Table) checkNoneRevocable(files []model.File) error {
	for i := range files {
		file := &files[i]
		if order := t.Generation(file).ceiling; order != notFinal {
			return model.Refuse(model.Precondition, "file %s holds rows of the order at index %d, which can still be undone: leave it until that is final", file.ID, order)
		}
		if t.Veils(file.Span) {
			return model.Refuse(model.Precondition, "file %s holds expired rows that an undo may need: leave it until the orders on table %q are final", file.ID, t.Name)
		}
	}
	return nil
}
