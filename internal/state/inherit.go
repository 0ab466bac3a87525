package state

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// What the first state of an epoch takes over from a later state of the history that has ended. Below level 3 it
// can have none of this but stays.

// InheritHolds gives a state that was restored from the index the later one's holds, and some that were placed after it.
func (s *State) InheritHolds(index uint64, later *View, newer ...*logpb.Hold) {
	if s.Level() >= level.Three {
		s.jobs.Garbage().InheritHolds(index, &later.jobs.Bin, newer, jobs.Clock(later.clock), jobs.Clock(s.clock))
	}
}

// Stay is garbage.State.Stay. It is for a state below level 3, and changes no other.
func (s *State) Stay(holds []*logpb.Hold) {
	if s.Level() < level.Three {
		s.jobs.Garbage().Stay(holds)
	}
}

// InheritOrigins keeps each table to the origin of the rows that can be taken back into it.
// A table that was dropped after the later state has none of its rows.
func (s *State) InheritOrigins(later *View, dropped map[string]bool) {
	for table := range later.jobs.Tables() {
		if table.Origin != "" && !dropped[table.Name] && s.Level() >= level.Three && s.jobs.Table(table.Name).Origin == "" {
			s.jobs.RecordOrigins(map[string]string{table.Name: table.Origin}, 0)
		}
	}
}

// DeleteBelow is tables.State.DeleteBelow, at an index of its own. It needs level 3.
func (s *State) DeleteBelow(order *logpb.Order, rollup string, through []string) error {
	return s.jobs.DeleteBelow(order, rollup, through, s.nextEnv())
}

// Stand is tables.State.Stand, at an index of its own.
func (s *State) Stand(order *logpb.Order, window time.Duration, through []string) bool {
	return s.jobs.Stand(order, window, through, s.nextEnv())
}

// UndoStanding is tables.State.UndoStanding.
func (s *State) UndoStanding(id model.ID) { s.jobs.UndoStanding(id) }

// Forgo is tables.State.Forgo, at an index of its own. It needs level 3.
func (s *State) Forgo(rollup string) { s.jobs.Forgo(rollup, s.nextEnv()) }

func (s *State) nextEnv() jobs.Env {
	s.Apply(Entry{Index: s.position.Index + 1, Term: s.position.Term})
	return s.env()
}

// AwaitCheck is tables.State.AwaitCheck.
func (s *State) AwaitCheck() { s.jobs.AwaitCheck(s.env()) }

// AbandonCheck is tables.State.AbandonCheck.
func (s *State) AbandonCheck() { s.jobs.AbandonCheck(s.env()) }

// AwaitTakeBack is tables.State.AwaitTakeBack.
func (s *State) AwaitTakeBack(table string) { s.jobs.AwaitTakeBack(table) }

// Doubt is tables.State.Doubt.
func (s *State) Doubt(table string, span model.Span) { s.jobs.Doubt(table, span) }

// WatchWrites is tables.State.WatchWrites.
func (s *State) WatchWrites(table string, until int64) { s.jobs.WatchWrites(table, until) }

// Reserve is tables.State.Reserve.
func (s *State) Reserve(table, into string, window time.Duration, windows []model.Span) {
	s.jobs.Reserve(table, into, window, windows)
}
