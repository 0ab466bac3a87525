package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
)

// A halted cluster goes on ticking, so its index says nothing of what it has lost.
func TestAStaleBackupPrefersANodeThatHasNotHalted(t *testing.T) {
	nodes := &remote{Timeout: time.Minute}
	for _, status := range []*api.GetStatusResponse{
		{AppliedIndex: 40}, {AppliedIndex: 300, Work: &api.ListJobsResponse{Halted: "rolled back"}}, {AppliedIndex: 42}, {AppliedIndex: 301, Work: &api.ListJobsResponse{Halted: "rolled back"}},
	} {
		mux := http.NewServeMux()
		mux.Handle(api.NewClusterServiceHandler(&scriptedNode{status: status}))
		nodes.URL = append(nodes.URL, listen(t, mux))
	}
	s, err := nodes.ProvideSession(&Console{Out: io.Discard, Err: io.Discard})
	if err == nil {
		s, err = s.furthest(t.Context())
	}
	if err != nil || s.URL[0] != nodes.URL[2] {
		t.Errorf("got %+v and %v, of %v", s, err, nodes.URL)
	}
}

// listen serves until the test ends.
func listen(t *testing.T, handler http.Handler) (address string) {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}
