package bucket_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/s3server"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
)

// A delete is called erased once the grace has outlasted the signature of each earlier upload. On this store that shows nothing.
func TestAStoreThatPassesTheProbeRefusesAnUploadAfterTheGrace(t *testing.T) {
	server, err := s3server.Open(s3server.Config{Dir: t.TempDir(), Credentials: testKey, Buckets: []string{"keelson"}, Manners: s3server.Manners{SignatureLife: 24 * time.Hour}})
	wantError(t, err, nil)
	defer server.Close()
	front := httptest.NewServer(server)
	defer front.Close()
	store := buckettest.Open(t, bucket.Config{URL: "s3://keelson/p", Endpoint: front.URL, Credentials: testKey})
	var wrong error
	if bucket.Probe(t.Context(), machine.System(), store, "n") == nil && uploadSince(t, store, time.Now().Add(-time.Hour)) == nil {
		wrong = errors.New("the store has passed, and takes an upload that is an hour old")
	}
	known.Bug(t, wrong, "an hour old")
}

func TestAnUploadIsStoredInTheEndThoughEachAnswerTakesOver20Seconds(t *testing.T) {
	need.Long(t)
	store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body) // Only then is a hang-up noticed.
		if machine.System().Sleep(r.Context(), 30*time.Second) == nil {
			w.Header().Set("ETag", `"e"`)
		}
	})
	t.Parallel()
	var wrong error
	for attempt := range 2 {
		if _, wrong = store.Create(t.Context(), "k", []byte("x")); wrong == nil {
			break
		}
		wrong = fmt.Errorf("attempt %d was given up: %w", attempt+1, wrong)
	}
	wantError(t, wrong, nil)
}
