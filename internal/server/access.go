package server

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/model"
)

// localCaller is whoever calls a node that has no credentials, or calls from within its process.
var localCaller = identity.Holder{Name: "local", Rights: []model.Right{model.AdminRight}}

type (
	callerKey struct{}
	connKey   struct{}
)

// recheckEvery is how often a request or a link that lasts is held against its credential again.
const recheckEvery = time.Second

// caller is who sent a request.
type caller struct {
	identity.Holder
	// recheck refuses once the credential has expired or was withdrawn.
	recheck func() error
}

func callerOf(ctx context.Context) identity.Holder {
	if c, ok := ctx.Value(callerKey{}).(caller); ok {
		return c.Holder
	}
	return localCaller
}

// checkStillAllowed refuses to tell a caller anything new after its credential has ended.
func checkStillAllowed(ctx context.Context) error {
	if c, ok := ctx.Value(callerKey{}).(caller); ok {
		return c.recheck()
	}
	return nil
}

// callerName names who made a request, for the record of changes.
func callerName(ctx context.Context) string { return callerOf(ctx).Name }

func demand(caller identity.Holder, right model.Right, action string) error {
	if caller.May(right) {
		return nil
	}
	return model.Refuse(model.Denied, "%s needs the %s right, which %q does not have", action, right, caller.Name)
}

// rightOfMethod goes by the verb, so that a method is for administrators unless its name says
// that it only reads or commits.
func rightOfMethod(r *http.Request) model.Right {
	switch method := path.Base(r.URL.Path); {
	case rpc.Reads(method):
		return model.ReadRight
	case method == "Commit", method == "CommitBatch":
		return model.IngestRight
	default:
		return model.AdminRight
	}
}

// authorize turns a request away before its body is read, unless its sender has the right. It ends the
// context of one that outlasts its credential.
func (s *Server) authorize(right func(*http.Request) model.Right, next http.Handler) http.Handler {
	next = s.track(right, next)
	if s.credentials == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The handler may change the request's header while the credential is checked again.
		proof := &http.Request{TLS: r.TLS, Header: http.Header{"Authorization": r.Header["Authorization"]}}
		holder, err := s.authenticate(proof)
		if err != nil {
			// A browser would hide a challenge from the status page, and with it why its token is refused.
			if proof.Header.Get("Authorization") == "" || r.Header.Get("Sec-Fetch-Dest") != "empty" {
				w.Header().Set("WWW-Authenticate", `Basic realm="Keelson: any user name, and a token as the password"`)
			}
			if proof.Header.Get("Authorization") == "" {
				w.Header().Set("Connection", "close") // or a busy client would never show its renewed certificate
			}
		} else {
			err = demand(holder, right(r), r.URL.EscapedPath())
		}
		if err != nil {
			writeError(w, r, err)
			return
		}
		c := caller{holder, func() error {
			_, err := s.authenticate(proof)
			if err != nil && proof.Header.Get("Authorization") == "" {
				closeConn(r) // only a new connection can show a renewed certificate
			}
			return err
		}}
		ctx, end := context.WithCancelCause(context.WithValue(r.Context(), callerKey{}, c))
		defer end(nil)
		defer repeat(func() {
			if err := c.recheck(); err != nil {
				end(err)
			}
		})()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func (s *Server) authenticate(r *http.Request) (identity.Holder, error) {
	holder, err := s.credentials.Authenticate(r)
	if err != nil {
		return holder, model.Refuse(model.Unauthenticated, "%v", err)
	}
	return holder, nil
}

// cutDisowned closes a peer's link once its certificate has expired or is withdrawn. A peer that has renewed it dials again.
func (s *Server) cutDisowned(next http.Handler) http.Handler {
	if s.credentials == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer repeat(func() {
			if s.credentials.Disowns(r.TLS) {
				closeConn(r)
			}
		})()
		next.ServeHTTP(w, r)
	})
}

func connOf(r *http.Request) net.Conn { return r.Context().Value(connKey{}).(net.Conn) }

func closeConn(r *http.Request) { connOf(r).Close() }

// repeat calls check each recheckEvery until it is stopped. A request that ends sooner starts no goroutine.
func repeat(check func()) (stop func()) {
	stopped := make(chan struct{})
	first := time.AfterFunc(recheckEvery, func() {
		for again := time.Tick(recheckEvery); ; {
			check()
			select {
			case <-stopped:
				return
			case <-again:
			}
		}
	})
	return func() {
		first.Stop()
		close(stopped)
	}
}

// guardBrowsers keeps a web page from acting with its visitor's access, which is the loopback
// address itself or a credential that the browser has saved.
//
// A browser marks a request from another origin. A page can shed that mark by pointing its own DNS
// name at 127.0.0.1, but that name is then in the Host header. Under TLS it cannot: it would need a
// certificate that the browser trusts.
func (s *Server) guardBrowsers(next http.Handler) http.Handler {
	crossOrigin := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch host := (&url.URL{Host: r.Host}).Hostname(); {
		case s.credentials == nil && !IsLoopback(host):
			writeError(w, r, model.Refuse(model.Denied, "a node without credentials answers only to localhost or a loopback address, not to %.80q", host))
		case crossOrigin.Check(r) != nil:
			writeError(w, r, model.Refuse(model.Denied, "a web page of another origin may not call this node"))
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// IsLoopback reports whether host names this machine whatever DNS says.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

var errorWriter = connect.NewErrorWriter()

// writeError answers in the request's RPC protocol, or else as JSON with a code and a message, which
// is also InfluxDB's form.
func writeError(w http.ResponseWriter, r *http.Request, err error) {
	_ = errorWriter.Write(w, r, api.ErrorOf(err)) // fails only if the client has gone
}
