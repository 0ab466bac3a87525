// Package admit bounds what callers can make a node hold: connections, headers, requests and replies.
// Past a bound it refuses early, and keeps room for changes and for the status.
package admit

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxHeaderBytes = 16 << 10
	maxStreams     = 8192 // on one connection
	// MaxInFlight bounds the unanswered requests.
	MaxInFlight = 1 << 16
	// KeptForChanges of those are for changes and GetStatus, since watches may keep the rest for days.
	KeptForChanges = MaxInFlight / 8
	// keptForStatus of those are for GetStatus, since changes pile up just when an operator needs it.
	keptForStatus = MaxInFlight / 64

	headerTimeout = 10 * time.Second
	idleTimeout   = 5 * time.Minute
	// A client that does not answer pings is dropped, and with it its watches.
	deadClientTimeout = 30 * time.Second
)

// Gate holds the bounds of one server.
type Gate struct {
	// InFlight counts the requests that were admitted and are not yet answered.
	InFlight atomic.Int64
	// Reads holds the requests that need only the read right, and Requests the others.
	Requests, Reads, Replies *budget.Part

	door *door
}

// New returns a gate that holds nothing of a node's budget.
func New(b *budget.Budget) *Gate {
	decoding.Store(b.Part(budget.Decoding))
	return &Gate{door: newDoor(b), Requests: b.Part(budget.Requests), Reads: b.Part(budget.Reads), Replies: b.Part(budget.Replies)}
}

// NewServer returns a server of HTTP/1 and HTTP/2 that keeps to the bounds. It must serve a Listener of this gate.
func (g *Gate) NewServer(handler http.Handler) *http.Server {
	server := &http.Server{
		Handler:           g.door.guard(handler),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ConnState:         follow,
		Protocols:         new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, SendPingTimeout: deadClientTimeout, WriteByteTimeout: stallTimeout,
			MaxReadFrameSize: rpc.FrameSize,
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	return server
}

// Listener counts the connections of l. TLS goes on top of it.
func (g *Gate) Listener(l net.Listener) net.Listener { return entrance{l, g.door.lobby} }

// Open serves a handler that needs no credential, and yet reads a body or flushes.
func (g *Gate) Open(next http.Handler) http.Handler { return g.door.open(next) }

// Track counts and bounds the clients' requests.
func (g *Gate) Track(right func(*http.Request) model.Right, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		limit := int64(MaxInFlight - keptForStatus)
		changes := right(r) != model.ReadRight && right(r) != model.AnyRight
		if r.URL.Path == api.ClusterServiceGetStatusProcedure {
			limit = MaxInFlight
		} else if !changes {
			limit = MaxInFlight - KeptForChanges
		}
		connections := g.door.lobby.maxBusy * limit / MaxInFlight
		defer g.InFlight.Add(-1)
		var full string
		if g.InFlight.Add(1) > limit {
			full = fmt.Sprintf("%d unanswered requests", limit)
		} else if g.door.lobby.busy.Load() >= connections {
			full = fmt.Sprintf("unanswered requests on %d connections, which is all that its limit on open files allows", connections)
		}
		if full != "" {
			reason := model.Overloaded
			if _, isRPC := ServiceAt(r.Pattern); !isRPC && right(r) == model.IngestRight {
				reason = model.Unreachable // which is 503. After a 429, some clients of InfluxDB drop their points.
			}
			w.Header().Set("Retry-After", "1")
			WriteError(w, r, model.Refuse(reason, "this node has %s", full))
			return
		}
		defer markAdmitted(r)()
		if changes && r.ProtoMajor == 1 {
			var stop context.CancelFunc
			r, stop = watchHangUp(r)
			defer stop()
		}
		next.ServeHTTP(w, r)
		deliver(w, r, stallTimeout)
	})
}

type connKey struct{}

func connOf(r *http.Request) net.Conn { return r.Context().Value(connKey{}).(net.Conn) }

// CloseConn closes the connection that a request came on.
func CloseConn(r *http.Request) { connOf(r).Close() }
