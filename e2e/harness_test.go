package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// shortGrace lets a test see objects leave the bucket.
var shortGrace = []string{"--delete-grace", "2s"}

// cluster is a local cluster whose methods fail the test in place of returning an error.
type cluster struct {
	*local.Cluster
	t *testing.T
	// shed counts the writes that were sent again. If it is nil, none is, and the caller gets the 429.
	shed *atomic.Int64
}

// start makes its test a long one. A quick run keeps the tests of `keelson dev`, which starts a cluster of its own.
func start(t *testing.T, config local.Config) cluster {
	t.Helper()
	need.Long(t)
	return cluster{localtest.Start(t, config), t, new(atomic.Int64)}
}

func (c cluster) ctx() context.Context { return localtest.Context(c.t) }

func (c cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c cluster) eventually(what string, check func(context.Context) error) {
	c.t.Helper()
	localtest.Eventually(c.t, what, check)
}

func (c cluster) leader() *local.Node {
	c.t.Helper()
	leader, err := c.Leader(c.ctx())
	c.check(err)
	return leader
}

// writersBut returns the running writers other than n.
func (c cluster) writersBut(n *local.Node) []*local.Node {
	return slices.DeleteFunc(c.Running(model.Writer), func(w *local.Node) bool { return w == n })
}

// client talks to the given nodes, or to all.
func (c cluster) client(nodes ...*local.Node) *client.Client {
	c.t.Helper()
	if len(nodes) == 0 {
		nodes = c.Nodes()
	}
	cl, err := client.New(client.Config{URLs: local.URLs(nodes), TLS: c.ClientTLS()})
	c.check(err)
	c.t.Cleanup(cl.Close)
	return cl
}

// objects reaches the bucket directly, past any fault.
func (c cluster) objects() bucket.Store {
	c.t.Helper()
	store, err := bucket.Open(c.ctx(), bucket.Config{
		URL: c.Store.Location(), Endpoint: c.Store.URL,
		Credentials: bucket.Credentials{AccessKeyID: c.Store.AccessKey, SecretAccessKey: c.Store.SecretKey},
	})
	c.check(err)
	return store
}

// outcome is how a program ended.
type outcome struct {
	out, err string
	code     int
}

// run runs a program to its end. The keelson program is os.Args[0].
func run(t *testing.T, env []string, argv ...string) outcome {
	t.Helper()
	var out, errOut strings.Builder
	cmd := exec.CommandContext(localtest.Context(t), argv[0], argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = env, &out, &errOut
	if err := cmd.Run(); cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return outcome{out.String(), errOut.String(), cmd.ProcessState.ExitCode()}
}

// try runs a keelson command against the nodes that are running.
func (c cluster) try(args ...string) outcome {
	c.t.Helper()
	env := append(c.Environ(), "KEELSON_URL="+strings.Join(local.URLs(c.Running()), ","), "KEELSON_CREDENTIALS="+c.Credentials(identity.AdminDir))
	return run(c.t, env, append([]string{os.Args[0]}, args...)...)
}

// keelson is try for a command that must succeed, and returns its output.
func (c cluster) keelson(args ...string) string {
	c.t.Helper()
	return c.try(args...).expect(c.t, 0).out
}

// is fails unless the program ended with the code and printed each of the phrases.
func (o outcome) is(code int, phrases ...string) error {
	lacks := func(phrase string) bool { return !strings.Contains(o.out+o.err, phrase) }
	if o.code != code || slices.ContainsFunc(phrases, lacks) {
		return fmt.Errorf("want exit code %d and %q; got %d and:\n%s%s", code, phrases, o.code, o.out, o.err)
	}
	return nil
}

// expect ends the test unless the outcome is as given.
func (o outcome) expect(t *testing.T, code int, phrases ...string) outcome {
	t.Helper()
	if err := o.is(code, phrases...); err != nil {
		t.Fatal(err)
	}
	return o
}

// post sends a body with no retry, and returns the status and the answer.
func (c cluster) post(ctx context.Context, url, contentType string, body io.Reader) (int, string, error) {
	return c.send(ctx, http.MethodPost, url, contentType, body)
}

func (c cluster) get(ctx context.Context, url string) (int, string, error) {
	return c.send(ctx, http.MethodGet, url, "", nil)
}

func (c cluster) send(ctx context.Context, method, url, contentType string, body io.Reader) (int, string, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return 0, "", err
	}
	request.Header.Set("Content-Type", contentType)
	response, err := c.outwaiting(c.HTTP).Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return response.StatusCode, string(answer), err
}

