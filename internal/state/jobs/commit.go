package jobs

import (
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// Admit refuses a client's change if it adds a file that has already expired, removes one without
// naming all of its pending deletes, or replaces one without naming its expired spans. The files to
// remove are the catalog's records, with the PendingDeletes and Expired that the client named.
func (s *State) Admit(add, remove []model.File, clock Clock) error {
	if err := s.halted(); err != nil {
		return err
	}
	for name, files := range byTable(add) {
		cutoff, _ := s.Table(name).bounds(clock)
		for i := range files {
			if files[i].Span.Max < cutoff {
				return model.Refuse(model.Precondition, "file %s has already expired: it ends at %s, and table %q keeps nothing before %s",
					files[i].ID, FormatTime(files[i].Span.Max), name, FormatTime(cutoff))
			}
		}
	}
	for name, files := range byTable(remove) {
		err := s.Table(name).checkNamed(files)
		if err == nil && len(add) > 0 {
			err = s.Table(name).checkExpiredNamed(files)
		}
		if err != nil {
			return err
		}
	}
	return s.checkBurial(len(remove))
}

func (t *Table) checkNamed(files []model.File) error {
	if len(t.Deletes) == 0 {
		return nil
	}
	var near []*PendingDelete
	for i, span := 0, HullOf(files); i < len(t.Deletes); i++ {
		if t.Deletes[i].Span.Overlaps(span) {
			near = append(near, &t.Deletes[i])
		}
	}
	for i := range files {
		file, next := &files[i], 0
		for _, d := range near {
			if !d.Touches(file) {
				continue
			}
			// A listing names them in this order, which makes the search one step.
			if next < len(file.PendingDeletes) && file.PendingDeletes[next].ID == d.ID {
				next++
			} else if !slices.ContainsFunc(file.PendingDeletes, func(named model.Delete) bool { return named.ID == d.ID }) {
				return model.Refuse(model.Conflict, "file %s has the pending delete %s, which the change does not name: list the file again and apply the delete",
					file.ID, d.ID)
			}
		}
	}
	return nil
}

// checkExpiredNamed keeps a copy, which gets a later index, from bringing back expired rows.
func (t *Table) checkExpiredNamed(files []model.File) error {
	for i := range files {
		for _, span := range t.expiredOf(&files[i]) {
			if !slices.ContainsFunc(files[i].Expired, func(named model.Span) bool { return named.Covers(span) }) {
				return model.Refuse(model.Conflict, "the rows of file %s from %s to %s have expired, which the change does not name: list the file again and leave them out",
					files[i].ID, FormatTime(span.Min), FormatTime(span.Max))
			}
		}
	}
	return nil
}

// Record notes a change that has been applied to the catalog. Nothing says that a client's swap
// keeps the same rows, so unlike a compaction it changes the inputs of its windows.
func (s *State) Record(add, remove []model.File, at model.Position, clock Clock) {
	for _, changed := range [][]model.File{add, remove} {
		for name, files := range byTable(changed) {
			if s.Table(name).Rollup == nil {
				continue
			}
			t := s.edit(name)
			marked := t.markDirty(files[0].Span, at.Index, clock.Wall)
			for i := range files {
				if !marked.Covers(files[i].Span) {
					marked = t.markDirty(files[i].Span, at.Index, clock.Wall)
				}
			}
		}
	}
	s.countUncounted(add)
	s.bury(remove, clock)
}

// countUncounted notes the files that reach into frozen windows, as a backfill may once retention
// has been lengthened. They are saved, but nothing tells which of their rows the rollup holds.
func (s *State) countUncounted(add []model.File) {
	for name, files := range byTable(add) {
		for i := range files {
			if t := s.Table(name); t.frozen.len() > 0 && t.frozen.overlaps(align(files[i].Span, t.Rollup.Window)) {
				s.edit(name).Uncounted++
			}
		}
	}
}

// byTable yields each run of neighbouring files that are of one table.
func byTable(files []model.File) iter.Seq2[string, []model.File] {
	return func(yield func(string, []model.File) bool) {
		for start, end := 0, 0; start < len(files); start = end {
			for end < len(files) && files[end].Table == files[start].Table {
				end++
			}
			if !yield(files[start].Table, files[start:end]) {
				return
			}
		}
	}
}

// FormatTime renders Unix nanoseconds for a message.
func FormatTime(nanos int64) string { return time.Unix(0, nanos).UTC().Format(time.RFC3339Nano) }
