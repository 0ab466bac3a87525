package state

import (
	"cmp"
	"iter"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/state/values"
	"github.com/tidewell-grid/keelson/model"
)

// View is the state at one position. It never changes, and is safe for concurrent use. It shares
// its memory with later views, except for what has changed since.
type View struct {
	position model.Position
	roster   roster.Roster
	clock    Clock
	settings roster.Settings
	graces   graces
	catalog  catalog.View
	ids      packed.View
	idFloor  int64
	voids    packed.View
	jobs     *tables.View
	marks    []*logpb.Mark
	// extensions is empty below level 6.
	extensions extensions
	age        time.Duration
	values     values.Set
	move       announcement
	// veils is set if listings hide what the tables have veiled.
	veils bool
	// plans is set if listings leave out the deletes that are not final.
	plans bool
	// list, if set, takes the place of the catalog's Rows.
	list func(catalog.Query) iter.Seq[*catalog.Row]
}

// View returns the present state, in constant time.
func (s *State) View() *View {
	return &View{s.position, s.roster, s.clock, s.settings, s.graces, s.catalog.Freeze(), s.ids.records.Freeze(), s.ids.floor, s.voids.Freeze(), s.jobs.Freeze(), s.marks, s.extensions, s.age, s.values, s.move, false, false, nil}
}

// Position returns the place of the last entry applied.
func (v *View) Position() model.Position { return v.position }

// Roster returns the members.
func (v *View) Roster() roster.Roster { return v.roster }

// Level returns the cluster's level.
func (v *View) Level() level.Level { return v.roster.Level }

// Clock returns replicated time.
func (v *View) Clock() Clock { return v.clock }

// Settings returns the cluster's. Below level 3 only the grace is kept, and the rest is zero.
func (v *View) Settings() roster.Settings {
	return cmp.Or(v.settings, roster.Settings{Grace: v.clock.Grace})
}

// Started reports whether the cluster has formed and its clock runs. Until then it takes no change.
func (v *View) Started() bool { return started(v.roster, v.clock) }

func started(r roster.Roster, c Clock) bool { return r.Formed && c.Now != 0 }

// Catalog returns the files, without their pending deletes.
func (v *View) Catalog() catalog.View { return v.catalog }

// Jobs returns the state of maintenance.
func (v *View) Jobs() *tables.View { return v.jobs }

// WholeUntil is what a read is told of a span of a rollup's table.
func (v *View) WholeUntil(table string, span model.Span) (int64, bool) {
	return v.jobs.WholeUntil(table, span, v.clock.Wall)
}

// Lineage is as in model.State.
func (v *View) Lineage(table string) model.Lineage { return v.jobs.Lineage(table) }

// Coverage is as in model.State.
func (v *View) Coverage(table string, span model.Span) model.Coverage {
	return v.jobs.Coverage(table, span, v.clock.Wall)
}

// RememberedIDs returns the number of ids in memory.
func (v *View) RememberedIDs() int { return v.ids.Len() }

// Answered reports whether a writer remembers an answer to the request with this id.
func (v *View) Answered(id model.ID) bool {
	key := memoryKey(id, requestKind)
	_, ok := v.ids.Get(key[:])
	return ok
}

// AnsweredBefore is Answered, for an answer from before an index.
func (v *View) AnsweredBefore(id model.ID, index uint64) bool {
	key := memoryKey(id, requestKind)
	record, ok := v.ids.Get(key[:])
	first, _ := answerIn(record)
	return ok && first.Index < index
}

// Spent reports whether a writer remembers that no new file may have this id.
func (v *View) Spent(id model.ID) bool {
	key := memoryKey(id, fileKind)
	_, ok := v.ids.Get(key[:])
	return ok
}

// Tables yields, in order, the tables that have a file.
func (v *View) Tables() iter.Seq[string] { return v.catalog.Tables() }

