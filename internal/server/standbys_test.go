package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/model"
)

func (r *rig) addStandby() {
	request := &api.AddStandbyRequest{Id: model.NewID().String(), Name: "north", Location: "s3://second/north"}
	_, err := api.NewRecoveryServiceClient(http.DefaultClient, r.reading().url).AddStandby(r.t.Context(), connect.NewRequest(request))
	r.check(err)
}

func TestAStandbyIsInTheMetricsBeforeAnyMirrorHasRun(t *testing.T) {
	r := start(t)
	r.addStandby()
	if exported := r.scrape(); !strings.Contains(exported, `keelson_standby_lag_seconds{standby="north"}`) {
		t.Error(exported)
	}
}

func TestANodeThatIsCutOffDoesNotUnderstateAStandbysLag(t *testing.T) {
	r := start(t)
	r.addStandby()
	const metric = `keelson_standby_lag_seconds{standby="north"} `
	recovery := api.NewRecoveryServiceClient(http.DefaultClient, r.url)
	listed := func() *api.Standby {
		answer, err := recovery.ListStandbys(t.Context(), connect.NewRequest(&api.ListStandbysRequest{}))
		r.check(err)
		return answer.Msg.Standbys[0]
	}
	if exported := r.scrape(); !strings.Contains(exported, metric+"+Inf") || listed().Lag != nil {
		t.Errorf("a node that has never heard from a leader gives %v, and exports %s", listed(), exported)
	}

	r.solo.Replica.Confirm(r.solo.Replica.Position().Index, time.Now().Add(-time.Hour))
	var exported float64
	_, value, _ := strings.Cut(r.scrape(), metric)
	_, err := fmt.Sscan(value, &exported)
	if lag := listed().Lag.AsDuration(); err != nil || lag < time.Hour || exported < time.Hour.Seconds() {
		t.Errorf("a node that is an hour stale gives %v, and exports %v: %v", lag, exported, err)
	}

	r.solo.Replica.Confirm(r.solo.Replica.Position().Index, time.Now())
	if lag := listed().Lag.AsDuration(); lag < service.BetweenTicks || lag >= time.Hour {
		t.Errorf("a node that is up to date gives %v, though changes are confirmed until the next tick", lag)
	}
}

// A follower's freshness is confirmed with no sync, and a tick needs one.
func TestAFreshNodeWhoseTicksAreNotSavedDoesNotUnderstateAStandbysLag(t *testing.T) {
	r := start(t)
	r.addStandby()
	recovery := api.NewRecoveryServiceClient(http.DefaultClient, r.url)
	added := time.Unix(0, r.solo.Replica.View().Jobs().Standbys()[0].At)
	time.Sleep(time.Until(added.Add(service.BetweenTicks + 200*time.Millisecond)))
	age := time.Since(added)
	r.solo.Replica.Confirm(r.solo.Replica.Position().Index, time.Now())
	answer, err := recovery.ListStandbys(t.Context(), connect.NewRequest(&api.ListStandbysRequest{}))
	if r.check(err); answer.Msg.Standbys[0].Lag.AsDuration() < age {
		t.Errorf("%v after it was added, a standby with no mirror is %v behind", age, answer.Msg.Standbys[0].Lag.AsDuration())
	}
}
