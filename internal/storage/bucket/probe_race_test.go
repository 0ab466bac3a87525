package bucket

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestARacersBodyComesWellAfterItsStart(t *testing.T) {
	bodyCame := make(chan time.Time, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); len(body) == raceBytes {
			w.Header().Set("ETag", `"e"`)
		}
		bodyCame <- time.Now()
	}))
	defer server.Close()
	store, err := Open(t.Context(), Config{URL: "s3://keelson/p", Endpoint: server.URL, Credentials: Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}})
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	if _, err := store.Do(t.Context(), Request{Op: Create, Key: "k", Body: make([]byte, raceBytes), flaw: lateBody}); err != nil {
		t.Fatal(err)
	}
	if took := (<-bodyCame).Sub(began); took < bodyDelay {
		t.Errorf("it came after %v", took)
	}
}
