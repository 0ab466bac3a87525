package jobs

import (
	"iter"

	"github.com/tidewell-grid/keelson/internal/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Table is what maintenance knows about one table. One that a View returns never changes.
type Table struct {
	Name string
	// Retention and Rollup are nil unless the policy is set.
	Retention, Rollup *logpb.Policy
	// Deletes are pending, in the order of the log.
	Deletes []PendingDelete

	// dirty holds the whole windows that wait for a rollup, each with its input index. None of
	// them is frozen.
	dirty timeline
	// expired holds the spans in which retention has dropped files, with the index at which it
	// last did. A window that overlaps one is frozen.
	expired timeline
	// source is the table that was last rolled up into this one, by windows of size grain.
	source string
	grain  int64

	generation uint64
}

func newTable(name string) *Table {
	return &Table{Name: name, dirty: newTimeline(), expired: newTimeline()}
}

// blank stands for every table that maintenance knows nothing about.
var blank = newTable("")

// Table never returns nil.
func (v *View) Table(name string) *Table {
	if t, found := v.tables.Get(name); found {
		return t
	}
	return blank
}

// Tables yields, by name, the tables that have or had a policy, or have a pending delete.
func (v *View) Tables() iter.Seq[*Table] {
	return func(yield func(*Table) bool) {
		v.tables.Scan(func(_ string, t *Table) bool { return yield(t) })
	}
}

// Policy returns the table's policy of one kind, or nil.
func (t *Table) Policy(kind Kind) *logpb.Policy {
	switch kind {
	case Retention:
		return t.Retention
	case Rollup:
		return t.Rollup
	}
	return nil
}

// edit returns a table that may be changed, and creates it if need be.
func (s *State) edit(name string) *Table {
	t := s.Table(name)
	switch {
	case t == blank:
		t = newTable(name)
	case t.generation == s.generation:
		return t
	default:
		shared := t
		t = new(*shared)
		t.dirty = timeline{shared.dirty.byEnd.Copy()}
		t.expired = timeline{shared.expired.byEnd.Copy()}
	}
	t.generation = s.generation
	s.tables.Set(name, t)
	return t
}

// checkRoom refuses to know of more tables than the limit.
func (s *State) checkRoom(name string) error {
	if s.Table(name) == blank && s.tables.Len() >= maxTables {
		return model.Refuse(model.Overloaded, "%d tables have policies or pending deletes, which is the limit", maxTables)
	}
	return nil
}

// tidy forgets a table about which there is nothing to remember.
func (s *State) tidy(t *Table) {
	if t.Retention == nil && t.Rollup == nil && len(t.Deletes) == 0 && t.expired.len() == 0 && t.source == "" {
		s.tables.Delete(t.Name)
	}
}
