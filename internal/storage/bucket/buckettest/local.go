// Package buckettest starts S3 servers for tests. Each has one empty bucket, listens on loopback
// and stops with its test.
package buckettest

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/s3server"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const bucketName = "keelson"

func configFor(endpoint string) bucket.Config {
	return bucket.Config{
		URL:         "s3://" + bucketName,
		Endpoint:    endpoint,
		Credentials: bucket.Credentials{AccessKeyID: "test-key", SecretAccessKey: "test-secret"},
	}
}

// Local starts Keelson's own server in this process.
func Local(t testing.TB) bucket.Config {
	t.Helper()
	return serveLocal(t, func(store http.Handler) http.Handler { return store })
}

func serveLocal(t testing.TB, front func(http.Handler) http.Handler) bucket.Config {
	t.Helper()
	server, err := s3server.Open(s3server.Config{Dir: t.TempDir(), Credentials: configFor("").Credentials, Buckets: []string{bucketName}})
	if err != nil {
		t.Fatal(err)
	}
	listener := httptest.NewServer(front(server))
	t.Cleanup(func() {
		listener.Close()
		if err := server.Close(); err != nil {
			t.Error(err)
		}
	})
	return configFor(listener.URL)
}

// Open opens the bucket that cfg names.
func Open(t testing.TB, cfg bucket.Config) *bucket.S3 {
	t.Helper()
	store, err := bucket.Open(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	return store
}
