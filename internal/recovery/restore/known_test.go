package restore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/spans"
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

func TestARestoreToLevel6MakesNoHiddenOrderFinal(t *testing.T) {
	r := newRuinAt(t, level.Six)
	r.save(t, at(1))
	r.checkpoint(t)
	backup := r.backUp(t)
	r.Apply(state.EncodeRaise(level.Newest))
	r.Pass(0)
	r.byMistake().erase(t, "wind", firstHour)
	r.checkpoint(t)
	plan, err := r.plan(t, from(backup))
	known.Bug(t, errorIf(err == nil && !plan.Deletes[0].Revocable, "the delete is repeated as final"), "repeated as final")
}

func TestAnUndoOutlivesTheRestoreOfAStateThatRefusesIt(t *testing.T) {
	r, _, second := undoneInAnotherHistory(t)
	r = r.restore(t, from(second))
	known.Bug(t, errorIf(r.counted("hours") == 0, "the undone drop stands"), "drop stands")
}

func TestAPromotionDoubtsTheWindowOfALostForecast(t *testing.T) {
	r := newRuin(t)
	r.setRollup(t, "hours")
	r.checkpoint(t)
	r = r.promoteAs(t, false)
	ahead := spans.Window(r.Now.UnixNano()+2*hour, hour)
	r.Pass(4 * time.Hour)
	known.Bug(t, errorIf(r.isWhole("hours", ahead), "a window ahead of the promotion is whole"), "is whole")
}
