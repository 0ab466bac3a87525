package restore_test

import (
	"testing"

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
