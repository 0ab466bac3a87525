package jobs

import (
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Table is what maintenance knows about one table. One that a View returns never changes.
type Table struct {
	Name string
	// Retention and Rollup are nil unless the policy is set.
	Retention, Rollup *logpb.Policy
	// Deletes are pending, in the order of the log.
	Deletes []PendingDelete
	// Uncounted is the number of files that were added to frozen windows.
	Uncounted uint64

	// dirty holds the whole windows that wait for a rollup, each with its input index. None of
	// them is frozen.
	dirty timeline
	// expired holds the spans in which retention has dropped files, with the index at which it
	// last did.
	expired timeline
	// frozen holds the spans whose rollups cannot be made again, since raw data has expired or was
	// lost. A window that overlaps one is never rolled up.
	frozen timeline
	// source is the table that was last rolled up into this one, by windows of size grain.
	source string
	grain  int64

	slot       int
	generation uint64
}

func newTable(name string) *Table {
	return &Table{Name: name, dirty: newTimeline(), expired: newTimeline(), frozen: newTimeline()}
}

// blank stands for every table that maintenance knows nothing about.
var blank = newTable("")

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

// checkRoom refuses to know of more tables than the limit.
func (s *State) checkRoom(name string) error {
	if s.Table(name) == blank && s.TableCount() >= maxTables {
		return model.Refuse(model.Overloaded, "%d tables have policies or pending deletes, which is the limit", maxTables)
	}
	return nil
}

// tidy forgets a table about which there is nothing to remember.
func (s *State) tidy(t *Table) {
	if t.Retention == nil && t.Rollup == nil && len(t.Deletes) == 0 && t.expired.len() == 0 && t.source == "" {
		s.forget(t)
	}
}
