package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestAnUndoDescribesOrdersThatTheHistoryHasForgotten(t *testing.T) {
	log := statetest.New(t)
	log.UndoWindow = time.Hour
	log.Pass(time.Second)
	give := func(order *logpb.Order) uint64 {
		data, _ := state.EncodeJobs(log.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: log.AsProposed(order)}})
		outcome := log.Apply(data)
		if outcome.Err() != nil {
			t.Fatal(outcome.Err())
		}
		return outcome.Index
	}
	log.Commit([]model.File{log.File("wind", "north", model.Span{Max: 9})}, nil)
	rows := &logpb.RowDelete{Id: log.ID().Bytes(), MaxTime: 5}
	indexes := []uint64{
		give(&logpb.Order{Table: "wind", By: "anna", Revocable: true, Action: &logpb.Order_Delete{Delete: rows}}),
		give(&logpb.Order{Table: "wind", By: "bert", Revocable: true, Action: &logpb.Order_Drop{Drop: log.ID().Bytes()}}),
	}
	remembered := ordersAt(t.Context(), log.State.View(), indexes)
	for forgotten := uint64(0); forgotten < 2; _, forgotten = log.State.View().Jobs().OrderCount() {
		give(&logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: true}})
	}

	recalled := ordersAt(t.Context(), log.State.View(), indexes)
	if len(recalled) != 2 || !slices.EqualFunc(recalled, remembered, func(a, b *api.Order) bool { return proto.Equal(a, b) }) {
		t.Errorf("got %v, want %v", recalled, remembered)
	}
	give(&logpb.Order{Action: &logpb.Order_Revoke{Revoke: &logpb.Undone{Id: log.ID().Bytes(), Indexes: indexes}}})
	if err := errNoDelete(log.State.View(), indexes[0]); !strings.Contains(err.Error(), "was undone") {
		t.Errorf("after the undo, the delete is answered with: %v", err)
	}
}
