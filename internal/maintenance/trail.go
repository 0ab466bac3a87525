package maintenance

import (
	"slices"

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
	// unread holds the files that the fold has yet to be given.
	unread []model.File
	// astray is set once the sums need more than the unread files, as when one that they hold has gone other than into a copy.
	astray bool
}

func newTrail(fold model.Fold, of model.Selection, view *state.View) *trail {
	return &trail{fold: fold, of: of, view: view, unread: slices.Collect(view.Files(of))}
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
				continue
			}
			for i := range removed {
				annotateAt(&removed[i], event.Index, before, after)
			}
			t.fold.Replace(removed, added)
			continue
		}
		t.unread, changed = append(t.unread, added...), changed || len(added) > 0
	}
	t.view = to
	return changed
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
