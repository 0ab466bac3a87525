package health

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestADeleteNamesWhoOrderedItOnceItsOrderIsForgotten(t *testing.T) {
	log := statetest.New(t)
	give := func(order *logpb.Order) {
		command := &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: log.AsProposed(order)}}
		data, _ := state.EncodeJobs(log.ID(), command)
		if err := log.Apply(data).Err(); err != nil {
			t.Fatal(err)
		}
	}
	log.Commit([]model.File{log.File("wind", "north", model.Span{Max: 9})}, nil)
	give(&logpb.Order{Table: "wind", By: "anna", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: log.ID().Bytes(), MaxTime: 5}}})
	give(&logpb.Order{Table: "wind", By: "bert", Action: &logpb.Order_Drop{Drop: log.ID().Bytes()}})
	for forgotten := uint64(0); forgotten < 2; _, forgotten = log.State.View().Jobs().OrderCount() {
		give(&logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: true}})
	}

	view := log.State.View()
	var by []string
	for _, d := range DeletionsOf(view, slices.Collect(view.Jobs().Erasures()), 0, true) {
		by = append(by, d.By)
	}
	if want := []string{"bert", "anna"}; !slices.Equal(by, want) {
		t.Errorf("the deletes were ordered by %q, want %q", by, want)
	}
}
