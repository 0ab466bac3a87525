package recovery_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
)

func TestNoUndoCrossesAConversion(t *testing.T) {
	const refusal = "across a conversion"
	for _, old := range []level.Level{level.Four, level.Five} {
		r := newRuinAt(t, old)
		r.checkpoint(t)
		r.save(t, at(1))
		r.save(t, at(2))
		before := r.erase(t, "wind", at(1))
		r.Apply(state.EncodeRaise(level.Served))
		r.Pass(time.Second)
		r.checkpoint(t)
		after := r.erase(t, "wind", at(2))

		r.refusesUndo(t, refusal, before)
		r.refusesUndo(t, refusal, before, after)
		r.undo(t, after)
		r.shows(t, 2)
		if r.archive(t); old == level.Five { // Level 4 has no archive to replay.
			_, err := r.plan(t, recovery.Request{Undo: []uint64{before}})
			expectRefusal(t, err, refusal)
		}
	}
}

func TestAnUndoCrossesTheFinishOfAnUpgrade(t *testing.T) {
	r := newRuinAt(t, level.Served)
	r.checkpoint(t)
	r.save(t, at(1))
	mistake := r.erase(t, "wind", at(1))
	r.Apply(state.EncodeRaise(level.Newest))
	r.Pass(time.Second)
	r.checkpoint(t)
	r.save(t, at(2))
	r.undo(t, mistake)
	r.shows(t, 1, 2)
}

func TestARestoreConvertsAnOldBackupAndFinishesNoUpgrade(t *testing.T) {
	for old := level.Oldest; old < level.Newest; old++ {
		r := newRuinAt(t, old)
		r.save(t, at(1))
		r.save(t, at(2))
		request, keeping := from(r.backUp(t)), from(r.backUp(t))
		r.Apply(state.EncodeRaise(level.Newest))
		r.Pass(time.Second)
		r.erase(t, "wind", at(2))
		r.checkpoint(t)

		keeping.KeepLevel = true
		if _, err := r.plan(t, keeping); old.NeedsConversion() {
			expectRefusal(t, err, "--keep-level")
		} else {
			check(t, err)
		}
		r = r.restore(t, request)
		if r.shows(t, 1); r.State.Level() != level.Served {
			t.Errorf("level %d is restored at level %d", old, r.State.Level())
		}
	}
}
