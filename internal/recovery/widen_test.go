package recovery_test

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery"
)

// cutAndThenDrop cuts a window by a delete, makes it again, and drops the raw table. It returns the request that goes back
// to before the delete, and the index of the drop.
func cutAndThenDrop(t *testing.T, r ruin) (back recovery.Request, drop uint64) {
	r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.checkpoint(t)
	back.To = r.State.Position().Index
	r.erase(t, "wind", at(firstHour.Min))
	r.land(t, "hours", firstHour)
	r.clearRollups(t)
	drop = r.drop(t, "wind")
	if r.counted("hours") != 1 {
		t.Fatal("the old cluster lacks the window")
	}
	return back, drop
}

func TestARestoreRefusesToLosePointsThatNobodyDeleted(t *testing.T) {
	for _, given := range []level.Level{level.Six, level.Newest} {
		r := newRuinAt(t, given)
		back, drop := cutAndThenDrop(t, r)
		_, err := r.plan(t, back)
		refused := refusal[*recovery.WidenedError](t, err).Deletes
		if len(refused) != 1 || refused[0].Index != drop || !slices.Equal(refused[0].Widened, []string{"hours"}) {
			t.Errorf("at level %d it names %+v", given, refused)
		}
	}
}

func TestARestoreThatLeavesOutTheDropMakesTheCutWindowAgain(t *testing.T) {
	r := newRuin(t)
	back, drop := cutAndThenDrop(t, r)
	back.Undo = []uint64{drop}
	r = r.restore(t, back)
	r.shows(t, firstHour.Max)
	if !r.State.View().Jobs().Table("hours").Rollup.Owes() {
		t.Error("the window is not to be made again")
	}
	r.land(t, "hours", firstHour)
	r.clearRollups(t)
	r.drop(t, "wind")
	if r.counted("hours") != 1 {
		t.Errorf("the window is counted %d times", r.counted("hours"))
	}
}

func TestARestoreThatIsToldToWidenGivesUpTheCutWindow(t *testing.T) {
	r := newRuin(t)
	back, _ := cutAndThenDrop(t, r)
	back.Widen = true
	r = r.restore(t, back)
	if r.counted("hours") != 0 || r.isWhole("hours", firstHour) {
		t.Errorf("the window is counted %d times, or is called whole", r.counted("hours"))
	}
}
