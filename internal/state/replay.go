package state

import (
	"cmp"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Logged is an entry that the cluster has applied, and what became of it there.
type Logged struct {
	Entry
	Verdict Verdict
	// Recorded is set for an order that changed something, and so is in the history of orders.
	Recorded bool
}

// Replay applies an entry again, and fails if it has another result than it had.
func (s *State) Replay(e Logged) error {
	if s.follows() && e.Verdict != Applied { // A learner's state cannot judge ids.
		s.Apply(Entry{Index: e.Index, Term: e.Term})
		return nil
	}
	outcome := s.Apply(e.Entry)
	if verdict := outcome.Verdict(e.Entry); outcome.Halt == nil && verdict != e.Verdict {
		return fmt.Errorf("the entry at index %d is now %s, and the cluster found it %s", e.Index, cmp.Or(verdict, "valid"), cmp.Or(e.Verdict, "valid"))
	}
	return outcome.Halt
}

// AddedBy returns the files by which a command may give tables rows that they lacked, whether or not it was refused.
// It reports false if the command does not tell, as a step of an undo does not.
func AddedBy(data []byte) (files []model.File, known bool) {
	if encoded, ok := cutChange(data); ok {
		change, _, wellFormed := new(decoder).change(encoded)
		return change.Add, wellFormed
	}
	if len(data) == 0 {
		return nil, true
	}
	cmd, err := decode(data)
	return nil, err == nil && cmd.GetJobs().GetUndo() == nil
}

// TickIn returns the tick that a command is, or nil.
func TickIn(data []byte) *logpb.Tick {
	if IsChange(data) {
		return nil
	}
	cmd, _ := decode(data) // A malformed command is no tick.
	return cmd.GetTick()
}
