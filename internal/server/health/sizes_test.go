package health

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestADroppedTableHasNoNewestPointUntilItTakesAnother(t *testing.T) {
	log := statetest.New(t)
	log.Commit([]model.File{log.File("wind", "north", model.Span{Max: 9})}, nil)
	drop := log.AsProposed(&logpb.Order{Table: "wind", Revocable: true, Action: &logpb.Order_Drop{Drop: log.ID().Bytes()}})
	data, _ := state.EncodeJobs(log.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: drop}})
	if err := log.Apply(data).Err(); err != nil {
		t.Fatal(err)
	}
	if s := sizesOf(log.State.View()); len(s.raw) != 0 || len(s.largest) != 1 {
		t.Errorf("after the drop: %+v", s)
	}
	log.Commit([]model.File{log.File("wind", "north", model.Span{Max: 5})}, nil)
	if s := sizesOf(log.State.View()); len(s.raw) != 1 || s.raw[0].Newest != 5 {
		t.Errorf("after a new point: %+v", s)
	}
}
