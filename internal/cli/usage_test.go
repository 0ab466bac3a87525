package cli

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
)

func TestAMonthCostsItsBytesAndEachNodesRate(t *testing.T) {
	got := billOf(&api.GetUsageResponse{
		OwnBytes: gigabyte,
		Tables:   []*api.TableUsage{{LiveBytes: 2 * gigabyte, HiddenBytes: gigabyte}, {HeldBytes: 4 * gigabyte, DeadBytes: 2 * gigabyte}},
		Requests: []*api.GetRequestsResponse{
			{Over: durationpb.New(time.Hour), Counts: map[string]uint64{"put": 1000, "get": 2000}},
			{Over: durationpb.New(10 * time.Hour), Counts: map[string]uint64{"put": 1000, "list": 10_000, "delete": 30_000}},
		},
	}, prices{StoragePrice: 0.5, PutPrice: 1, GetPrice: 10, ListPrice: 100, DeletePrice: 1000})
	const want = 10*0.5 + 730*(1.1*1+2*10+1*100+3*1000)
	if math.Abs(got.Total-want) > 1e-6 || got.Storage != 5 || got.Requests["put"].Counted != 2000 {
		t.Errorf("got %+v, want %v in all", got, want)
	}
}
