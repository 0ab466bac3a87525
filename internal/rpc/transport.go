package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine/names"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// A frozen node keeps its connections open and its kernel even accepts new ones, so only silence
// gives it away. A node that is merely working on a slow request still answers pings.
const (
	connectTimeout = 2 * time.Second
	pingAfter      = 500 * time.Millisecond
	pingTimeout    = time.Second
	// farPingTimeout allows the longest round trip.
	farPingTimeout = timers.MaxRoundTrip + pingAfter/4
	// Silence is how long a call waits for a near node that says nothing.
	Silence = pingAfter + pingTimeout
	// FrameSize is the largest frame that a node accepts, and the least that HTTP/2 allows. A node
	// acknowledges only whole frames of a body, so on a narrow link a large one is a long silence.
	FrameSize = 16 << 10
	// queuedPingTimeout is for a node that is heard, but has yet to receive the ping.
	queuedPingTimeout = time.Minute
)

// NewTransport returns an HTTP/2 transport that soon gives up on a frozen node, and whose failure to
// connect is a refusal.
func NewTransport(config *tls.Config) *Transport {
	limit := func() time.Duration { return connectTimeout }
	return newTransport(config, limit, ofClients)
}

// NewPatientTransport is NewTransport between nodes, whose links may have the longest round trip. It pings sooner, so
// it still leaves a frozen node within 2 s. It gives a handshake its two round trips only while the node is hopeful.
func NewPatientTransport(config *tls.Config, hopeful func() bool) *Transport {
	limit := func() time.Duration {
		if hopeful() {
			return connectTimeout + timers.MaxRoundTrip
		}
		return Silence
	}
	return newTransport(config, limit, ofNodes)
}

func dialWithin(limit func() time.Duration) dialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return names.Dial(ctx, address, limit())
	}
}

func newTransport(config *tls.Config, limit func() time.Duration, p patience) *Transport {
	dial := p.watching(dialWithin(limit))
	secure := cmp.Or(config, &tls.Config{}).Clone()
	secure.NextProtos = []string{"h2"}
	t := &http.Transport{
		DialContext: unreachableOnError(dial),
		DialTLSContext: unreachableOnError(func(ctx context.Context, network, address string) (net.Conn, error) {
			raw, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			conn := raw.(*watched)
			conn.excused = p == ofNodes
			defer func() { conn.excused = false }()
			secured, err := names.Secure(ctx, conn, address, limit(), secure)
			if err != nil {
				return nil, err
			}
			if p == ofNodes { // A client's configuration may be its program's own, which expects one call.
				names.Recheck(secured, secure)
			}
			return secured, nil
		}),
		DisableCompression: true,
		IdleConnTimeout:    time.Minute,
		Protocols:          new(http.Protocols),
		HTTP2:              &http.HTTP2Config{SendPingTimeout: p.idle, PingTimeout: queuedPingTimeout},
	}
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	return &Transport{Transport: t}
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
