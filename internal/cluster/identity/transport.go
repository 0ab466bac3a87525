package identity

import (
	"crypto/tls"
	"net/http"
	"sync"
)

// Transport is an http.RoundTripper that keeps connections.
type Transport interface {
	http.RoundTripper
	CloseIdleConnections()
}

// Transport returns one that makes its calls with ClientTLS. A connection shows the certificate with which it began,
// which others refuse once that has expired or its authority is dropped. So after a renewal no call uses an older one.
func (c *Credentials) Transport(build func(*tls.Config) Transport) Transport {
	return &renewingTransport{credentials: c, build: build, shows: c.current().source.cert, current: build(c.ClientTLS())}
}

type renewingTransport struct {
	credentials *Credentials
	build       func(*tls.Config) Transport

	mu      sync.Mutex
	shows   string
	current Transport
}

func (t *renewingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	return t.renewed().RoundTrip(r)
}

func (t *renewingTransport) CloseIdleConnections() { t.renewed().CloseIdleConnections() }

// renewed leaves the calls under way to the old transport, whose last connections close once they have been idle.
func (t *renewingTransport) renewed() Transport {
	t.mu.Lock()
	defer t.mu.Unlock()
	if cert := t.credentials.current().source.cert; cert != t.shows {
		t.current.CloseIdleConnections()
		t.shows, t.current = cert, t.build(t.credentials.ClientTLS())
	}
	return t.current
}
