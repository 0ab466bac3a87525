package recovery_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

func wrongIf(shows bool, what string) error {
	if shows {
		return errors.New(what)
	}
	return nil
}

func TestARollupWhoseRawRowsAreGoneIsTakenBack(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	raw := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	check(t, r.store.Delete(t.Context(), []string{raw.Key}))
	r.checkpoint(t)
	h := r.restore(t, backup)
	h.setRollup(t, "hours")
	h.takeBack(t)
	_, held := h.State.View().Catalog().Extent("hours")
	known.Bug(t, wrongIf(!held, "the only record of the hour is left"))
}

func TestARepeatedDeleteSparesAnotherRollupThatIsYetToBeMade(t *testing.T) {
	r := newRuin(t)
	raw := r.save(t, firstHour)
	r.setRollup(t, "beside")
	backup := r.backUp(t)
	r.rollUp(t, "beside", firstHour)
	r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	h := r.restore(t, backup)
	_, made := h.State.View().Catalog().Extent("beside")
	known.Bug(t, wrongIf(!made && len(h.shown()) == 0, "the other rollup has no rows left to be made from"))
}

func TestBelowLevel4AWriteJustAfterTheLastDeleteIsTakenBack(t *testing.T) {
	r := newRuinAt(t, level.Three)
	backup := r.backUp(t)
	r.leaveReceipt(t, r.erase(t, "wind", firstHour))
	r.save(t, firstHour)
	h := r.restore(t, backup)
	h.takeBack(t)
	known.Bug(t, wrongIf(len(h.shown()) == 0, "the delete has taken the later write"))
}

// The bucket took neither the receipt nor a checkpoint.
func TestADeleteThatNeverReachedTheBucketOutlivesARestore(t *testing.T) {
	r := newRuin(t)
	r.save(t, firstHour)
	backup := r.backUp(t)
	r.erase(t, "wind", firstHour)
	known.Bug(t, wrongIf(len(r.restore(t, backup).shown()) > 0, "its rows are back"))
}

// The bucket stored the upload and answered with an error, or did not take the mark.
func TestARefusedWriteWithNoMarkIsNotTakenBack(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	r.upload(t, "wind", model.Span{Min: 1, Max: 1})
	h := r.restore(t, backup)
	h.takeBack(t)
	known.Bug(t, wrongIf(slices.Contains(h.shown(), 1), "its rows are added"))
}

func TestTheWayBackKeepsALaterBackupsHold(t *testing.T) {
	r := newRuinAt(t, level.Two)
	backup := r.backUp(t)
	check(t, r.Apply(state.EncodeRaise(level.Newest)).Err())
	id, _ := r.hold(t, "after-finish")
	r.checkpoint(t)
	known.Bug(t, wrongIf(!isHeld(r.restore(t, backup).State, id), "it is only named"))
}
