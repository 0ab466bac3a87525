package node

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/timers"
)

func TestTrialsCountAsOldUntilAMomentAfterARest(t *testing.T) {
	var r rest
	view, now := statetest.New(t).State.View(), time.Now()
	pass := func(d time.Duration, calm bool) {
		for end := now.Add(d); now.Before(end); {
			now = now.Add(timers.Tick)
			r.observe(now, view, calm)
		}
	}
	for _, step := range []struct {
		lasts            time.Duration
		calm, rests, old bool
	}{
		{timers.RestAfter / 2, true, false, false},
		{timers.RestAfter, true, true, true},
		{timers.Waking / 2, false, false, true},
		{timers.Waking, true, false, false},
	} {
		pass(step.lasts, step.calm)
		if r.lasts(now) != step.rests || r.isRecent(now) != step.old {
			t.Errorf("after %+v it rests: %t, and its trials are old: %t", step, r.lasts(now), r.isRecent(now))
		}
	}
}