// Files yields the selected files by minTime and then by id, with their pending deletes.
func (v *View) Files(selection model.Selection) iter.Seq[model.File] {
	return v.query(catalog.Query{Selection: selection})
}

// FilesAddedAfter yields the live files of a table that were added after a log index. It reads
// few of the others.
func (v *View) FilesAddedAfter(table string, index uint64) iter.Seq[model.File] {
	return v.query(catalog.Query{Selection: model.Selection{Table: table, Span: model.AllTime()}, AddedAfter: index})
}

// FilesAfter yields the part of Files that is behind a cursor.
func (v *View) FilesAfter(selection model.Selection, after catalog.Cursor) iter.Seq[model.File] {
	return v.query(catalog.Query{Selection: selection, After: after})
}

// ListedBy returns a view whose listings take their files from a function. That is how a paged catalog is read.
func (v *View) ListedBy(list func(catalog.Query) iter.Seq[*catalog.Row]) *View {
	listed := *v
	listed.list = list
	return &listed
}

// ForClients returns a view whose listings also hide the rows that are past a retention, and are kept only for an undo.
// Maintenance must not use it: a rollup has yet to lose those rows.
func (v *View) ForClients() *View {
	veiled := *v
	veiled.veils = true
	return &veiled
}

// ForPlanning returns a view whose listings give a file only the deletes that are final. The others may be many thousands, and
// bear neither on which files a job takes, nor on which rows a final delete destroys. No answer may be read by such a listing.
func (v *View) ForPlanning() *View {
	planning := *v
	planning.plans = true
	return &planning
}

// RowsAfter is FilesAfter for a caller that needs no copy of most files. Beside a row of which something may be hidden it
// yields the file, which says what. Beside any other it yields nil. Both are valid until the next.
func (v *View) RowsAfter(selection model.Selection, after catalog.Cursor) iter.Seq2[*catalog.Row, *model.File] {
	return v.rows(catalog.Query{Selection: selection, After: after})
}

func (v *View) rows(q catalog.Query) iter.Seq2[*catalog.Row, *model.File] {
	list := v.list
	if list == nil {
		list = v.catalog.Rows
	}
	return func(yield func(*catalog.Row, *model.File) bool) {
		table, annotate := v.jobs.Table(q.Table), v.annotator(q.Selection)
		var file model.File
		var stripeTag string
		list(q)(func(row *catalog.Row) bool {
			if q.Screen != nil {
				striping := row.Striping(stripeTag)
				if stripeTag = cmp.Or(striping.Tag, stripeTag); !q.Screen.Passes(row.ID(), striping) {
					return true
				}
			}
			if row.CopyTo(&file); !table.MayHide(&file) && (!v.veils || q.Unveiled || !table.Veils(file.Span)) {
				return yield(row, nil)
			}
			file = row.File(q.Table)
			annotate(&file)
			return yield(row, &file)
		})
	}
}

// annotator returns a function that tells the selected files which of their rows a read must hide. The files share their
// lists of deletes, so nobody may write to one. It is not safe for concurrent use.
func (v *View) annotator(selection model.Selection) func(*model.File) {
	t := v.jobs.Table(selection.Table)
	var room []model.Delete
	var runs deleteRuns
	var shared model.DeleteLists
	return func(file *model.File) {
		if v.veils && !selection.Unveiled {
			defer t.Veil(file)
		}
		switch {
		case v.plans:
			t.AnnotateFinal(file)
		case selection.Sharing && t.AnnotateShared(file):
			return
		default:
			t.AnnotateIn(room, file)
			room = file.PendingDeletes
		}
		file.PendingDeletes = runs.share(file.PendingDeletes)
		shared.Share(file)
	}
}

func (v *View) query(q catalog.Query) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		v.rows(q)(func(row *catalog.Row, annotated *model.File) bool {
			if annotated != nil {
				return yield(*annotated)
			}
			return yield(row.File(q.Table))
		})
	}
}
