package restore_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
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

func TestAPromotionDoubtsTheWindowOfALostFirstForecast(t *testing.T) {
	r := newRuin(t)
	r.setRollup(t, "hours")
	r.checkpoint(t)
	r = r.promoteAs(t, false)
	ahead := spans.Window(r.Now.UnixNano()+2*hour, hour)
	r.Pass(4 * time.Hour)
	known.Bug(t, errorIf(r.isWhole("hours", ahead), "a window ahead of the promotion is whole"), "is whole")
}

func TestAMoveBeforeTheFinishLeavesNoObjectOfAnotherProgramUnswept(t *testing.T) {
	r := newRuinAt(t, level.Seven)
	left := "events/" + r.ID().String() + ".parquet"
	must(r.store.Create(t.Context(), left, []byte("rows")))
	r.checkpoint(t)
	r = r.promote(t)
	r.Upgrade()
	work := r.State.View().Jobs()
	dead, _ := work.DeadKeys()
	known.Bug(t, errorIf(!work.CameWithMove(left) && !slices.Contains(slices.Collect(dead), left), "nothing will delete it"), "nothing will delete")
}
