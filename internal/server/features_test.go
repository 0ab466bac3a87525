package server

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// rollUpStripes adds a file to wind, and makes some stripes of its window.
func (r *rig) rollUpStripes(striping model.Striping) {
	r.add("wind", 1)
	work, window := r.solo.Replica.View().Jobs(), spans.Window(0, int64(time.Minute))
	tier := work.Table("rollup").Rollup
	job := work.NewRollupJob(tier, window, striping)
	job.Outputs = []string{"data/" + model.NewID().String() + ".bin"}
	output := &logpb.JobResult_Output{Key: job.Outputs[0], Shard: model.RollupShard, MinTime: window.Min, MaxTime: window.Max}
	r.land(job, &logpb.JobResult{InputIndex: tier.InputIndex(window), Inputs: 1, Outputs: []*logpb.JobResult_Output{output}})
}

func TestAClientThatKnowsNoStripingHidesNoOtherStripe(t *testing.T) {
	r := start(t).reading()
	r.setRollup("wind")
	list := func(pageSize uint32, headers ...string) error {
		request := connect.NewRequest(&api.ListFilesRequest{Table: "rollup", PageSize: pageSize})
		for i := 0; i < len(headers); i += 2 {
			request.Header().Add(headers[i], headers[i+1])
		}
		_, err := r.catalog().ListFiles(t.Context(), request)
		return err
	}
	r.rollUpStripes(model.Striping{})
	r.check(list(maxPageSize))
	r.check(list(0, api.KnowsHeader, "none"))

	r.rollUpStripes(model.Striping{Tag: "turbine", Stripes: 1})
	r.expectRefusal(list(maxPageSize), model.Invalid) // as the second release's client asks
	r.expectRefusal(list(0, api.KnowsHeader, "none"), model.Invalid)
	r.check(list(maxPageSize, api.PackedHeader, "1")) // as the sixth's does
	r.check(list(maxPageSize, api.KnowsHeader, "later", api.KnowsHeader, "other, Striping"))
	r.check(list(0))
	curl := r.request(api.CatalogServiceListFilesProcedure, strings.NewReader(`{"table": "rollup", "pageSize": 10000}`))
	r.expect(http.DefaultClient, curl, http.StatusOK, `"pendingDeletes"`, `"striping"`)
	listing, err := r.client(client.Config{}).List(t.Context(), everything("rollup"), model.Freshness{})
	if r.check(err); len(listing.Files) != 2 {
		t.Errorf("the client lists %v", listing.Files)
	}
}
