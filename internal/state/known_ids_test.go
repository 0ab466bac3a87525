package state_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
)

func TestIDsAreForgottenInTheUsualTimeAfterAnOutage(t *testing.T) {
	l := statetest.New(t)
	pass := func(wall, elapsed time.Duration) {
		l.Now = l.Now.Add(wall)
		l.Apply(state.Tick{Wall: l.Now, Elapsed: elapsed}.Encode(level.Served))
	}
	pass(24*time.Hour, 0)
	id := l.ID()
	mustSave(t, l.Apply(state.EncodeMark(id)))
	pass(time.Hour, time.Hour)
	var wrong error
	if l.State.View().Answered(id) {
		wrong = errors.New("one is remembered after four horizons")
	}
	known.Bug(t, wrong, "is remembered")
}
