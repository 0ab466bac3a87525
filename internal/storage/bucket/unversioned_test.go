package bucket_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
	"github.com/tidewell-grid/keelson/model"
)

// withConditionalDeletes returns a local store whose deletes with a condition are answered in another way.
func withConditionalDeletes(t *testing.T, answer func(direct bucket.Store, keys []string) http.HandlerFunc) bucket.Store {
	cfg := buckettest.Local(t)
	direct := buckettest.Open(t, cfg)
	target, _ := url.Parse(cfg.Endpoint)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(strings.NewReader(string(body)))
		conditional := strings.Contains(string(body), "<ETag>") || r.Method == http.MethodDelete && r.Header.Get("If-Match") != ""
		if !conditional {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
			return
		}
		var keys []string
		for _, match := range regexp.MustCompile(`<Key>(.*?)</Key>`).FindAllStringSubmatch(string(body), -1) {
			keys = append(keys, strings.TrimPrefix(match[1], direct.Place().Prefix))
		}
		answer(direct, keys)(w, r)
	}))
	t.Cleanup(front.Close)
	cfg.Endpoint = front.URL
	return buckettest.Open(t, cfg)
}

func TestALateDeleteSparesANewUploadInABucketWithoutVersions(t *testing.T) {
	t.Run("in memory", func(t *testing.T) { deleteLate(t, bucket.NewMemory(time.Now)) })
	t.Run("where the condition is heeded", func(t *testing.T) {
		if deleteLate(t, buckettest.Open(t, buckettest.Local(t))) {
			t.Error("an empty object is left")
		}
	})
	for name, answer := range map[string]func(bucket.Store, []string) http.HandlerFunc{
		"not implemented": func(bucket.Store, []string) http.HandlerFunc { return refuse(501, "NotImplemented") },
		"malformed":       func(bucket.Store, []string) http.HandlerFunc { return refuse(400, "MalformedXML") },
		"ignored": func(direct bucket.Store, keys []string) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				if direct.Delete(r.Context(), keys) != nil {
					w.WriteHeader(http.StatusInternalServerError)
				}
				_, _ = io.WriteString(w, "<DeleteResult></DeleteResult>")
			}
		},
	} {
		t.Run("where it is "+name, func(t *testing.T) { deleteLate(t, withConditionalDeletes(t, answer)) })
	}
}

func TestALateDeleteOnSeaweedFS(t *testing.T) {
	t.Log("emptied:", deleteLate(t, buckettest.Open(t, buckettest.SeaweedFS(t))))
}

// deleteLate sends one delete twice, with a new upload in between. It reports whether the first left an empty object.
func deleteLate(t *testing.T, store bucket.Store) (emptied bool) {
	ctx := t.Context()
	etag, err := store.Create(ctx, "old/f", []byte("adopted"))
	_, ownErr := store.Create(ctx, "own", []byte("rows"))
	batch := []string{"own", model.Alias{Object: "old/f", ID: model.NewID(), ETag: bucket.Unquoted(etag), Owned: true}.Key()}
	if err := errors.Join(err, ownErr, store.Delete(ctx, batch)); err != nil {
		t.Fatal(err)
	}
	left, etag, _ := store.Get(ctx, "old/f")
	if _, _, err := store.Get(ctx, "own"); len(left) > 0 || !errors.Is(err, bucket.ErrNotFound) {
		t.Fatalf("the delete has left %q, and the other key gives %v", left, err)
	}
	_, err = bucket.Replace(ctx, store, "old/f", []byte("a new upload"), etag)
	if err := errors.Join(err, store.Delete(ctx, batch)); err != nil {
		t.Fatal(err)
	}
	if body, _, err := store.Get(ctx, "old/f"); string(body) != "a new upload" {
		t.Errorf("the late delete has left %q and %v", body, err)
	}
	return etag != ""
}

func TestOnlyACopyOfAnOriginalIsDeletedUnderAnotherETag(t *testing.T) {
	for body, isCopy := range map[string]bool{"rows": true, "news": false} {
		store := buckettest.NewVersions()
		alias := store.Upload("old/f", buckettest.Version{Body: "rows"})
		alias.VersionID, alias.Owned = "", true
		store.Upload("old/f", buckettest.Version{Body: body, ETag: "moved"})
		key, err := bucket.WithPresentETag(t.Context(), store, alias.Key())
		if sent, _ := model.ParseAlias(key); err != nil || (sent.ETag == "moved") != isCopy {
			t.Errorf("over %q, the delete names %q: %v", body, key, err)
		}
	}
}
