package restore_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
)

func TestNoUndoCrossesAnUpgrade(t *testing.T) {
	for _, old := range []level.Level{level.Four, level.Five, level.Six} {
		r := newRuinAt(t, old)
		r.save(t, at(1))
		r.save(t, at(2))
		before := r.erase(t, "wind", at(1))
		r.Upgrade()
		after := r.byMistake().erase(t, "wind", at(2)) // No tick has brought the window yet.

		r.refusesUndo(t, "too late", before)
		r.refusesUndo(t, "too late", before, after)
		r.undo(t, after).shows(t, 2)
	}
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
		if r.shows(t, 1); r.State.Level() != max(old, level.Served) {
			t.Errorf("level %d is restored at level %d", old, r.State.Level())
		}
	}
}
