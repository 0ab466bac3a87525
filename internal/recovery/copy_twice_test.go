package recovery_test

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

func (r ruin) saveCopy(t *testing.T, part state.CopyPart) error {
	return r.Apply(must(state.EncodeCopy(model.Change{ID: r.ID(), Add: []model.File{r.upload(t, "copy", at(1))}}, part))).Err()
}

func TestOnlyOneOfTwoCopiesIntoATableBegins(t *testing.T) {
	r := newRuin(t)
	check(t, r.saveCopy(t, state.FirstOfCopy))
	if err := r.saveCopy(t, state.FirstOfCopy); model.ReasonOf(err) != model.Precondition {
		t.Errorf("the second got %v", err)
	}
	check(t, r.saveCopy(t, state.RestOfCopy))
	r.drop(t, "copy")
	check(t, r.saveCopy(t, state.FirstOfCopy))
}

func TestOnlyOneOfTwoCopiesIntoATableBeginsAtLevel5(t *testing.T) {
	r := newRuinAt(t, level.Five)
	check(t, r.saveCopy(t, state.NoCopy))
	var wrong error
	if r.saveCopy(t, state.NoCopy) == nil {
		wrong = errors.New("both are saved")
	}
	known.Bug(t, wrong)
}
