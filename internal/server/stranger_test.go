package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/relay"
	"github.com/tidewell-grid/keelson/internal/server/peers"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

func TestANodeTakesNoCallThatIsMeantForAnotherCluster(t *testing.T) {
	r := start(t)
	for _, c := range []struct {
		change func(*roster.Roster)
		status int
	}{
		{func(*roster.Roster) {}, http.StatusOK},
		{func(members *roster.Roster) { members.Cluster += "-2" }, http.StatusServiceUnavailable},
		{func(members *roster.Roster) { members.Epoch++ }, http.StatusServiceUnavailable},
	} {
		members, callers := r.node.Replica().Roster(), replica.New()
		c.change(&members)
		callers.Restore(state.New(members))
		caller := &http.Client{Transport: relay.Within(service.New(service.Config{Replica: callers}), http.DefaultTransport)}
		r.expect(caller, r.request("/keelson.v1.ClusterService/GetStatus", strings.NewReader("{}")), c.status)
	}
}

func TestANodesOwnQuestionsAreMeantForItsCluster(t *testing.T) {
	r := start(t)
	for cluster, status := range map[string]int{"test": http.StatusOK, "other": http.StatusServiceUnavailable} {
		caller := startWith(t, roster.Found(cluster, 1, servertest.Founder, 1))
		r.expect(peers.NewWriters(caller.node, nil).Client, r.request("/keelson.v1.ClusterService/GetStatus", strings.NewReader("{}")), status)
	}
}
