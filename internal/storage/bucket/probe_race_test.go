package bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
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

// clearedMidRace deletes every object after each creation of one raced key, as a probe does that takes them for abandoned.
type clearedMidRace struct {
	Store
	mu sync.Mutex
}

func (s *clearedMidRace) Create(ctx context.Context, key string, body []byte) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	etag, err := s.Store.Create(ctx, key, body)
	if prefix, raced := strings.CutSuffix(key, "race-0"); raced {
		_ = s.Delete(ctx, []string{key, prefix + plainKey})
	}
	return etag, err
}

func TestARaceThatAnotherProbeClearsAwayIsNoVerdict(t *testing.T) {
	p := newProbe(machine.System(), &clearedMidRace{Store: NewMemory(time.Now)}, "node")
	if _, err := p.createFresh(t.Context(), p.prefix+plainKey, "first"); err != nil {
		t.Fatal(err)
	}
	if err := p.checkRaces(t.Context()); !errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnfit) {
		t.Errorf("got %v", err)
	}
}
