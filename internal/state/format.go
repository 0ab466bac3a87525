package state

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Each level has a format of commands, and a build halts on a format that it does not know. A
// command is written in the oldest format that can express it, whatever the cluster's level. So it
// has the same body when it is retried across an upgrade, and a new kind or field can never reach
// an older build under a number that would make it carry on without it.

// formatOf returns the format of the commands that are new in a level.
func formatOf(l level.Level) uint32 { return level1Format + uint32(l-level.One) }

// needs returns the oldest level that has all that a message uses. It is above level.Newest if the
// message holds a field or an enum value that this build does not know.
func needs(m protoreflect.Message) level.Level {
	if len(m.GetUnknown()) > 0 {
		return level.Newest + 1
	}
	need := level.Oldest
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		need = max(need, introduced(m.Descriptor(), int32(field.Number())), valueNeeds(field, value))
		return true
	})
	return need
}

// valueNeeds is needs for the value of a field. Commands hold no maps, whose order is not fixed.
func valueNeeds(field protoreflect.FieldDescriptor, value protoreflect.Value) level.Level {
	need := level.Oldest
	if field.Message() == nil && field.Enum() == nil {
		return need
	}
	switch v := value.Interface().(type) {
	case protoreflect.List:
		for i := range v.Len() {
			need = max(need, valueNeeds(field, v.Get(i)))
		}
	case protoreflect.Message:
		need = needs(v)
	case protoreflect.EnumNumber:
		if need = introduced(field.Enum(), int32(v)); field.Enum().Values().ByNumber(v) == nil {
			need = level.Newest + 1
		}
	}
	return need
}

// decode reads a command that cutChange does not. A change to the catalog of another format comes
// back with that format and no kind.
func decode(data []byte) (*logpb.Command, error) {
	var cmd logpb.Command
	err := proto.Unmarshal(data, &cmd)
	if len(data) >= 2 && data[0] == 0 && data[1] != level1Format {
		cmd.Version, err = uint32(data[1]), nil
	}
	if err != nil || cmd.Version == 0 {
		return nil, model.Refuse(model.Invalid, "the log entry is not a command")
	}
	return &cmd, nil
}

// unsupported says why this build cannot apply a command that another may have applied, or returns
// nil. What is unknown in a command of level 1 is ignored or refused, as the first release does.
func unsupported(cmd *logpb.Command) error {
	switch oldest, newest := formatOf(level.Oldest), formatOf(level.Newest); {
	case cmd.Version < oldest || cmd.Version > newest:
		return fmt.Errorf("it has format %d, and this build reads formats %d to %d", cmd.Version, oldest, newest)
	case cmd.Version == level1Format:
		return nil
	case cmd.Kind == nil || needs(cmd.ProtoReflect()) > level.Newest:
		return errors.New("it is of a kind, or has a field, that this build does not know")
	case cmd.GetRaise() != nil:
		return level.Level(cmd.GetRaise().GetLevel()).Check()
	}
	return nil
}

// checkLevel refuses a command of a level that the cluster has not reached.
func checkLevel(cmd *logpb.Command, at level.Level) error {
	if cmd.GetRaise() != nil {
		return nil
	}
	return checkFormat(cmd.Version, at)
}

func checkFormat(format uint32, at level.Level) error {
	if format <= formatOf(max(at, level.Oldest)) {
		return nil
	}
	return model.Refuse(model.Precondition, "this needs level %d and the cluster is at level %d: upgrade every node, and run `keelson upgrade finish`",
		format-level1Format+uint32(level.One), at)
}

// CheckProposal refuses a command that would halt a member of a cluster at that level, or that two
// builds would apply differently. Call it before a command enters the log. A level never falls, so
// one from a replica that lags is safe.
func CheckProposal(at level.Level, data []byte) error {
	if change, ok := cutChange(data); ok || len(data) == 0 {
		return checkFormat(change.format, at)
	}
	cmd, err := decode(data)
	if err != nil {
		return err
	}
	if err := unsupported(cmd); err != nil {
		return model.Refuse(model.Invalid, "the command cannot be saved: %v", err)
	}
	if cmd.GetJobs().GetOrder().GetConfirmClock() < 0 {
		return model.Refuse(model.Invalid, "a time before 1970 confirms nothing")
	}
	if cmd.Version < formatOf(needs(cmd.ProtoReflect())) {
		return model.Refuse(model.Invalid, "the command holds more than its format %d has", cmd.Version)
	}
	return checkLevel(cmd, at)
}
