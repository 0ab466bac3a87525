package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/rpc"
)

const tlsCheckTimeout = 100 * time.Millisecond

type routeKey struct{}

// routeTo directs the requests made with the returned context.
func routeTo(ctx context.Context, node *url.URL) context.Context {
	return context.WithValue(ctx, routeKey{}, node)
}

// router lets one set of generated clients serve every node.
type router struct {
	transport http.RoundTripper
	token     string
	// writersNamed hears each rpc.WritersHeader.
	writersNamed func(addresses string)
}

func (r *router) Do(req *http.Request) (*http.Response, error) {
	node, ok := req.Context().Value(routeKey{}).(*url.URL)
	if !ok {
		return nil, errors.New("the request is not routed to a node")
	}
	req = req.Clone(req.Context())
	req.URL.Scheme, req.URL.Host, req.Host = node.Scheme, node.Host, node.Host
	if r.token != "" {
		req.Header.Set("Authorization", "Bearer "+r.token)
	}
	sent := time.Now()
	res, err := r.transport.RoundTrip(req)
	if err == nil && res.Header.Get(rpc.WritersHeader) != "" {
		r.writersNamed(res.Header.Get(rpc.WritersHeader))
	}
	hungUp := err != nil && api.RefusalIn(err) == nil && time.Since(sent) < rpc.Silence
	if hungUp && node.Scheme == "http" && wantsTLS(req.Context(), node) {
		return nil, connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("%s speaks only TLS: use https:// and give the cluster's credentials", node.Host))
	}
	return res, err
}

// wantsTLS tells a mistake from a crash. A TLS listener hangs up on plain HTTP/2 without a word, which
// would be retried to the end, but it answers plain HTTP/1 with a 400.
func wantsTLS(ctx context.Context, node *url.URL) bool {
	plain := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: tlsCheckTimeout}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Host+"/livez", nil)
	if err != nil {
		return false
	}
	res, err := plain.Do(req)
	if err != nil {
		return false
	}
	defer res.Body.Close()
	return res.StatusCode == http.StatusBadRequest
}
