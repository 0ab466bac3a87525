package maintenance

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// trail tells a fold what the log has done to its window. It does no I/O.
//
// A fold checks its files against a listing when it is finished, so a file that the trail misses costs only
// time. Replace is the exception: the fold must take its word that the outputs show the rows of the inputs.
type trail struct {
	fold model.Fold
	of   model.Selection
	// view is how far the log has been followed.
	view *state.View
	// unread holds the files that the fold has yet to be given. Of those, it is not to be given the withheld ones yet.
	unread   []model.File
	withheld map[model.ID]bool
	// patient is set while new files are withheld, since a merge will soon have them in a form that is cheaper to sum.
	patient bool
	// astray is set once the sums need more than the unread files, as when one that they hold has gone other than into a copy.
	astray bool
}

func newTrail(fold model.Fold, of model.Selection, view *state.View, patient bool) *trail {
	t := &trail{fold: fold, of: of, view: view, unread: slices.Collect(view.Files(of)), withheld: map[model.ID]bool{}, patient: patient}
	t.withhold(t.unread)
	return t
}

func (t *trail) withhold(files []model.File) {
	for i := 0; i < len(files) && t.patient; i++ {
		t.withheld[files[i].ID] = true
	}
}

func (t *trail) isWithheld(file model.File) bool { return t.withheld[file.ID] }

// losePatience ends the withholding until another merge lands.
func (t *trail) losePatience() {
	t.patient = false
	clear(t.withheld)
}

// hasWaitedSince reports whether a file is withheld that was made before a time.
func (t *trail) hasWaitedSince(then time.Time) bool {
	return slices.ContainsFunc(t.unread, func(f model.File) bool { return t.isWithheld(f) && f.ID.Timestamp().Before(then) })
}

// releaseBefore ends the withholding of the files that were made before a time.
func (t *trail) releaseBefore(then time.Time) {
	maps.DeleteFunc(t.withheld, func(id model.ID, _ bool) bool { return id.Timestamp().Before(then) })
}

// takeReady returns the unread files that are not withheld, and counts them as read.
func (t *trail) takeReady() []model.File {
	ready := slices.DeleteFunc(slices.Clone(t.unread), t.isWithheld)
	t.unread = slices.DeleteFunc(t.unread, func(f model.File) bool { return !t.isWithheld(f) })
	return ready
}

// follow takes the table's events up to a view. It reports whether the window's rows may have changed.
func (t *trail) follow(events []model.Event, to *state.View) (changed bool) {
	before, after := t.view.Jobs().Table(t.of.Table), to.Jobs().Table(t.of.Table)
	// told holds while the two views between them know all that has hidden a row.
	told := true
	for _, event := range events {
		told = told && !slices.ContainsFunc(event.Expired, t.of.Span.Overlaps) && !slices.ContainsFunc(event.Deletes, func(d model.Delete) bool {
			return d.Span.Overlaps(t.of.Span) && !slices.ContainsFunc(after.Deletes, func(p tables.PendingDelete) bool { return p.ID == d.ID })
		})
		added, removed := t.within(event.Add), t.within(event.Remove)
		changed = changed || slices.ContainsFunc(event.Deletes, func(d model.Delete) bool { return d.Span.Overlaps(t.of.Span) })
		if !t.forget(removed) {
			if !told || !isCopy(event, t.of.Table, to) {
				t.astray, changed = true, true
				t.losePatience()
				continue
			}
			for i := range removed {
				annotateAt(&removed[i], event.Index, before, after)
			}
			t.fold.Replace(removed, added)
			t.release(removed)
			t.patient = true
			continue
		}
		if t.release(removed); len(removed) == 0 {
			t.withhold(added)
		}
		t.unread, changed = append(t.unread, added...), changed || len(added) > 0
	}
	t.view = to
	return changed
}

// release takes files that no merge is to be awaited for.
func (t *trail) release(files []model.File) {
	for i := range files {
		delete(t.withheld, files[i].ID)
	}
}

func (t *trail) within(files []model.File) []model.File {
	return slices.DeleteFunc(slices.Clone(files), func(f model.File) bool { return !f.Span.Overlaps(t.of.Span) })
}

// forget drops files if the fold has been given none of them.
func (t *trail) forget(files []model.File) bool {
	if len(files) == 0 {
		return true
	}
	gone := make(map[model.ID]bool, len(files))
	for i := range files {
		gone[files[i].ID] = true
	}
	rest := slices.DeleteFunc(slices.Clone(t.unread), func(f model.File) bool { return gone[f.ID] })
	if len(t.unread)-len(rest) < len(files) {
		return false
	}
	t.unread = rest
	return true
}

// isCopy reports whether an event is the work of merges, rewrites and expiries alone, which remove no row
// that a listing shows. Beside a removal only a job's output has an AsOf, and a rollup that changes its target leaves a run.
func isCopy(event model.Event, table string, view *state.View) bool {
	if len(event.Add) == 0 || slices.ContainsFunc(event.Add, func(f model.File) bool { return f.AsOf == 0 }) {
		return false
	}
	for run := range view.Jobs().Runs() {
		if run.Index < event.Index {
			return true
		}
		if run.Index == event.Index && run.Into == table {
			return false
		}
	}
	return view.Jobs().ForgottenRuns() == 0
}

// annotateAt tells a file what hid its rows when it was removed, by its table before and after that.
func annotateAt(file *model.File, index uint64, before, after *tables.Table) {
	later := *file
	before.Annotate(file)
	after.Annotate(&later)
	known := make(map[model.ID]bool, len(file.PendingDeletes))
	for i := range file.PendingDeletes {
		known[file.PendingDeletes[i].ID] = true
	}
	for _, d := range later.PendingDeletes {
		if d.Index <= index && !known[d.ID] {
			known[d.ID] = true
			file.PendingDeletes = append(file.PendingDeletes, d)
		}
	}
}
