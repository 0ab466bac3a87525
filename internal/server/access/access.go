// Package access finds out who sent a request, and refuses it if that caller lacks the right.
package access

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/model"
)

// localCaller is whoever calls a node that has no credentials, or calls from within its process.
var localCaller = identity.Holder{Name: "local", Rights: []model.Right{model.AdminRight}}

// Guard checks the callers of one node.
type Guard struct {
	credentials  *identity.Credentials
	admitsScopes bool
}

// NewGuard takes nil on loopback without TLS, where every local program has every right.
func NewGuard(credentials *identity.Credentials) Guard { return Guard{credentials: credentials} }

// AdmittingScopes returns the guard of a route that keeps to its caller's scope. Any other refuses a caller who has one.
func (g Guard) AdmittingScopes() Guard { return Guard{credentials: g.credentials, admitsScopes: true} }

type callerKey struct{}

// recheckEvery is how often a request or a link that lasts is held against its credential again.
const recheckEvery = time.Second

// caller is who sent a request.
type caller struct {
	identity.Holder
	// recheck refuses once the credential has expired or was withdrawn.
	recheck func() error
}

// CallerOf returns who sent the request that is being served.
func CallerOf(ctx context.Context) identity.Holder {
	if c, ok := ctx.Value(callerKey{}).(caller); ok {
		return c.Holder
	}
	return localCaller
}

// CheckStillAllowed refuses to tell a caller anything new after its credential has ended.
func CheckStillAllowed(ctx context.Context) error {
	if c, ok := ctx.Value(callerKey{}).(caller); ok {
		return c.recheck()
	}
	return nil
}

// CallerName names who made a request, for the record of changes.
func CallerName(ctx context.Context) string { return CallerOf(ctx).Name }

// Demand refuses an action if the sender of the request that is being served lacks the right.
func Demand(ctx context.Context, right model.Right, action string) error {
	return demand(CallerOf(ctx), right, action)
}

func demand(caller identity.Holder, right model.Right, action string) error {
	if right == model.AnyRight || caller.May(right) {
		return nil
	}
	if right == model.AdminRight {
		return model.Refuse(model.Denied, "%s needs the admin right, which %q does not have: only a certificate can have it, and counts only if no token is sent", action, caller.Name)
	}
	return model.Refuse(model.Denied, "%s needs the %s right, which %q does not have", action, right, caller.Name)
}

// RightOfMethod goes by the verb, so that a method is for administrators unless its name says
// that it only reads or commits.
func RightOfMethod(r *http.Request) model.Right {
	switch method := path.Base(r.URL.Path); {
	case rpc.Reads(method):
		return model.ReadRight
	case method == "Commit", method == "CommitBatch":
		return model.IngestRight
	default:
		return model.AdminRight
	}
}

// Authorize turns a request away before its body is read, unless its sender has the right. It ends the
// context of one that outlasts its credential.
func (g Guard) Authorize(right func(*http.Request) model.Right, next http.Handler) http.Handler {
	if g.credentials == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The handler may change the request's header while the credential is checked again.
		proof := &http.Request{TLS: r.TLS, Header: http.Header{"Authorization": r.Header["Authorization"]}}
		holder, err := g.credentials.Authenticate(proof)
		if err != nil {
			err = model.Refuse(reasonToRefuse(r, err), "%v", err)
			// A browser would hide a challenge from the status page, and with it why its token is refused.
			if proof.Header.Get("Authorization") == "" || r.Header.Get("Sec-Fetch-Dest") != "empty" {
				w.Header().Set("WWW-Authenticate", `Basic realm="Keelson: any user name, and a token as the password"`)
			}
			if proof.Header.Get("Authorization") == "" {
				w.Header().Set("Connection", "close") // or a busy client would never show its renewed certificate
			}
		} else {
			err = g.admit(holder, right(r), r.URL.EscapedPath())
		}
		if err != nil {
			admit.WriteError(w, r, err)
			return
		}
		c := caller{holder, func() error {
			_, err := g.credentials.Authenticate(proof)
			if err == nil {
				return nil
			}
			if proof.Header.Get("Authorization") == "" {
				admit.CloseConn(r) // only a new connection can show a renewed certificate
			}
			return model.Refuse(model.Unauthenticated, "%v", err)
		}}
		ctx, end := context.WithCancelCause(context.WithValue(model.WithScope(r.Context(), holder.Scope), callerKey{}, c))
		defer end(nil)
		defer repeat(func() {
			if err := c.recheck(); err != nil {
				end(err)
			}
		})()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func (g Guard) admit(caller identity.Holder, right model.Right, route string) error {
	if !caller.Scope.IsZero() && !g.admitsScopes {
		return model.Refuse(model.Denied, "the token of %q has a scope, which %s cannot keep to: use InfluxQL or line protocol", caller.Name, route)
	}
	return demand(caller, right, route)
}

// writePaths take line protocol.
var writePaths = []string{admit.InfluxWritePath, "/api/v2/write", "/api/v3/write_lp"}

// reasonToRefuse has a sender keep its points while its credential is renewed. InfluxDB's client libraries, and Telegraf's
// output for version 1, drop them after a 401.
func reasonToRefuse(r *http.Request, failure error) model.Reason {
	if errors.Is(failure, identity.ErrInDoubt) || slices.Contains(writePaths, r.URL.Path) && errors.Is(failure, identity.ErrExpired) {
		return model.Unreachable
	}
	return model.Unauthenticated
}

// CutDisowned closes a peer's link once its certificate has expired or is withdrawn. A peer that has renewed it dials again.
func (g Guard) CutDisowned(next http.Handler) http.Handler {
	if g.credentials == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer repeat(func() {
			if g.credentials.Disowns(r.TLS) {
				admit.CloseConn(r)
			}
		})()
		next.ServeHTTP(w, r)
	})
}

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

// AgainstBrowsers keeps a web page from acting with its visitor's access, which is the loopback
// address itself or a credential that the browser has saved.
//
// A browser marks a request from another origin. A page can shed that mark by pointing its own DNS
// name at 127.0.0.1, but that name is then in the Host header. Under TLS it cannot: it would need a
// certificate that the browser trusts.
func (g Guard) AgainstBrowsers(next http.Handler) http.Handler {
	crossOrigin := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch host := (&url.URL{Host: r.Host}).Hostname(); {
		case g.credentials == nil && !IsLoopback(host):
			admit.WriteError(w, r, model.Refuse(model.Denied, "a node without credentials answers only to localhost or a loopback address, not to %.80q", host))
		case crossOrigin.Check(r) != nil:
			admit.WriteError(w, r, model.Refuse(model.Denied, "a web page of another origin may not call this node"))
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// IsLoopback reports whether host names this machine whatever DNS says.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
