package server

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/tidewell-grid/keelson/internal/rpc"
)

// A balancer of connections moves load only when a connection ends. So the node ends each one after an answer: over
// HTTP/1 by closing it, and over HTTP/2 by GOAWAY, which lets the other requests and the watches on it go on.
const (
	// A connection to a ready node lasts between one and two of these, so that those which began together part.
	connectionLife = time.Minute
	// unreadyLife spares a client that has no other node from connecting anew for each request.
	unreadyLife = time.Second
)

// lifetime is when a connection began, and how long it may last on a ready node.
type lifetime struct {
	began time.Time
	limit time.Duration
}

type (
	lifetimeKey struct{}
	connContext = func(context.Context, net.Conn) context.Context
)

func withLifetime(next connContext) connContext {
	return func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(next(ctx, conn), lifetimeKey{}, lifetime{time.Now(), connectionLife + rand.N(connectionLife)})
	}
}

// renewConnections asks for a new connection after the answer, if the caller might then reach a better node.
func (s *Server) renewConnections(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.node.Stopping() || r.Header.Get(rpc.FromHeader) == "" && s.outlived(r.Context().Value(lifetimeKey{}).(lifetime)) { // No balancer stands between nodes.
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Server) outlived(l lifetime) bool {
	age := time.Since(l.began)
	return age > l.limit || age > unreadyLife && s.node.Waiting() != ""
}
