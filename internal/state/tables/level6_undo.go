package tables

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// An undo holds all deletion from its beginning, and the jobs of some tables from their freeze, until it switches those
// tables to another history or is given up. It is over once the catalog is rid of the files of the history that lost.

const (
	// UndoLease is how long an undo outlasts its last step.
	UndoLease = 10 * time.Second
	// UndoDrain is how long nodes hold back changes to the frozen tables, so that a redo can catch up with them.
	UndoDrain = 2 * time.Second
)

// The phases of an undo.
const (
	Preparing = logpb.PendingUndo_PHASE_UNSPECIFIED
	Switched  = logpb.PendingUndo_PHASE_SWITCHED
	GivenUp   = logpb.PendingUndo_PHASE_GIVEN_UP
)

// Undo returns the undo that is under way, or nil.
func (v *View) Undo() *logpb.PendingUndo { return v.undo }

// PreparesUndo reports whether an undo is under way that may still switch.
func (v *View) PreparesUndo() bool { return v.undo != nil && v.undo.Phase == Preparing }

func (v *View) inUndo(table string) bool { return slices.Contains(v.undo.GetTables(), table) }

// FrozenForUndo reports whether an undo keeps the jobs of a table from opening and landing.
func (v *View) FrozenForUndo(table string) bool { return v.PreparesUndo() && v.inUndo(table) }

// checkUndoAllows holds when a job is opened, and again when it lands.
func (v *View) checkUndoAllows(job *logpb.Job) error {
	switch {
	case job.GetVoid():
		return model.Refuse(model.Conflict, "an undo has ended the history that the job read")
	case v.FrozenForUndo(job.GetTable()), v.PreparesUndo() && (job.GetKind() == jobs.Collection || job.GetKind() == jobs.Sweep):
		return model.Refuse(model.Conflict, "an undo is under way")
	}
	return nil
}

// noteTouch follows a command that has been applied, and that the undo's redo may have yet to see.
func (s *State) noteTouch(command *logpb.JobsCommand, env jobs.Env) {
	switch order := command.GetOrder(); {
	case order.GetHold() != nil && order.GetHold().Index < s.undo.Frozen:
		s.GiveUpUndo() // The objects that it buries again would not be known to fall under this hold.
	case order != nil && (order.Table == "" || s.inUndo(order.Table) || s.inUndo(order.GetSet().GetInto())),
		slices.ContainsFunc(command.GetNote().GetForeign(), s.inUndo):
		s.EditUndo().Touched = env.At.Index
	}
}

// EditUndo returns the record of the undo that is under way, which no view shares yet.
func (s *State) EditUndo() *logpb.PendingUndo {
	s.undo = proto.CloneOf(s.undo)
	return s.undo
}

// BeginUndo holds all deletion.
func (s *State) BeginUndo(env jobs.Env) error {
	if s.undo != nil {
		return model.Refuse(model.Conflict, "another undo is under way")
	}
	s.undo = &logpb.PendingUndo{Index: env.At.Index, At: env.Clock.Wall}
	s.RenewUndo(env)
	return nil
}

// RenewUndo extends the lease of the undo that is under way.
func (s *State) RenewUndo(env jobs.Env) {
	s.EditUndo().LeaseEnd = spans.Plus(env.Clock.Now, int64(UndoLease))
}

// FreezeForUndo stops the jobs of some tables.
func (s *State) FreezeForUndo(names []string, env jobs.Env) error {
	if s.undo.Frozen != 0 || !slices.IsSorted(names) || slices.ContainsFunc(names, func(name string) bool { return model.ValidateTable(name) != nil }) {
		return model.Refuse(model.Invalid, "an undo freezes its tables once, and names them in order")
	}
	undo := s.EditUndo()
	undo.Tables, undo.Frozen, undo.Touched = names, env.At.Index, env.At.Index
	return nil
}

// GiveUpUndo leaves the tables in the old history.
func (s *State) GiveUpUndo() {
	s.EditUndo().Phase = GivenUp
	for _, name := range s.undo.Tables {
		s.touch(name)
	}
}

// EndUndo forgets an undo that has left no hidden file.
func (s *State) EndUndo(env jobs.Env) {
	names := s.undo.Tables
	s.undo = nil
	for _, name := range names {
		s.finishErasures(name, env)
	}
}
