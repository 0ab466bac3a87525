package bucket_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/s3server"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
)

// A delete is called erased once the grace has outlasted the signature of each earlier upload. On some stores that shows nothing.
func TestAStoreThatTakesAnUploadAfterTheGraceIsKnown(t *testing.T) {
	for _, life := range []time.Duration{bucket.SignatureLife, 24 * time.Hour} {
		server, err := s3server.Open(s3server.Config{Dir: t.TempDir(), Credentials: testKey, Buckets: []string{"keelson"}, Manners: s3server.Manners{SignatureLife: life}})
		wantError(t, err, nil)
		defer server.Close()
		front := httptest.NewServer(server)
		defer front.Close()
		store := buckettest.Open(t, bucket.Config{URL: "s3://keelson/p", Endpoint: front.URL, Credentials: testKey})
		if takes := uploadSince(t, store, time.Now().Add(-time.Hour)) == nil; takes != (life > time.Hour) || store.TakesLateUploads(t.Context()) != takes {
			t.Errorf("with signatures that last %v, it takes a late upload: %v, and is said to: %v", life, takes, store.TakesLateUploads(t.Context()))
		}
	}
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
