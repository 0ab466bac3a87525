package jobs

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Board is the jobs at one index. A copy of it is a snapshot.
type Board struct {
	open     []*logpb.Job
	setbacks []*logpb.Setback
	// intents holds the latest intent of each recent term.
	intents []*logpb.LastIntent
	gated   bool
	halt    string

	runs, orders cow.Queue
}

// State changes a board. One goroutine does that, in the order of the log.
type State struct{ *Board }

// IsLeaders reports whether only the leader may give a command.
func (v *Board) IsLeaders(command *logpb.JobsCommand) bool {
	named := cmp.Or(v.Job(command.GetEnd().GetId()), v.Job(command.GetCopy().GetJob()))
	return command.GetIntent() != nil || command.GetEnds() != nil || command.GetHalt() != nil || command.GetHashTags() != nil ||
		named != nil && named.Kind != Compaction
}

// Halt says why the cluster refuses all changes. It is empty if it does not.
func (v *Board) Halt() string { return v.halt }

// Halted returns the refusal of any change to a halted cluster, or nil.
func (v *Board) Halted() error {
	if v.halt == "" {
		return nil
	}
	return model.Refuse(model.Precondition, "the cluster is halted until it is restored: %s", v.halt)
}

// SetHalt makes the cluster refuse all changes.
func (s *State) SetHalt(halt *logpb.JobsCommand_Halt, env Env) error {
	err := CheckTerm(halt.GetTerm(), env)
	if err == nil {
		s.halt = halt.GetReason()
	}
	return err
}

// BeginEpoch ends any halt, and makes a restore the first intent of its epoch: it has put that into the head.
func (s *State) BeginEpoch(restore *logpb.LastIntent) {
	s.halt, s.gated, s.intents = "", true, []*logpb.LastIntent{restore}
}

// Store fills in the board's part of the stored state, and returns the queues that are stored beside that.
func (v *Board) Store(stored *logpb.JobsState) (runs, orders *cow.Queue) {
	stored.Open, stored.Setbacks, stored.Intents, stored.Gated, stored.Halt = v.open, v.setbacks, v.intents, v.gated, v.halt
	return &v.runs, &v.orders
}

// Load undoes Store, but for the contents of the queues.
func (s *State) Load(stored *logpb.JobsState) error {
	s.open, s.setbacks, s.intents, s.gated, s.halt = stored.Open, stored.Setbacks, stored.Intents, stored.Gated, stored.Halt
	if slices.ContainsFunc(s.setbacks, func(b *logpb.Setback) bool { return b.Job == nil || len(b.Id) != len(model.ID{}) }) {
		return errors.New("a failed job has no id")
	}
	return nil
}
