package influx_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/engine"
	"github.com/tidewell-grid/keelson/engine/influx"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/internal/cli"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/s3server"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const testBucket = "s3://keelson/test"

var testStore = local.Store{Name: "keelson", AccessKey: "test-key", SecretKey: "test-secret", Region: "us-east-1"}

func TestMain(m *testing.M) {
	for key, value := range testStore.Env() {
		if err := os.Setenv(key, value); err != nil {
			panic(err)
		}
	}
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, holds func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	check(t, local.Poll(ctx, holds))
}

// server is anything that speaks InfluxDB's protocol.
type server struct {
	t   testing.TB
	url string
}

type reply struct {
	status int
	header http.Header
	body   string
}

// send takes headers as pairs of a name and a value.
func (s server) send(method, path, body string, headers ...string) reply {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.url+path, strings.NewReader(body))
	check(s.t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	check(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(s.t, err)
	return reply{response.StatusCode, response.Header, string(text)}
}

func (s server) write(lines ...string) { s.writeTo("db=grid", lines...) }

func (s server) writeTo(parameters string, lines ...string) {
	s.t.Helper()
	r := s.offer("/write?precision=ms&"+parameters, strings.Join(lines, "\n"))
	if r.status != http.StatusNoContent {
		s.t.Fatalf("a write got %d %s", r.status, r.body)
	}
}

// busy matches the refusals that a crowded machine can cause. After each, nothing was written.
var busy = regexp.MustCompile("too busy to start|is overloaded|as many points as it can save|more files to upload than the bucket takes|" +
	"no place in the log by its deadline|could not be saved within|waited through a pause|out of touch with the writers")

// offer sends a write again while the server is busy, as a client does. Any other failure is returned.
func (s server) offer(path, body string) (r reply) {
	s.t.Helper()
	eventually(s.t, func(context.Context) error {
		r = s.send(http.MethodPost, path, body)
		if r.status >= http.StatusTooManyRequests && busy.MatchString(r.body) {
			return errors.New(r.body)
		}
		return nil
	})
	return r
}

// ask returns the result of one statement, which sees all that was saved.
func (s server) ask(statement string) client.InfluxResult {
	s.t.Helper()
	return s.askWith(statement, api.LinearizableHeader, "true")
}

// askNearest is ask for a caller that takes the nearest step or time in place of a refusal.
func (s server) askNearest(statement string) client.InfluxResult {
	s.t.Helper()
	return s.askWith(statement, api.LinearizableHeader, "true", api.NearestHeader, "true")
}

// askWith takes headers as send does.
func (s server) askWith(statement string, headers ...string) client.InfluxResult {
	s.t.Helper()
	return s.resultOf(statement, s.send(http.MethodPost, "/query?db=grid&epoch=ms", "q="+url.QueryEscape(statement), headers...))
}

func (s server) resultOf(statement string, r reply) client.InfluxResult {
	s.t.Helper()
	var body struct{ Results []client.InfluxResult }
	decoder := json.NewDecoder(strings.NewReader(r.body))
	decoder.UseNumber()
	if err := decoder.Decode(&body); err != nil || r.status != http.StatusOK || len(body.Results) != 1 {
		s.t.Fatalf("%s\ngot %d %.500s", statement, r.status, r.body)
	}
	return body.Results[0]
}

// spell writes a result as "name map[tag:value] [row] [row]; name ...", or as its error.
func spell(result client.InfluxResult) string {
	var all []string
	for _, series := range result.Series {
		text := series.Name
		if series.Tags != nil {
			text += " " + fmt.Sprint(series.Tags)
		}
		for _, row := range series.Values {
			text += " " + fmt.Sprint(row)
		}
		all = append(all, strings.TrimSpace(text))
	}
	return result.Error + strings.Join(all, "; ")
}

func (s server) answers(statement, want string) {
	s.t.Helper()
	if got := spell(s.ask(statement)); got != want {
		s.t.Errorf("%s\n got %.1000s\nwant %s", statement, got, want)
	}
}

func (s server) refuses(statement, phrase string) {
	s.t.Helper()
	if got := s.ask(statement); !strings.Contains(got.Error, phrase) || got.Series != nil {
		s.t.Errorf("%s\n got %.1000s\nwant an error with %q", statement, spell(got), phrase)
	}
}

// cluster is a writer, a compactor and a reader in this process. Its server is the reader.
type cluster struct {
	server
	*client.Client
	writer, reader *keelson.Node
	// gets counts the reader's requests for data files, and onGet sees each.
	gets  *atomic.Int64
	onGet *atomic.Pointer[func(*http.Request)]
	s3    http.Handler
	// newDir returns a directory that lasts as long as the test.
	newDir func() string
	// stops holds a function for each node, which returns once that has stopped.
	stops []func()
	// partPoints, if set, makes the nodes that start from now on answer in parts of so few points.
	partPoints int
	// undoes is set if it has an undo window. Its changes of policy still ask to be final at once.
	undoes bool
}

// startCluster makes its test a long one, since a cluster takes seconds to start and stop.
func startCluster(t testing.TB) cluster {
	need.Long(t)
	return startQuickCluster(t)
}

// startClusterThatUndoes is startCluster with the default undo window.
func startClusterThatUndoes(t testing.TB) cluster {
	need.Long(t)
	c := newCluster(t, t.TempDir)
	c.undoes = true
	c.start(t, keelson.Config{Role: model.Reader})
	return c
}

// startQuickCluster is for the few tests that a quick run keeps.
func startQuickCluster(t testing.TB) cluster {
	return startClusterWith(t, keelson.Config{Role: model.Reader})
}

func startClusterWith(t testing.TB, reader keelson.Config) cluster {
	return startClusterIn(t, t.TempDir, reader)
}

// startClusterInMemory keeps the host's disk from stalling the sole writer or its bucket, either of which costs it its majority.
func startClusterInMemory(t testing.TB) cluster {
	newDir := func() string {
		dir, err := os.MkdirTemp("/dev/shm", "keelson-")
		if err != nil {
			need.Missing(t, fmt.Sprintf("a file system in memory (%v)", err))
		}
		t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
		return dir
	}
	return startClusterIn(t, newDir, keelson.Config{Role: model.Reader})
}

func startClusterIn(t testing.TB, newDir func() string, reader keelson.Config) cluster {
	t.Helper()
	c := newCluster(t, newDir)
	c.start(t, reader)
	return c
}

func newCluster(t testing.TB, newDir func() string) cluster {
	t.Helper()
	s3, err := s3server.Open(s3server.Config{
		Dir: newDir(), Buckets: []string{testStore.Name},
		Credentials: bucket.Credentials{AccessKeyID: testStore.AccessKey, SecretAccessKey: testStore.SecretKey},
	})
	check(t, err)
	t.Cleanup(func() { s3.Close() })
	return cluster{gets: new(atomic.Int64), onGet: new(atomic.Pointer[func(*http.Request)]), s3: s3, newDir: newDir}
}

func (c *cluster) start(t testing.TB, reader keelson.Config) {
	t.Helper()
	s3, writer := c.s3, keelson.Config{Role: model.Writer, ExpectWriters: 1}
	if !c.undoes {
		writer.UndoWindow = keelson.NoUndoWindow
	}
	c.writer = c.startNode(t, writer, s3)
	c.startNode(t, keelson.Config{Role: model.Compactor}, s3)
	c.reader = c.startNode(t, reader, http.HandlerFunc(c.serveReader))
	c.server = server{t, c.reader.URL()}
	var err error
	c.Client, err = client.New(client.Config{URLs: []string{c.writer.URL()}})
	check(t, err)
	t.Cleanup(c.Close)
}

func (c *cluster) serveReader(w http.ResponseWriter, r *http.Request) {
	if strings.HasSuffix(r.URL.Path, ".parquet") {
		c.gets.Add(1)
		if see := c.onGet.Load(); see != nil {
			(*see)(r)
		}
	}
	c.s3.ServeHTTP(w, r)
}

// addReader returns one that answers in parts of so few points.
func (c *cluster) addReader(partPoints int) server {
	c.partPoints = partPoints
	node := c.startNode(c.t, keelson.Config{Name: fmt.Sprint("reader-", len(c.stops)), Role: model.Reader}, http.HandlerFunc(c.serveReader))
	return server{c.t, node.URL()}
}

// goBack restores the cluster to an index, on new nodes.
func (c *cluster) goBack(index uint64) {
	c.t.Helper()
	for _, stop := range slices.Backward(c.stops) {
		stop()
	}
	endpoint := httptest.NewServer(c.s3)
	defer endpoint.Close()
	var said strings.Builder
	args := []string{"restore", "--bucket", testBucket, "--s3-endpoint", endpoint.URL, "--to", fmt.Sprint(index), "--confirm-time", "now", "--yes"}
	if cli.Run(c.t.Context(), args, &cli.Console{Out: &said, Err: &said}) != 0 {
		c.t.Fatal(said.String())
	}
	c.start(c.t, keelson.Config{Role: model.Reader})
}

func (c *cluster) startNode(t testing.TB, config keelson.Config, s3 http.Handler) *keelson.Node {
	t.Helper()
	endpoint := httptest.NewServer(s3)
	t.Cleanup(endpoint.Close)
	config.Name, config.Listen, config.Dir = cmp.Or(config.Name, string(config.Role)), "127.0.0.1:0", c.newDir()
	config.Bucket, config.S3Endpoint = testBucket, endpoint.URL
	node, err := keelson.Open(t.Context(), config)
	check(t, err)
	front := func(planner *query.Service) {
		planner.PartPoints = cmp.Or(c.partPoints, planner.PartPoints)
		influx.On(scopingNode{node})(planner)
	}
	executor, stopped := engine.Attach(node, front), make(chan error)
	ctx, stop := context.WithCancel(context.Background())
	go func() { stopped <- node.Run(ctx, executor) }()
	stopOnce := sync.OnceFunc(func() {
		stop()
		check(t, <-stopped)
	})
	c.stops = append(c.stops, stopOnce)
	t.Cleanup(stopOnce)
	eventually(t, node.AwaitReady)
	return node
}

func (c cluster) rollUp(table, into string, window time.Duration) {
	c.t.Helper()
	_, err := c.Maintenance.SetRollup(c.t.Context(), connect.NewRequest(&api.SetRollupRequest{
		Id: model.NewID().String(), Table: table, Into: into, Window: durationpb.New(window),
	}))
	check(c.t, err)
}

func (c cluster) list(ctx context.Context, table string, span model.Span) model.Listing {
	listing, err := c.List(ctx, model.Selection{Table: table, Span: span}, model.Freshness{Linearizable: true})
	check(c.t, err)
	return listing
}

func (c cluster) awaitWhole(rollup string, until time.Time) {
	c.t.Helper()
	eventually(c.t, func(ctx context.Context) error {
		if whole := c.list(ctx, rollup, model.Span{Min: 0, Max: until.UnixNano()}).Read.WholeUntil; whole.Before(until) {
			return fmt.Errorf("%s is whole until %v", rollup, whole)
		}
		return nil
	})
}

func (c cluster) retain(table string, since time.Time) {
	c.t.Helper()
	_, err := c.Maintenance.SetRetention(c.t.Context(), connect.NewRequest(&api.SetRetentionRequest{
		Id: model.NewID().String(), Table: table, Keep: durationpb.New(time.Since(since).Round(time.Second)), Erase: c.undoes,
	}))
	check(c.t, err)
}

// expire takes a table's rows from well before some time, and waits until none is visible that is older than gone.
func (c cluster) expire(table string, before, gone time.Time) {
	c.t.Helper()
	c.retain(table, before)
	c.awaitHidden(table, gone)
}

func (c cluster) awaitHidden(table string, gone time.Time) {
	c.t.Helper()
	eventually(c.t, func(ctx context.Context) error {
		for _, file := range c.list(ctx, table, model.AllTime()).Files {
			old := model.Span{Min: file.Span.Min, Max: min(file.Span.Max, gone.UnixNano()-1)}
			if old.Min <= old.Max && !slices.ContainsFunc(file.Expired, func(hidden model.Span) bool { return hidden.Covers(old) }) {
				return fmt.Errorf("%s still has %s of %v, with %v expired", table, file.Key, file.Span, file.Expired)
			}
		}
		return nil
	})
}

func (c cluster) delete(table string, tags map[string]string, span model.Span) {
	c.t.Helper()
	_, err := c.Maintenance.Delete(c.t.Context(), connect.NewRequest(&api.DeleteRequest{
		Id: model.NewID().String(), Table: table, Tags: tags, MinTime: api.TimeOf(span.Min), MaxTime: api.TimeOf(span.Max),
	}))
	check(c.t, err)
}

func (c cluster) pauseRollup(table string) {
	c.t.Helper()
	_, err := c.Maintenance.PausePolicy(c.t.Context(), connect.NewRequest(&api.PolicyRequest{Id: model.NewID().String(), Table: table, Kind: "rollup"}))
	check(c.t, err)
}

// copies uploads some of a file, to be added to a table.
func (c cluster) copies(file model.File, table string, count int) (files []model.File) {
	c.t.Helper()
	body, err := c.writer.Objects().GetRange(c.t.Context(), file.Key, 0, int64(file.Bytes))
	check(c.t, err)
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for range count {
		copied := file
		copied.ID, copied.Table = model.NewID(), table
		copied.Key = c.writer.Folder() + "data/" + table + "/" + copied.ID.String() + ".parquet"
		files = append(files, copied)
		uploads.Go(func() error { return c.writer.Objects().Upload(c.t.Context(), copied.Key, body) })
	}
	check(c.t, uploads.Wait())
	return files
}
