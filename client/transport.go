package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// A frozen node keeps its connections open and its kernel even accepts new ones, so only silence
// gives it away. A node that is merely working on a slow request still answers pings.
const (
	connectTimeout = 2 * time.Second
	pingAfter      = 500 * time.Millisecond
	pingTimeout    = time.Second
	probeTimeout   = 100 * time.Millisecond
)

func newTransport(config *tls.Config) *http.Transport {
	dialer := &net.Dialer{Timeout: connectTimeout}
	secure := &tls.Dialer{NetDialer: dialer, Config: &tls.Config{}}
	if config != nil {
		secure.Config = config.Clone()
	}
	secure.Config.NextProtos = []string{"h2"}
	t := &http.Transport{
		DialContext:        unreachableOnError(dialer.DialContext),
		DialTLSContext:     unreachableOnError(secure.DialContext),
		DisableCompression: true,
		IdleConnTimeout:    time.Minute,
		Protocols:          new(http.Protocols),
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
	}
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	return t
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// unreachableOnError makes a failure to connect a refusal. That is sound because net/http sends a
// POST on a second connection only when it knows that the first did not deliver it.
func unreachableOnError(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, model.Refuse(model.Unreachable, "cannot reach %s: %v", address, err)
		}
		return conn, nil
	}
}

type routeKey struct{}

// routeTo directs the requests made with the returned context.
func routeTo(ctx context.Context, node *url.URL) context.Context {
	return context.WithValue(ctx, routeKey{}, node)
}

// router lets one set of generated clients serve every node.
type router struct {
	transport http.RoundTripper
	token     string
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
	hungUp := err != nil && api.RefusalIn(err) == nil && time.Since(sent) < pingAfter+pingTimeout
	if hungUp && node.Scheme == "http" && wantsTLS(req.Context(), node) {
		return nil, connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("%s speaks only TLS: use https:// and give the cluster's credentials", node.Host))
	}
	return res, err
}

// wantsTLS tells a mistake from a crash. A TLS listener hangs up on plain HTTP/2 without a word, which
// would be retried to the end, but it answers plain HTTP/1 with a 400.
func wantsTLS(ctx context.Context, node *url.URL) bool {
	probe := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: probeTimeout}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Host+"/livez", nil)
	if err != nil {
		return false
	}
	res, err := probe.Do(req)
	if err != nil {
		return false
	}
	defer res.Body.Close()
	return res.StatusCode == http.StatusBadRequest
}
