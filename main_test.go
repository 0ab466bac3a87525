package keelson_test

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/s3server"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// The tests and examples share one local bucket, each under a prefix of its own.
var scratch, s3Endpoint string

func TestMain(m *testing.M) {
	var err error
	scratch, err = os.MkdirTemp("", "keelson-test-")
	check(err)
	defer os.RemoveAll(scratch)

	store := local.Store{Name: "keelson", AccessKey: "test-key", SecretKey: "test-secret", Region: "us-east-1"}
	for key, value := range store.Env() {
		check(os.Setenv(key, value))
	}
	s3, err := s3server.Open(s3server.Config{
		Dir: filepath.Join(scratch, "bucket"), Buckets: []string{store.Name},
		Credentials: bucket.Credentials{AccessKeyID: store.AccessKey, SecretAccessKey: store.SecretKey},
	})
	check(err)
	defer s3.Close()
	server := httptest.NewServer(s3)
	defer server.Close()
	s3Endpoint = server.URL
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func newBucket() string { return "s3://keelson/" + model.NewID().String() }
func newDir() string    { return filepath.Join(scratch, model.NewID().String()) }

func loneWriter() keelson.Config {
	return keelson.Config{
		Name: "writer-1", Role: model.Writer, ExpectWriters: 1,
		Listen: "127.0.0.1:0", Dir: newDir(), Bucket: newBucket(), S3Endpoint: s3Endpoint,
	}
}

// run runs a node until stop, which may be called more than once.
func run(node *keelson.Node) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		check(node.Run(ctx, nil))
	}()
	return func() { cancel(); <-stopped }
}

func awaitReady(node *keelson.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	check(node.AwaitReady(ctx))
}

// startNode returns a cluster of one writer, ready for changes.
func startNode() (node *keelson.Node, stop func()) {
	node, err := keelson.Open(context.Background(), loneWriter())
	check(err)
	stop = run(node)
	awaitReady(node)
	return node, stop
}

func windFile() model.File {
	id, now := model.NewID(), time.Now().UnixNano()
	return model.File{ID: id, Key: "wind/" + id.String(), Table: "wind", Span: model.Span{Min: now, Max: now}}
}
