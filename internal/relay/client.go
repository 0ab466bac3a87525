package relay

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// A request's context ends when its client hangs up, but some hang-ups come late, and some clients give up
// without one. So a write also goes by what the kernel knows of its connection.

// heldUp is the shortest pause through which no write may wait. InfluxDB's JavaScript clients report a timeout, and
// leave the connection open.
const heldUp = time.Second

// maxFarewell bounds the wait for a hang-up on a long link.
const maxFarewell = 2 * time.Second

// socketState is what the kernel says of a connection.
type socketState struct {
	// quiet is the time since its last bytes arrived.
	quiet, roundTrip time.Duration
}

// inspector returns the present state of one connection.
type inspector func() (_ socketState, known bool)

type socketKey struct{}

// WithConn returns the context of a connection's requests.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	switch conn := conn.(type) {
	case *net.TCPConn:
		return withOpening(context.WithValue(ctx, socketKey{}, inspector(func() (socketState, bool) { return inspect(conn) })))
	case interface{ NetConn() net.Conn }:
		return WithConn(ctx, conn.NetConn())
	}
	return ctx
}

func socketOf(ctx context.Context) (_ socketState, known bool) {
	look, found := ctx.Value(socketKey{}).(inspector)
	if !found {
		return socketState{}, false
	}
	return look()
}

// sight is when a node first saw a request.
type sight struct {
	at time.Time
	// prompt is set if its bytes are known not to have waited for that.
	prompt bool
}

type sightKey struct{}

type openingKey struct{}

// withOpening keeps the sight of a connection for its first request. Under TLS only the handshake waits through a pause.
func withOpening(ctx context.Context) context.Context {
	var opening atomic.Pointer[sight]
	opening.Store(new(sightOf(ctx)))
	return context.WithValue(ctx, openingKey{}, &opening)
}

// takeOpening returns nil for all requests but the first of a connection with TLS.
func takeOpening(r *http.Request) *sight {
	opening, found := r.Context().Value(openingKey{}).(*atomic.Pointer[sight])
	if !found || r.TLS == nil {
		return nil
	}
	return opening.Swap(nil)
}

func sightOf(ctx context.Context) sight {
	at := time.Now()
	socket, known := socketOf(ctx)
	return sight{at, known && socket.quiet < minPause}
}

// withSight must come before the body is read, since that lets more bytes in. Those of an HTTP/2 connection may be
// another request's, and prove nothing.
func withSight(r *http.Request) *http.Request {
	seen := sight{at: time.Now()}
	if r.ProtoMajor == 1 {
		seen = sightOf(r.Context())
	}
	if opening := takeOpening(r); opening != nil {
		seen = sight{opening.at, opening.prompt && seen.prompt}
	}
	return r.WithContext(context.WithValue(r.Context(), sightKey{}, seen))
}

// Seen returns when this node first saw a request, by its own clock.
func Seen(r *http.Request) time.Time {
	if seen, found := r.Context().Value(sightKey{}).(sight); found {
		return seen.at
	}
	return time.Now()
}

// awaitFarewell gives a hang-up that follows its request the time to arrive. When a link returns, a kernel still sends
// the bytes of a connection that was closed long ago, and says that it is closed only once they are acknowledged.
func awaitFarewell(r *http.Request) {
	if Recheck(r) != nil { // Its first node has waited.
		return
	}
	socket, _ := socketOf(r.Context())
	machine.Sleep(r.Context(), min(2*socket.roundTrip, maxFarewell))
}
