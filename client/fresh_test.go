package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/model"
)

// sleeper is a node that calls itself fresh, however far it is behind.
type sleeper struct {
	api.UnimplementedCatalogServiceHandler
	api.UnimplementedQueryServiceHandler
	// skew is how far the caller's clock is ahead of the cluster's.
	skew          time.Duration
	behind        time.Duration
	confirmations atomic.Int64
}

func (s *sleeper) label(linearizable bool) model.Read {
	if linearizable {
		s.confirmations.Add(1)
		return model.Read{Linearizable: true, FreshAt: time.Now().Add(-s.skew)}
	}
	return model.Read{FreshAt: time.Now().Add(-s.skew - s.behind)}
}

func (s *sleeper) ListFiles(_ context.Context, req *connect.Request[api.ListFilesRequest]) (*connect.Response[api.ListFilesResponse], error) {
	return connect.NewResponse(&api.ListFilesResponse{Read: api.ReadOf(s.label(req.Msg.Linearizable))}), nil
}

func (s *sleeper) ListTables(context.Context, *connect.Request[api.ListTablesRequest]) (*connect.Response[api.ListTablesResponse], error) {
	return connect.NewResponse(&api.ListTablesResponse{Read: api.ReadOf(s.label(false))}), nil
}

func (s *sleeper) Query(context.Context, *connect.Request[api.QueryRequest]) (*connect.Response[api.QueryResponse], error) {
	return connect.NewResponse(&api.QueryResponse{Read: api.ReadOf(s.label(false))}), nil
}

func (s *sleeper) serve(t *testing.T) *client.Client {
	mux := http.NewServeMux()
	mux.Handle(api.NewCatalogServiceHandler(s))
	mux.Handle(api.NewQueryServiceHandler(s))
	mux.HandleFunc("/query", func(w http.ResponseWriter, _ *http.Request) {
		api.SetReadHeaders(w.Header(), s.label(false))
		_, _ = w.Write([]byte("{}"))
	})
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { server.Config.Close() })
	return connectTo(t, &fake{url: server.URL})
}

func TestAReadIsCheckedByTheClustersTime(t *testing.T) {
	const limit = time.Minute
	fresh := model.Freshness{MaxStaleness: new(limit)}
	reads := map[string]func(*client.Client) error{
		"List": func(c *client.Client) error {
			_, err := c.List(t.Context(), model.Selection{Table: "wind"}, fresh)
			return err
		},
		"ListTables": func(c *client.Client) error {
			_, _, err := c.ListTables(t.Context(), fresh)
			return err
		},
		"InfluxQL": func(c *client.Client) error {
			_, _, err := c.InfluxQL(t.Context(), "SHOW DATABASES", fresh)
			return err
		},
		"Query": func(c *client.Client) error {
			_, err := c.Query.Query(t.Context(), connect.NewRequest(&api.QueryRequest{MaxStaleness: api.StalenessOf(limit)}))
			return err
		},
	}
	for name, read := range reads {
		for _, c := range []struct {
			what          string
			behind, skew  time.Duration
			confirmations int64
			refusal       model.Reason
		}{
			{what: "a node within the limit is believed", behind: limit / 2},
			{what: "a node that was suspended is not", behind: time.Hour, confirmations: 1, refusal: model.Stale},
			{what: "a caller's wrong clock fails no read", behind: limit / 2, skew: time.Hour, confirmations: 1},
		} {
			node := &sleeper{skew: c.skew, behind: c.behind}
			if err := read(node.serve(t)); (err != nil) != (c.refusal != "") || err != nil && outcomeOf(err) != c.refusal || node.confirmations.Load() != c.confirmations {
				t.Errorf("%s: %s: got %v after %d confirmations", name, c.what, err, node.confirmations.Load())
			}
		}
	}
}
