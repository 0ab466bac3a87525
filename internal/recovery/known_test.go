package recovery_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func wrongIf(shows bool, what string) error {
	if shows {
		return errors.New(what)
	}
	return nil
}

// See journal/bugs/take-back-deletes-a-later-write.md.
func TestAnUnmarkedWriteJustAfterTheLastDeleteIsTakenBack(t *testing.T) {
	r := newRuinAt(t, level.Three)
	backup := r.backUp(t)
	r.leaveReceipt(t, r.erase(t, "wind", firstHour))
	r.save(t, firstHour)
	h := r.restore(t, backup)
	h.takeBack(t)
	known.Bug(t, wrongIf(len(h.shown()) == 0, "the delete has taken the later write"))
}

// See journal/bugs/take-back-races-a-delete.md.
func TestUnderAnEarlierReleaseADeleteThatRacesTakeBackOutlivesItsNode(t *testing.T) {
	h, died := dieInARace(t, true)
	if died == nil || !strings.Contains(died.Error(), "repeat the latest deletes") {
		t.Fatalf("got %v", died)
	}
	known.Bug(t, wrongIf(slices.Contains(h.shown(), 1), "the deleted row is back"))
}

// Level 3 cannot let a delete stand: see journal/bugs/restore-revives-a-rollups-deleted-rows.md.
func TestAtLevel3ARepeatedDeleteSparesAnotherRollup(t *testing.T) {
	h := deletedBesideAt(t, level.Three)
	h.takeBack(t)
	known.Bug(t, wrongIf(h.counted("beside") == 0 && len(h.shown()) == 0, "the other rollup has no rows left to be made from"))
}

// See journal/bugs/restore-revives-a-rollups-deleted-rows.md.
func TestAtLevel3ARepeatedDeleteOutlastsAClearOfTheRollupThatItEmptied(t *testing.T) {
	known.Bug(t, wrongIf(emptiedAndSetAgain(t, level.Three), "the deleted window is made again"))
}

// See journal/no-fix.md.
func TestAnUndoBringsBackAWindowThatNoCheckpointHas(t *testing.T) {
	h := undoneDrop(t)
	h.takeBack(t)
	known.Bug(t, wrongIf(h.counted("hours") == 0, "the only record of the hour is left"))
}

// See journal/no-fix.md.
func TestAWindowThatLacksPointsIsTakenBackBesideAnotherPartOfIt(t *testing.T) {
	h := notWhole(t, true, losing(t))
	h.takeBack(t)
	known.Bug(t, wrongIf(h.counted("hours") == 0, "the only record of the later points is left"))
}

// See journal/no-fix.md.
func TestAFileThatIsCommittedLongAfterItsUploadIsTakenBack(t *testing.T) {
	h := committedLate(t, true, waiting)
	h.takeBack(t)
	known.Bug(t, wrongIf(len(h.shown()) == 0, "its rows are only named"))
}

// See journal/bugs/take-back-yields-to-unrelated-deletes.md.
func TestTakeBackEndsBesideDeletesOfTheSameTableAndTime(t *testing.T) {
	_, err := takeBackBesideDeletes(t, "wind", firstHour)
	known.Bug(t, err)
}

// See journal/bugs/take-back-drops-writes-after-a-clock-is-set-back.md.
func TestBelowLevel4AWriteAfterTheClocksWereSetBackIsTakenBack(t *testing.T) {
	r := newRuinAt(t, level.Three)
	setBack(t, r)
	h := r.restore(t, nil)
	h.takeBack(t)
	known.Bug(t, wrongIf(len(h.shown()) == 0, "a confirmed write is called never saved"))
}

// It reserved its index before the checkpoint, so it looks like an upload that was abandoned long before that.
func TestAWriteThatIsUnderWayAsTheClocksAreSetBackIsTakenBack(t *testing.T) {
	r := newRuin(t)
	reserved := r.State.Position().Index
	setBack(t, r)
	file := r.save(t, model.Span{Min: 3, Max: 3})
	file.Index, file.AsOf = 1, reserved
	r.uploaded[file.Key] = file
	h := r.restore(t, nil)
	h.takeBack(t)
	known.Bug(t, wrongIf(!slices.Contains(h.shown(), 3), "a confirmed write is called never saved"))
}

// See journal/bugs/undo-after-a-released-sweep.md.
func TestAnUndoBringsBackReleasedRowsPastARestoreOfALaterState(t *testing.T) {
	r := newRuin(t)
	backup, again := r.backUp(t), r.backUp(t)
	r.save(t, model.Span{Min: 1, Max: 1})
	index := r.erase(t, "wind", firstHour)
	r.checkpoint(t)
	h := r.restore(t, backup)
	h.takeBack(t)
	h.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}})
	h.checkpoint(t)
	h = h.restore(t, h.backUp(t))
	h = corrected{ruin: h.ruin, backup: again}.restoreUndoing(t, index)
	if !h.names("wind", firstHour) {
		t.Error("the rows are not even named")
	}
	h.takeBack(t)
	known.Bug(t, wrongIf(len(h.shown()) == 0, "the row is not back, though its object is still there"))
}
