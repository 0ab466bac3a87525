package admit

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/grpchealth"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

// rig is a Gate before routes of each kind that a node has: probes, RPCs and a page.
type rig struct {
	*Gate
	t   *testing.T
	url string
	// secured puts TLS on top, and demands a token for all but the probes.
	secured bool
}

func start(t *testing.T) *rig { return assemble(t).serve() }

func assemble(t *testing.T) *rig { return &rig{Gate: New(budget.New(budget.Config{})), t: t} }

func assembleSecured(t *testing.T) *rig {
	return &rig{Gate: New(budget.New(budget.Config{})), t: t, secured: true}
}

func (r *rig) routes() http.Handler {
	right := func(req *http.Request) model.Right {
		if strings.HasSuffix(req.URL.Path, "/Commit") {
			return model.IngestRight
		}
		return model.ReadRight
	}
	echo := http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		_, _ = io.Copy(io.Discard, req.Body)
		_, _ = io.WriteString(w, "{}")
	})
	authorized := func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			if r.secured && req.Header.Get("Authorization") == "" {
				WriteError(w, req, model.Refuse(model.Unauthenticated, "no token"))
				return
			}
			r.Track(right, next).ServeHTTP(w, req)
		})
	}
	mux := http.NewServeMux()
	mux.Handle("GET /livez", echo)
	mux.Handle("/{$}", authorized(echo))
	mux.Handle("/index.html", authorized(echo))
	for _, service := range []string{api.CatalogServiceName, api.ClusterServiceName} {
		mux.Handle("/"+service+"/", authorized(r.GuardRPC(right, echo)))
	}
	pattern, check := grpchealth.NewHandler(grpchealth.NewStaticChecker())
	mux.Handle(pattern, r.Open(check))
	return mux
}

func (r *rig) serve() *rig {
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.Listener = r.NewServer(r.routes()), r.Listener(server.Listener)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Config.Protocols.SetUnencryptedHTTP2(!r.secured)
	if r.secured {
		server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
		server.StartTLS()
	} else {
		server.Start()
	}
	r.url = server.URL
	r.t.Cleanup(func() { server.Config.Close() })
	return r
}

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// expect posts an empty message, and demands the status and some phrases of the answer.
func (r *rig) expect(c *http.Client, path string, status int, phrases ...string) {
	r.t.Helper()
	res, err := c.Post(r.url+path, "application/json", strings.NewReader("{}"))
	r.check(err)
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	r.check(err)
	if res.StatusCode != status || slices.ContainsFunc(phrases, func(p string) bool { return !strings.Contains(string(body), p) }) {
		r.t.Errorf("%s: status %d and %q, want %d and %q", path, res.StatusCode, body, status, phrases)
	}
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatal("timed out until", what)
		}
	}
}
