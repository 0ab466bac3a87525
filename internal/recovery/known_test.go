package recovery_test

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery"
)

func errorIf(wrong bool, what string) error {
	if wrong {
		return errors.New(what)
	}
	return nil
}

func TestNoRollupIsWholeWithoutThePointsOfASegmentThatNoWitnessHasSeen(t *testing.T) {
	r, _ := lostUnwitnessed(t)
	plan, err := r.planAt(t, "prod", toTheEnd)
	known.Bug(t, errorIf(err == nil && r.apply(t, plan, recovery.Options{}).isWhole("hours", firstHour), "the window of a lost point is whole"))
}

func TestAnInventoryNamesAHeldObjectThatIsCutShortAtLevel5(t *testing.T) {
	known.Bug(t, errorIf(!namesAHeldObjectThatIsCutShort(t, level.Five), "it passes"))
}

func TestGoingBackPastAnExpiryAloneDoubtsNoRow(t *testing.T) {
	r := newRuin(t)
	raw := r.save(t, firstHour)
	sums := r.rollUp(t, "hours", firstHour)
	r.expire(t, sums)
	r.checkpoint(t)
	backup := r.backUp(t)
	r.expire(t, raw)
	known.Bug(t, errorIf(len(r.restore(t, from(backup)).report.Doubted) > 0, "it doubts a time in which no point was given up"))
}

func TestGoingForwardEndsTheDoubtOfThePointsThatReturn(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	backup := r.backUp(t)
	r.save(t, at(1))
	end := r.State.Position().Index
	r = r.restore(t, from(backup)).restore(t, recovery.Request{To: end})
	r.shows(t, 1)
	r.rollUp(t, "hours", firstHour)
	known.Bug(t, errorIf(!r.isWhole("hours", firstHour), "every point is back, and their window is not whole"))
}
