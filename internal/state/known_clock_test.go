package state_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
)

func TestDestructiveTimeGoesOnOnceEveryClockHasBeenSetBack(t *testing.T) {
	l := statetest.New(t)
	before := l.State.View().Clock().Now
	l.Now = l.Now.Add(-10 * time.Minute)
	l.Pass(time.Minute)
	var wrong error
	if l.State.View().Clock().Now == before {
		wrong = errors.New("it stands still")
	}
	known.Bug(t, wrong)
}
