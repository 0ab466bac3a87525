package state

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// EncodeSetValue returns the command that sets one of a database's own values, or an Invalid refusal.
func EncodeSetValue(id model.ID, cmd *logpb.SetValue) ([]byte, error) {
	if err := model.ValidateValue(cmd.GetKey(), cmd.GetValue()); err != nil {
		return nil, err
	}
	return encode(&logpb.Command{Id: id[:], Kind: &logpb.Command_SetValue{SetValue: cmd}})
}

func (s *State) setValue(cmd *logpb.SetValue) (err error) {
	if err := s.jobs.Halted(); err != nil {
		return err
	}
	s.values, err = s.values.With(cmd, s.position)
	return err
}

// Value returns a copy of what one of a database's own keys holds.
func (v *View) Value(key string) model.Value {
	value := v.values.Get(key)
	return model.Value{Bytes: slices.Clone(value.GetValue()), Version: value.GetVersion()}
}
