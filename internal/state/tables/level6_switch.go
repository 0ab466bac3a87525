package tables

import (
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Switch moves the frozen tables to another history, unless that lacks the last entry which has touched them.
func (s *State) Switch(to *logpb.UndoStep_Switch, touched uint64, env jobs.Env) error {
	if touched > to.GetThrough() {
		return model.Refuse(model.Conflict, "the redo ends at index %d, and its tables were touched at %d", to.GetThrough(), touched)
	}
	if err := s.checkSwitch(to); err != nil {
		return model.Refuse(model.Invalid, "the undo's switch is malformed: %v", err)
	}
	if err := s.garbage.Revoke(&logpb.Revocation{Tables: s.undo.Tables, First: to.First, Last: s.undo.Frozen}, env); err != nil {
		return err
	}
	for _, name := range s.undo.Tables {
		if s.Table(name) != blank {
			s.setSchema(name, nil)
			s.tables.Delete(name)
		}
	}
	for _, record := range to.Tables {
		s.loadTable(record)
	}
	for _, name := range s.undo.Tables {
		s.edit(name).Switched = env.At.Index
		s.hidden = append(s.hidden, Hidden{Table: name, Untold: true})
	}
	s.doubtSurveys(s.inUndo, env)
	s.erasures = cow.Without(s.erasures, func(e *logpb.Erasure) bool { return s.inUndo(e.Table) })
	s.reopenErasures(to.Erasures...)
	s.standing = slices.Concat(cow.Without(s.standing, func(d *logpb.StandingDelete) bool { return s.inUndo(d.Root) || s.inUndo(d.Table) }), to.Standing)
	s.mixed = slices.Concat(cow.Without(s.mixed, s.inUndo), to.Mixed)
	slices.Sort(s.mixed)
	s.jobs.VoidWhere(func(job *logpb.Job) bool { return s.inUndo(job.Table) })
	s.jobs.RecordOrder(to.Order, env)
	s.EditUndo().Phase, s.lastSwitch = Switched, env.At.Index
	return nil
}

// LastSwitch returns the index at which an undo has last switched any table, or zero.
func (v *View) LastSwitch() uint64 { return v.lastSwitch }

// SwitchedSince names the tables that an undo has switched after an index.
func (v *View) SwitchedSince(index uint64) (names []string) {
	if v.lastSwitch <= index {
		return nil
	}
	for t := range v.Tables() {
		if t.Switched > index {
			names = append(names, t.Name)
		}
	}
	return names
}

// checkSwitch makes sure that the rollups will still form trees, so that the state can be loaded again.
func (s *State) checkSwitch(to *logpb.UndoStep_Switch) error {
	if s.undo.Frozen == 0 || to.GetFirst() == 0 || to.GetOrder().GetUndo() == nil ||
		slices.ContainsFunc(to.Erasures, func(e *logpb.Erasure) bool { return validateDelete(e.Delete) != nil }) {
		return errors.New("a part is missing")
	}
	for _, name := range s.undo.Tables {
		if !s.inUndo(s.Root(name)) || slices.ContainsFunc(s.Table(name).Targets, func(into string) bool { return !s.inUndo(into) }) {
			return errors.New("a rollup joins a frozen table to another")
		}
	}
	next := New(s.level)
	for _, record := range to.Tables {
		if !s.inUndo(record.Name) || next.Table(record.Name) != blank {
			return errors.New("a table is not frozen, or is there twice")
		}
		next.loadTable(record)
	}
	return next.Verify()
}
