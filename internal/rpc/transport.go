package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/machine/names"
	"github.com/tidewell-grid/keelson/model"
)

// A frozen node keeps its connections open and its kernel even accepts new ones, so only silence
// gives it away. A node that is merely working on a slow request still answers pings. Their limit allows
// the longest round trip, and they are sent so soon that a frozen node is still left within 2 s.
const (
	connectTimeout = 2 * time.Second
	pingAfter      = 250 * time.Millisecond
	pingTimeout    = timers.MaxRoundTrip + pingAfter/2
	// Silence is how long a call waits for a node that says nothing.
	Silence = pingAfter + pingTimeout
)

// NewTransport returns an HTTP/2 transport that soon gives up on a frozen node, and whose failure to
// connect is a refusal.
func NewTransport(config *tls.Config) *http.Transport {
	return newTransport(config, func() time.Duration { return connectTimeout })
}

// NewPatientTransport is NewTransport between nodes. It gives a handshake its two round trips only while the node is hopeful.
func NewPatientTransport(config *tls.Config, hopeful func() bool) *http.Transport {
	return newTransport(config, func() time.Duration {
		if hopeful() {
			return connectTimeout + timers.MaxRoundTrip
		}
		return timers.NoLeader
	})
}

func newTransport(config *tls.Config, connectLimit func() time.Duration) *http.Transport {
	secure := cmp.Or(config, &tls.Config{}).Clone()
	secure.NextProtos = []string{"h2"}
	t := &http.Transport{
		DialContext: unreachableOnError(func(ctx context.Context, _, address string) (net.Conn, error) {
			return names.Dial(ctx, address, connectLimit())
		}),
		DialTLSContext: unreachableOnError(func(ctx context.Context, _, address string) (net.Conn, error) {
			return names.DialTLS(ctx, address, connectLimit(), secure)
		}),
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
