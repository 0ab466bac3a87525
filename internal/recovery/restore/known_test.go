package restore_test

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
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
	known.Needs(t, known.TheStoreKeepsItsWord, errorIf(err == nil && r.apply(t, plan, restore.Options{}).isWhole("hours", firstHour), "the window of a lost point is whole"))
}
