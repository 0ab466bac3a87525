package maintenance

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestAMergeUnderScatteredDeletesTakesOnlyTheInputsWhoseListsFit(t *testing.T) {
	log, random := statetest.NewAt(t, level.Newest), rand.New(rand.NewPCG(1, 1))
	now := log.Now.UnixNano()
	instant := func() model.Span {
		at := now - random.Int64N(1000)
		return model.Span{Min: at, Max: at}
	}
	for range 1000 {
		log.Commit([]model.File{log.File("raw", "0", instant())}, nil)
		span := spans.Hull(instant(), instant())
		order := &logpb.Order{Table: "raw", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: log.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max}}}
		command, err := state.EncodeJobs(log.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: log.AsProposed(order)}})
		if err != nil || log.Apply(command).Err() != nil {
			t.Fatal("the delete is refused", err)
		}
	}
	view, listed := log.State.View(), 0
	inputs := withinListed(view, slices.Collect(view.Files(model.Selection{Table: "raw", Span: model.AllTime()})))
	var lists model.DeleteLists
	for _, file := range inputs {
		listed += lists.Share(&file)
	}
	if listed > mostListed || listed < mostListed/2 {
		t.Errorf("%d inputs list %d deletes", len(inputs), listed)
	}
}
