package server

import (
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

func (r *rig) addStandby(name string) {
	request := &api.AddStandbyRequest{Id: model.NewID().String(), Name: name, Location: "s3://second/" + name}
	_, err := api.NewRecoveryServiceClient(http.DefaultClient, r.reading().url).AddStandby(r.t.Context(), connect.NewRequest(request))
	r.check(err)
}

func TestAStandbyIsInTheMetricsBeforeAnyMirrorHasRun(t *testing.T) {
	r := start(t)
	r.addStandby("north")
	if exported := r.scrape(); !strings.Contains(exported, `keelson_standby_lag_seconds{standby="north"}`) {
		t.Error(exported)
	}
}
