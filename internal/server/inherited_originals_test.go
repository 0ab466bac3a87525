package server

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestAPagedReaderReadsNoStubForOriginalsThatARestoreInherited(t *testing.T) {
	restored, later := statetest.New(t), statetest.New(t)
	original := later.File("wind", "0", model.Span{})
	original.Key = model.Alias{Object: "lake/a.parquet", ID: original.ID, ETag: "1", Rank: 1, Owned: true}.Key()
	adoption := model.Change{Add: []model.File{original}, AsOf: later.State.Position().Index}
	if err := later.Apply(later.Encode(adoption)).Err(); err != nil {
		t.Fatal(err)
	}
	later.Commit(nil, adoption.Add)
	for range 10 {
		files := restored.Traffic(1000)
		restored.Commit(files, nil)
		restored.Commit(nil, files)
	}
	restored.State.InheritHolds(0, later.State.View())
	restored.State.ExchangeTombstones(func(digest packed.Digest) []byte { return state.Stub(digest).Data })

	r := start(t)
	r.solo.Replica.Restore(restored.State)
	_, err := api.NewMaintenanceServiceClient(http.DefaultClient, r.url).ListDeletes(t.Context(), connect.NewRequest(&api.ListDeletesRequest{}))
	if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.Unreachable {
		t.Errorf("the client is not sent to a writer: %v", err)
	}
}
