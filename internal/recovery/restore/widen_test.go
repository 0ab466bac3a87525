package restore_test

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
)

// cutAndThenDrop cuts a window by a delete, makes it again, and drops the raw table. It returns the request that goes back
// to before the delete, and the index of the drop.
func cutAndThenDrop(t *testing.T, r ruin) (back restore.Request, drop uint64) {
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
		refused := refusal[*restore.WidenedError](t, err).Deletes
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

// countAndThenDrop returns the request that goes back to before a window was made, and the index of the later drop of its raw table.
func countAndThenDrop(t *testing.T, r ruin, setBefore bool) (back restore.Request, drop uint64) {
	r.save(t, firstHour)
	if setBefore {
		r.setRollup(t, "hours")
	}
	r.checkpoint(t)
	back.To = r.State.Position().Index
	r.rollUp(t, "hours", firstHour)
	r.clearRollups(t)
	return back, r.drop(t, "wind")
}

func TestARestoreThatRepeatsADropKeepsTheWindowsThatWereMadeBeforeIt(t *testing.T) {
	for _, given := range []level.Level{level.Six, level.Newest} {
		for _, setBefore := range []bool{true, false} {
			r := newRuinAt(t, given)
			back, drop := countAndThenDrop(t, r, setBefore)
			_, err := r.plan(t, back)
			refused := refusal[*restore.WidenedError](t, err).Deletes
			if len(refused) != 1 || refused[0].Index != drop || !slices.Equal(refused[0].Uncounted, []string{"hours"}) {
				t.Errorf("at level %d it names %+v", given, refused)
			}
			back.Undo = []uint64{drop}
			r.restore(t, back).shows(t, firstHour.Min, firstHour.Max)
		}
	}
}

func TestARestoreRepeatsADropThatLosesNoMoreThanItDid(t *testing.T) {
	for name, prepare := range map[string]func(ruin){
		"the window was made before": func(r ruin) { r.rollUp(t, "hours", firstHour) },
		"the window was never made":  func(r ruin) { r.setRollup(t, "hours") },
	} {
		r := newRuin(t)
		r.save(t, firstHour)
		prepare(r)
		r.checkpoint(t)
		back := restore.Request{To: r.State.Position().Index}
		r.clearRollups(t)
		r.drop(t, "wind")
		counted := r.counted("hours")
		if r = r.restore(t, back); r.counted("hours") != counted || len(r.shown()) > 0 {
			t.Errorf("%s: it is counted %d times, and the raw table shows %v", name, r.counted("hours"), r.shown())
		}
	}
}

func TestARestoreSetsARollupAgainThatADeleteNeeds(t *testing.T) {
	r := newRuin(t)
	r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.clearRollups(t)
	backup := r.backUp(t)
	r.setRollup(t, "hours")
	r.erase(t, "wind", at(firstHour.Min))
	r.checkpoint(t)
	r = r.restore(t, from(backup))
	if d := r.report.Deletes[0]; d.TakesMore() || d.NotApplied != "" || !slices.Equal(d.Resumes, []string{"hours"}) {
		t.Errorf("the restore reports %+v", d)
	}
	if rollup := r.State.View().Jobs().Table("hours").Rollup; rollup.Cleared || !rollup.Owes() {
		t.Error("the window is not to be made again")
	}
	r.shows(t, firstHour.Max)
}
