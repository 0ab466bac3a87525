package bucket_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
)

func TestAnUploadCountsOnlyTheBytesThatTheStoreHasTaken(t *testing.T) {
	const size, half = 1 << 20, 1 << 19
	var arrived atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.CopyN(io.Discard, r.Body, half)
		for arrived.Load() < half && r.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if time.Sleep(200 * time.Millisecond); arrived.Load() >= size {
			t.Errorf("%d bytes are counted, of which the store has read %d", arrived.Load(), half)
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"e"`)
	}))
	server.Config.ConnContext = func(_ context.Context, c net.Conn) context.Context {
		_ = c.(*net.TCPConn).SetReadBuffer(64 << 10)
		return t.Context()
	}
	server.Start()
	t.Cleanup(server.Close)
	store := buckettest.Open(t, bucket.Config{URL: "s3://keelson", Endpoint: server.URL, Credentials: testKey})
	if _, err := store.Do(t.Context(), bucket.Request{Op: bucket.Create, Key: "k", Body: make([]byte, size), Moved: &arrived}); err != nil {
		t.Fatal(err)
	}
}
