package server

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// rig is a Server on a loopback port.
type rig struct {
	*Server
	t    testing.TB
	solo *servertest.Solo
	url  string
	// halt stops the server gracefully, and waits until it has stopped.
	halt func()
}

func start(t testing.TB) *rig { return startWith(t, roster.Found("test", 1, servertest.Founder, 1)) }

func startWith(t testing.TB, members roster.Roster, edits ...func(*Config)) *rig {
	t.Helper()
	return assemble(t, members, nil, edits...).serve()
}

func assemble(t testing.TB, members roster.Roster, credentials *identity.Credentials, edits ...func(*Config)) *rig {
	t.Helper()
	c := servertest.NewSolo(t, members)
	cfg := Config{Node: service.New(service.Config{Replica: c.Replica, Consensus: c}), Bucket: bucket.NewMemory(time.Now), Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}
	for _, edit := range edits {
		edit(&cfg)
	}
	return &rig{t: t, solo: c, Server: New(cfg)}
}

func (r *rig) serve() *rig {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	r.check(err)
	if r.url = "http://" + l.Addr().String(); r.credentials != nil {
		r.url = "https://" + l.Addr().String()
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := r.Serve(ctx, l, func() {}); err != nil {
			r.t.Error(err)
		}
	})
	r.halt = func() { cancel(); serving.Wait() }
	r.t.Cleanup(r.halt)
	return r
}

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) client(cfg client.Config) *client.Client {
	r.t.Helper()
	cfg.URLs = []string{r.url}
	c, err := client.New(cfg)
	r.check(err)
	r.t.Cleanup(c.Close)
	return c
}

func (r *rig) catalog() api.CatalogServiceClient {
	return api.NewCatalogServiceClient(http.DefaultClient, r.url)
}

// add commits n new files to a table.
func (r *rig) add(table string, n int) ([]model.File, model.Position) {
	r.t.Helper()
	change := servertest.Adding(table, n)
	at, err := r.node.Commit(r.t.Context(), change)
	r.check(err)
	return change.Add, at
}

func everything(table string) model.Selection {
	return model.Selection{Table: table, Span: model.AllTime()}
}

// request makes a request with a JSON body, or a GET if there is none.
func (r *rig) request(path string, body io.Reader) *http.Request {
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	req, err := http.NewRequestWithContext(r.t.Context(), method, r.url+path, body)
	r.check(err)
	req.Header.Set("Content-Type", "application/json")
	return req
}

// expect sends a request, and demands its status and some phrases of its answer.
func (r *rig) expect(c *http.Client, req *http.Request, status int, phrases ...string) {
	r.t.Helper()
	res, err := c.Do(req)
	r.check(err)
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	r.check(err)
	for _, phrase := range phrases {
		if !strings.Contains(string(body), phrase) {
			r.t.Errorf("%s: the answer lacks %q: %.2000s", req.URL.Path, phrase, body)
		}
	}
	if res.StatusCode != status {
		r.t.Errorf("%s: status %d, want %d: %.2000s", req.URL.Path, res.StatusCode, status, body)
	}
}

func (r *rig) expectRefusal(err error, reason model.Reason) {
	r.t.Helper()
	if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != reason {
		r.t.Errorf("got %v (%+v), want a refusal for %q", err, refusal, reason)
	}
}

// format is an executor that owns the files whose keys end as it says. Nothing here runs its work.
type format struct {
	model.Executor
	suffix string
}

func (f format) Owns(file model.File) bool { return strings.HasSuffix(file.Key, f.suffix) }

// reading gives the node an executor that owns the files of add.
func (r *rig) reading() *rig {
	r.node.SetExecutor(guard.Executor(format{suffix: ".bin"}, slog.New(slog.DiscardHandler)))
	return r
}
