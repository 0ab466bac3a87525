package state

import (
	"errors"

	"github.com/tidewell-grid/keelson/model"
)

// Outcome is the answer to a command. A retry gets the first answer, with its position. A
// refusal with no position is not remembered, and so speaks for this copy alone.
type Outcome struct {
	model.Position
	// Refusal is set if the command changed nothing.
	Refusal *model.Refusal
	// Expired is set if the command's id is behind the horizon. This copy changed nothing, but an
	// earlier one may have been applied.
	Expired bool
	// Halt is set if the command needs a newer build. Other nodes may have applied it, so this
	// one must stop.
	Halt error
}

// Err returns nil if the command has been applied.
func (o Outcome) Err() error {
	switch {
	case o.Refusal != nil:
		return o.Refusal
	case o.Expired:
		return model.ErrOutcomeExpired
	default:
		return o.Halt
	}
}

// outcome answers the current entry.
func (s *State) outcome(err error) Outcome {
	o := Outcome{Position: s.position}
	if err != nil {
		o.Refusal = &model.Refusal{Reason: model.Invalid, Message: err.Error()}
		if refusal, ok := errors.AsType[*model.Refusal](err); ok {
			o.Refusal.Reason = refusal.Reason
		}
	}
	return o
}
