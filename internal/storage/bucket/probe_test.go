package bucket_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

type ignoresIfNoneMatch struct{ bucket.Store }

func (s ignoresIfNoneMatch) Create(ctx context.Context, key string, body []byte) (string, error) {
	_ = s.Delete(ctx, []string{key})
	return s.Store.Create(ctx, key, body)
}

type invertsIfNoneMatch struct{ bucket.Store }

func (invertsIfNoneMatch) Create(context.Context, string, []byte) (string, error) {
	return "", bucket.ErrPrecondition
}

type ignoresIfMatch struct{ bucket.Store }

func (s ignoresIfMatch) Swap(ctx context.Context, key string, body []byte, _ string) (string, error) {
	return ignoresIfNoneMatch(s).Create(ctx, key, body)
}

type misreadsIfMatch struct{ bucket.Store }

func (s misreadsIfMatch) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	return s.Store.Swap(ctx, key, body, `"`+etag+`"`)
}

// overtaken is an honest store on which a late request lands just before each swap.
type overtaken struct{ bucket.Store }

func (s overtaken) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	_, _ = s.Store.Swap(ctx, key, body, etag)
	return s.Store.Swap(ctx, key, body, etag)
}

func TestProbeNamesWhatAStoreGetsWrong(t *testing.T) {
	memory := func() bucket.Store { return bucket.NewMemory(time.Now) }
	lacksConditions, _ := scripted(t, refuse(http.StatusNotImplemented, "NotImplemented"))
	for reason, store := range map[string]bucket.Store{
		"If-None-Match: * replaced":    ignoresIfNoneMatch{memory()},
		"If-None-Match: * was refused": invertsIfNoneMatch{memory()},
		"outdated ETag replaced":       ignoresIfMatch{memory()},
		"current ETag was refused":     misreadsIfMatch{memory()},
		"does not implement":           lacksConditions,
	} {
		for range 2 { // a restart finds what the first probe left
			if err := bucket.Probe(t.Context(), store, "n"); !errors.Is(err, bucket.ErrUnfit) || !strings.Contains(err.Error(), reason) {
				t.Errorf("got %v, want ErrUnfit with %q", err, reason)
			}
		}
	}
}

func TestProbeGivesNoVerdictWithoutEvidence(t *testing.T) {
	stores := []bucket.Store{overtaken{bucket.NewMemory(time.Now)}}
	for _, reply := range []http.HandlerFunc{
		refuse(503, "SlowDown"), refuse(409, "ConditionalRequestConflict"), refuse(403, "AccessDenied"), refuse(404, "NoSuchBucket"),
		func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		store, _ := scripted(t, reply)
		stores = append(stores, store)
	}
	for _, store := range stores {
		if err := bucket.Probe(t.Context(), store, "n"); err == nil || errors.Is(err, bucket.ErrUnfit) {
			t.Errorf("got %v, want an error that is no verdict", err)
		}
	}
}