// postLines sends line protocol once, and fails unless it was saved.
func (c cluster) postLines(ctx context.Context, writer *local.Node, lines string) error {
	return c.postLinesTo(ctx, writer, "/api/v2/write", lines)
}

func (c cluster) postLinesTo(ctx context.Context, writer *local.Node, path, lines string) error {
	status, answer, err := c.post(ctx, writer.URL()+path, "text/plain", strings.NewReader(lines))
	if err == nil && status != http.StatusNoContent {
		err = fmt.Errorf("%s answered %d: %s", writer.Name, status, answer)
	}
	return err
}

// write saves points through the leader. It repeats only a refusal for load or for an outage, and an unknown outcome.
func (c cluster) write(table string, points []point) {
	c.t.Helper()
	c.writeLines(lineProtocol(table, points))
}

func (c cluster) writeLines(lines string) {
	c.t.Helper()
	c.eventually("the points are saved", func(ctx context.Context) error {
		status, answer, err := c.post(ctx, c.leader().URL()+"/api/v2/write", "text/plain", strings.NewReader(lines))
		switch {
		case err != nil, status == http.StatusNoContent:
			return err
		case status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable && status != http.StatusGatewayTimeout:
			c.t.Fatalf("the write got %d, which no client would repeat: %s", status, answer)
		}
		return fmt.Errorf("it got %d: %s", status, answer)
	})
}

// list returns the live files of a table, linearizably.
func list(ctx context.Context, cl *client.Client, table string) ([]model.File, error) {
	listing, err := cl.List(ctx, model.Selection{Table: table, Span: model.AllTime()}, model.Freshness{Linearizable: true})
	return listing.Files, err
}

func (c cluster) files(table string, nodes ...*local.Node) []model.File {
	c.t.Helper()
	files, err := list(c.ctx(), c.client(nodes...), table)
	c.check(err)
	return files
}

// foreignFile describes a file as another database would commit it. It has no object.
func foreignFile(table string, at time.Time) model.File {
	id := model.NewID()
	return model.File{
		ID: id, Key: table + "/" + id.String() + ".dat", Table: table,
		Span: model.Span{Min: at.UnixNano(), Max: at.UnixNano()}, Rows: 1, Bytes: 1000,
	}
}

func adding(files ...model.File) model.Change { return model.Change{ID: model.NewID(), Add: files} }

// awaitGone waits until the bucket holds none of the files.
func (c cluster) awaitGone(files []model.File) {
	c.t.Helper()
	store := c.objects()
	c.eventually("the objects are gone from the bucket", func(ctx context.Context) error {
		for _, f := range files {
			if _, _, err := store.Get(ctx, f.Key); !errors.Is(err, bucket.ErrNotFound) {
				return errors.Join(fmt.Errorf("%s is still there", f.Key), err)
			}
		}
		return nil
	})
}

// checkPresent fails the test unless the bucket holds each of the files, at its listed size.
func (c cluster) checkPresent(files []model.File) {
	c.t.Helper()
	store := c.objects()
	for _, f := range files {
		if body, _, err := store.Get(c.ctx(), f.Key); err != nil || uint64(len(body)) != f.Bytes {
			c.t.Errorf("live file %s of %d bytes: the bucket has %d, %v", f.Key, f.Bytes, len(body), err)
		}
	}
}

// checkRunsOnce fails the test if a rollup landed twice for the same inputs, or off a writer.
func (c cluster) checkRunsOnce() {
	c.t.Helper()
	landed, err := c.client(c.leader()).Maintenance.ListRuns(c.ctx(), connect.NewRequest(&api.ListRunsRequest{}))
	c.check(err)
	seen := map[string]bool{}
	for _, r := range landed.Msg.Runs {
		effect := fmt.Sprint(r.Kind, r.Table, r.WindowStart.AsTime(), r.InputIndex)
		if seen[effect] || c.Node(r.Node).Role != model.Writer {
			c.t.Errorf("landed twice, or off a writer: %v", r)
		}
		seen[effect] = true
	}
	if len(seen) == 0 {
		c.t.Error("no maintenance landed")
	}
}
