package api_test

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/model"
)

func TestAClientThatKnowsNoStripingHidesNoOtherStripe(t *testing.T) {
	revision := model.Delete{ID: model.NewID(), Span: model.AllTime(), Striping: model.Striping{Tag: "turbine", Stripes: 1}}
	turbine := func(string) string { return "t7" }
	if revision.Hides(0, turbine) {
		t.Fatal("the turbine is in the revised stripe")
	}
	sent := api.PendingDeleteOf(revision)
	sent.Striping = nil // as the second release's client reads it
	var wrong error
	if received, err := sent.Model(); err == nil && received.Hides(0, turbine) {
		wrong = errors.New("it hides a series of another stripe")
	}
	known.Bug(t, wrong)
}
