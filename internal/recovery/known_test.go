package recovery_test

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/model"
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

func TestAnInventoryNamesAHeldObjectThatIsCutShort(t *testing.T) {
	r := newRuin(t)
	held := r.save(t, at(1))
	r.hold(t, "backup")
	r.Commit(nil, []model.File{held})
	r.overwrite(t, held.Key, func(body []byte) []byte { return body[:1] })
	known.Bug(t, errorIf(len(r.absentHeld(t)) == 0, "it passes"))
}
