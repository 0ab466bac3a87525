package state

import (
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// A delete that has finished refuses a change that it overtook. Its writer leaves the delete's rows out, and confirms the
// write once the trimmed change is saved. Those rows are then only in the objects of the refused change, which the sweep
// spares for longer than the grace. So a redo without the delete lists those objects in place of the trimmed ones.

// eraser is an undone delete or drop.
type eraser struct {
	index uint64
	tables.Overtaker
}

// overtaken is a change that an eraser may have refused.
type overtaken struct {
	model.Change
	index uint64
	at    int64
	// taken holds, by table, the files of which an eraser may take rows.
	taken map[string][]model.File
}

func (o overtaken) lostRowsOf(table string) bool { return o.taken[table] != nil }

func (r *Redo) noteOvertaken(e Logged, change model.Change) {
	if change.AsOf == 0 || !change.Trims.IsZero() { // The one that it trims stands for it.
		return
	}
	taken := map[string][]model.File{}
	for _, file := range change.Add {
		if slices.ContainsFunc(r.erasers, func(d eraser) bool { return change.AsOf < d.index && r.s.jobs.MayTake(d.Overtaker, file) }) {
			taken[file.Table] = append(taken[file.Table], file)
		}
	}
	if len(taken) > 0 {
		r.overtaken = append(r.overtaken, overtaken{change, e.Index, r.s.clock.Wall, taken})
	}
}

// applyTrimmed gives a change back the rows that it has left out for the erasers. In other tables it stays as it was saved,
// since later jobs name those files.
func (r *Redo) applyTrimmed(e Logged, change model.Change) error {
	i := slices.IndexFunc(r.overtaken, func(o overtaken) bool { return o.ID == change.Trims })
	if i < 0 {
		return r.apply(e)
	}
	whole := r.overtaken[i]
	r.overtaken = slices.DeleteFunc(r.overtaken, func(o overtaken) bool { return o.Add[0].ID == whole.Add[0].ID }) // It was sent more than once.

	returning, err := r.s.jobs.BackdateAnyway(cow.Without(whole.Add, func(f model.File) bool { return !whole.lostRowsOf(f.Table) }), whole.AsOf)
	if err != nil {
		return err
	}
	change.Add = slices.DeleteFunc(change.Add, func(f model.File) bool { return whole.lostRowsOf(f.Table) })
	for _, file := range returning {
		r.unlisted[file.Key] = true
		change.Add = append(change.Add, file)
		change.Origins = withEntryOf(change.Origins, whole.Origins, file.Table)
		change.Schemas = withEntryOf(change.Schemas, whole.Schemas, file.Table)
	}
	r.s.Apply(Entry{Index: e.Index, Term: e.Term})
	return r.s.once(change.ID, e.Data, func() error { return r.s.commitDecoded(change, false) }).Err()
}

// withEntryOf copies a table's entry, if it has one, into a map that may be nil.
func withEntryOf[V any](into, from map[string]V, table string) map[string]V {
	value, found := from[table]
	switch {
	case found && into == nil:
		return map[string]V{table: value}
	case found:
		into[table] = value
	}
	return into
}

// MayBeUnlisted reports whether a file of this history is from a refused change, so that the log's may never have had it.
func (r *Redo) MayBeUnlisted(key string) bool { return r.unlisted[key] }

// Overtaken returns, table by table, the changes that an undone delete has refused and that none has trimmed. If a sender
// has left rows out without saying so, those are in no entry.
func (r *Redo) Overtaken() (writes []*logpb.Undone_Write) {
	for _, o := range r.overtaken {
		for _, table := range slices.Sorted(maps.Keys(o.taken)) {
			span := jobs.HullOf(o.taken[table])
			writes = append(writes, &logpb.Undone_Write{Index: o.index, Table: table, Span: &logpb.Span{MinTime: span.Min, MaxTime: span.Max}, At: o.at})
		}
	}
	return writes
}

func (r *Redo) overtakenConflicts() (conflicts []Conflict) {
	for _, o := range r.overtaken {
		if !r.undo[o.index] {
			conflicts = append(conflicts, Conflict{Index: o.index, What: describeChange(o.Change), Why: "the delete overtook it, so its writer may have left points out", Overtaken: true})
		}
	}
	return conflicts
}
