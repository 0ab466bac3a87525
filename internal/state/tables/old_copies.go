package tables

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// An old copy is the copy of a rollup that was made below level 6. It does not say how long its windows are, and no file
// shows that. So all that depends on the length is refused, until an operator declares it. It is then a copy like any other.

// IsOldCopy may list all of a table's files.
func (v *View) IsOldCopy(table string, files jobs.Lister) bool {
	if v.mayBeOldCopy(table) {
		dropped := v.droppedAsRollup(table)
		for file := range files.Files(model.Selection{Table: table, Shard: new(model.RollupShard), Span: model.AllTime()}) {
			if file.Seen() >= dropped && !v.Table(table).HidesAll(&file) {
				return true
			}
		}
	}
	return false
}

// droppedAsRollup returns the index of the last drop that can be undone and found the table a rollup, or zero. Its files from before that are no copy.
func (v *View) droppedAsRollup(table string) (index uint64) {
	for _, guard := range v.guardsOf(table) {
		if dropsRollup(guard) && guard.Table == table {
			index = guard.Index
		}
	}
	return index
}

// CheckWindowsKnown refuses an old copy, and each rollup of one.
func (v *View) CheckWindowsKnown(table string, files jobs.Lister) error {
	if root := v.Root(table); v.IsOldCopy(root, files) {
		return model.RefuseOldCopy(root)
	}
	return nil
}

// CheckMayLoseWindows refuses to let the rows of an old copy go while it has a rollup. They are all that shows that the
// rollup may cut their windows.
func (v *View) CheckMayLoseWindows(table string, files jobs.Lister) error {
	if t := v.Table(table); t.oldCopy && len(t.Targets) > 0 {
		return v.CheckWindowsKnown(table, files)
	}
	return nil
}

// checkNoOldCopy is checkNoCopy for an old one. Every write pays for it, so it lists only a table that is marked.
func (v *View) checkNoOldCopy(table string, files jobs.Lister) error {
	if v.Table(table).oldCopy && v.IsOldCopy(table, files) {
		return refuseRowsInCopy(table)
	}
	return nil
}

// CheckWindow refuses to declare the length of a table's windows if it needs none, or if its files or rollups contradict that.
func (v *View) CheckWindow(table string, window time.Duration, files jobs.Lister) error {
	t := v.Table(table)
	switch {
	case window < minWindow:
		return model.Refuse(model.Invalid, "window must be at least %s", minWindow)
	case t.IsCopyOfRollup() && copiedWindow(t.Origin) == window:
		return nil
	case t.IsCopyOfRollup():
		return model.Refuse(model.Precondition, "table %q holds windows of %s, which cannot change", table, copiedWindow(t.Origin))
	case !v.IsOldCopy(table, files):
		return model.Refuse(model.Precondition, "table %q is not the copy of a rollup that lacks the length of its windows", table)
	case t.Origin != "":
		return model.Refuse(model.Precondition, "table %q has taken points from %s, so it cannot record its windows: "+
			"take a backup, copy the table from that into a new one, declare the window there, and drop this one", table, t.Origin)
	}
	for file := range files.Files(model.Selection{Table: table, Shard: new(model.RollupShard), Span: model.AllTime()}) {
		for _, start := range []int64{file.Span.Min, file.Span.Max} {
			if start%int64(window) != 0 && !t.HidesAll(&file) {
				return model.Refuse(model.Precondition, "table %q has a window that begins at %s, where none of %s does", table, spans.FormatTime(start), window)
			}
		}
	}
	for r := range v.RollupsOf(table) {
		if r.Window%int64(window) != 0 {
			return model.Refuse(model.Precondition, "rollup %q has windows of %s, which cut those of %s, so it has counted points at the wrong time: drop that table first",
				r.Into, time.Duration(r.Window), window)
		}
	}
	return nil
}

// mayBeOldCopy is false of a table that knows its windows, and of a mixed one, which is raw whichever file comes first.
func (v *View) mayBeOldCopy(table string) bool {
	t := v.Table(table)
	return t.Rollup == nil && !t.IsCopyOfRollup() && !v.IsMixed(table)
}

// raiseLooksAt bounds the files that FindOldCopies reads. Nothing is applied meanwhile, and 100 million would take over 10 s.
const raiseLooksAt = 1_000_000

// FindOldCopies is for the raise to level 6. Earlier releases let such a copy take raw rows, so its first file may be a raw
// one. The finish of the next upgrade looks further.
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
