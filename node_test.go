package keelson_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

func TestOpenNamesWhatIsWrong(t *testing.T) {
	credentials := t.TempDir()
	check(identity.Init(credentials, nil, time.Hour))
	for _, bad := range []struct {
		cause string
		edit  func(*keelson.Config)
	}{
		{"without credentials", func(c *keelson.Config) { c.Listen = ":0" }},
		{"without credentials", func(c *keelson.Config) { c.Listen = "0.0.0.0:0" }},
		{"without credentials", func(c *keelson.Config) { c.Listen = "[::]:0" }},
		{"not HOST:PORT", func(c *keelson.Config) { c.Listen = "7401" }},
		{"that a peer can dial", func(c *keelson.Config) { c.Advertise = "0.0.0.0:7401" }},
		{"role", func(c *keelson.Config) { c.Role = "leader" }},
		{"name", func(c *keelson.Config) { c.Name = "../head" }},
		{"data directory", func(c *keelson.Config) { c.Dir = "" }},
		{"s3://", func(c *keelson.Config) { c.Bucket = "keelson" }},
		{"a reader's credential", func(c *keelson.Config) { c.Credentials = filepath.Join(credentials, "reader") }},
		{"a client's credential", func(c *keelson.Config) { c.Credentials = filepath.Join(credentials, identity.AdminDir) }},
	} {
		config := loneWriter()
		bad.edit(&config)
		if _, err := keelson.Open(t.Context(), config); err == nil || !strings.Contains(err.Error(), bad.cause) {
			t.Errorf("got %v, want an error about %q", err, bad.cause)
		}
	}
}

func TestANodeThatIsNotRunCanBeClosed(t *testing.T) {
	config := loneWriter()
	first, err := keelson.Open(t.Context(), config)
	check(err)
	check(first.Close())
	if first.Run(t.Context(), nil) == nil {
		t.Error("a closed node ran")
	}
	config.Listen = strings.TrimPrefix(first.URL(), "http://")
	second, err := keelson.Open(t.Context(), config)
	check(err)
	defer run(second)()
	awaitReady(second)
	check(second.Close())
	_, err = second.Commit(t.Context(), model.Change{ID: model.NewID(), Add: []model.File{windFile()}})
	check(err)
}

func TestAStoreThatProvesUnfitLaterStopsTheNode(t *testing.T) {
	var up atomic.Bool
	careless := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !up.Load() || !strings.Contains(r.URL.Path, "/probe/") {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		w.Header().Set("ETag", `"1"`)
	}))
	defer careless.Close()
	config := loneWriter()
	config.S3Endpoint = careless.URL
	node, err := keelson.Open(t.Context(), config)
	check(err)
	up.Store(true)
	if err := node.Run(t.Context(), nil); !errors.Is(err, bucket.ErrUnfit) {
		t.Errorf("got %v", err)
	}
}

func TestUploadCannotOverwriteOrReachKeelsonsObjects(t *testing.T) {
	node, stop := startNode()
	defer stop()
	objects, key := node.Objects(), windFile().Key
	if _, err := objects.Get(t.Context(), key); !errors.Is(err, model.ErrNoObject) {
		t.Errorf("reading an absent object gave %v", err)
	}
	check(objects.Upload(t.Context(), key, []byte("first")))
	for _, key := range []string{key, "_keelson/head", "_keelson/" + key, "wind/../_keelson/" + key} {
		if objects.Upload(t.Context(), key, []byte("second")) == nil {
			t.Errorf("%s was written", key)
		}
	}
}

// member is a node of a test's cluster, which can be started again.
type member struct {
	config keelson.Config
	node   *keelson.Node
	stop   func()
	// prepare is called before each run.
	prepare func(*keelson.Node)
}

func (m *member) start(t *testing.T) {
	var err error
	m.node, err = keelson.Open(t.Context(), m.config)
	check(err)
	m.config.Listen = strings.TrimPrefix(m.node.URL(), "https://")
	m.prepare(m.node)
	m.stop = run(m.node)
	t.Cleanup(m.stop)
}

// startCluster runs three writers and a reader, with TLS, and returns an administrator's client.
func startCluster(t *testing.T) ([]*member, *client.Client) {
	return startClusterWith(t, func(*keelson.Node) {})
}

func startClusterWith(t *testing.T, prepare func(*keelson.Node)) ([]*member, *client.Client) {
	credentials, location := t.TempDir(), newBucket()
	check(identity.Init(credentials, nil, time.Hour))
	var members []*member
	var urls []string
	for i, role := range []model.Role{model.Writer, model.Writer, model.Writer, model.Reader} {
		m := &member{prepare: prepare, config: keelson.Config{
			Name: fmt.Sprintf("%s-%d", role, i+1), Role: role, Listen: "127.0.0.1:0", Dir: newDir(),
			Bucket: location, S3Endpoint: s3Endpoint, Credentials: filepath.Join(credentials, string(role)),
		}}
		m.start(t)
		members, urls = append(members, m), append(urls, m.node.URL())
	}
	for _, m := range members {
		awaitReady(m.node)
	}
	c, err := client.New(client.Config{URLs: urls, Credentials: filepath.Join(credentials, identity.AdminDir)})
	check(err)
	t.Cleanup(c.Close)
	return members, c
}

func TestNoCommitFailsInARollingRestart(t *testing.T) {
	need.Long(t)
	members, c := startCluster(t)
	restarting, done := context.WithCancel(t.Context())
	var saved atomic.Int64
	var load sync.WaitGroup
	for range 4 {
		load.Go(func() {
			for ; restarting.Err() == nil; time.Sleep(time.Millisecond) {
				if _, err := c.Commit(t.Context(), model.Change{ID: model.NewID(), Add: []model.File{windFile()}}); err != nil {
					t.Error(err)
					return
				}
				saved.Add(1)
			}
		})
	}
	for _, m := range members {
		m.stop()
		m.start(t)
		awaitReady(m.node)
	}
	done()
	load.Wait()

	listing, err := members[3].node.List(t.Context(), model.Selection{Table: "wind", Span: model.AllTime()}, model.Freshness{Linearizable: true})
	check(err)
	if n := saved.Load(); n == 0 || int64(len(listing.Files)) != n {
		t.Errorf("%d changes were saved, and %d files are listed", n, len(listing.Files))
	}
}

func TestTransferNamesTheNewLeader(t *testing.T) {
	_, c := startCluster(t)
	transfer := func(to string) (*connect.Response[api.TransferLeadershipResponse], error) {
		return c.Cluster.TransferLeadership(t.Context(), connect.NewRequest(&api.TransferLeadershipRequest{To: to}))
	}
	for _, to := range []string{"writer-2", "writer-3", "writer-3", "writer-1"} {
		if res, err := transfer(to); err != nil || res.Msg.Leader != to {
			t.Errorf("to %s: got %v, %v", to, res, err)
		}
	}
	if _, err := transfer("reader-4"); api.RefusalIn(err) == nil {
		t.Errorf("to a reader: got %v", err)
	}
}

func TestCommitDoesNotRetryAnExpiredID(t *testing.T) {
	node, stop := startNode()
	defer stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	change := model.Change{ID: ulid.MustNewDefault(time.Now().Add(-time.Hour)), Add: []model.File{windFile()}}
	if _, err := node.Commit(ctx, change); !errors.Is(err, model.ErrOutcomeExpired) || api.RefusalIn(err) != nil || ctx.Err() != nil {
		t.Errorf("got %v", err)
	}
}
