package state

import (
	"errors"
	"strings"

	"github.com/tidewell-grid/keelson/internal/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Outcome is the answer to a command. A retry gets the first answer, with its position.
type Outcome struct {
	model.Position
	// Refusal is set if the command changed nothing.
	Refusal *model.Refusal
	// Expired is set if the command's id is behind the horizon. This copy changed nothing, but an
	// earlier one may have been applied.
	Expired bool
	// Halt is set if the command is of a newer format. Other nodes may have applied it, so this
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

// Proto returns the wire form of the outcome. A node that halts knows no outcome.
func (o Outcome) Proto() *logpb.Outcome {
	p := &logpb.Outcome{Index: o.Index, Term: o.Term, Expired: o.Expired || o.Halt != nil}
	if o.Refusal != nil {
		p.Reason, p.Message = string(o.Refusal.Reason), strings.ToValidUTF8(o.Refusal.Message, "\uFFFD")
	}
	return p
}

// OutcomeFromProto undoes Proto.
func OutcomeFromProto(p *logpb.Outcome) Outcome {
	o := Outcome{Position: model.Position{Index: p.GetIndex(), Term: p.GetTerm()}, Expired: p.GetExpired()}
	if p.GetReason() != "" {
		o.Refusal = &model.Refusal{Reason: model.Reason(p.Reason), Message: p.Message}
	}
	return o
}
