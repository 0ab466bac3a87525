package bucket_test

import (
	"crypto/md5"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
	"github.com/tidewell-grid/keelson/model"
)

func TestAGatewaysPageIsNoChangedOrShortenedOriginal(t *testing.T) {
	const page = "<html>Back in a moment.</html>"
	for name, serve := range map[string]http.HandlerFunc{
		"whole": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, page) },
		"empty": func(http.ResponseWriter, *http.Request) {},
		"with ranges": func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "index.html", time.Time{}, strings.NewReader(page))
		},
	} {
		store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"65a1b2c3-1e"`)
			serve(w, r)
		})
		for _, key := range []string{"old/f", model.Alias{Object: "old/f", ID: model.NewID(), ETag: "e"}.Key()} {
			for _, offset := range []int64{0, 1000} {
				if _, err := store.GetRange(t.Context(), key, offset, 1); errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrRange) {
					t.Errorf("%s, for %s at %d: %v", name, key, offset, err)
				}
			}
		}
	}
}

func TestAListingGoesOnBehindAPageThatIsWronglyCalledTheLast(t *testing.T) {
	next := map[string]string{"": "p/a/1", "p/a/1": "p/a/2", "p/a/2": "p/a/3"}
	store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
		if key := next[r.URL.Query().Get("start-after")]; key != "" {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	})
	listed := 0
	for _, err := range bucket.Objects(t.Context(), store, "a/") {
		if listed++; err != nil {
			t.Fatal(err)
		}
	}
	if listed != len(next) {
		t.Errorf("%d of %d objects were listed", listed, len(next))
	}
}

func TestAVersionThatIsAlreadyGoneCountsAsDeleted(t *testing.T) {
	store, _ := scripted(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<DeleteResult><Error><Key>p/k</Key><Code>NoSuchVersion</Code></Error></DeleteResult>")
	})
	if err := store.Delete(t.Context(), []string{"k"}); err != nil {
		t.Error(err)
	}
}

func TestACopyOfAnOriginalIsReadAndDeletedOnlyIfItHasTheAdoptedBytes(t *testing.T) {
	body := strings.Repeat("0123456789", 1<<20)
	first, second := md5.Sum([]byte(body[:8<<20])), md5.Sum([]byte(body[8<<20:]))
	for upload, etag := range map[string]string{"in one piece": "", "in parts": fmt.Sprintf("%x-2", md5.Sum(append(first[:], second[:]...))), "encrypted": "opaque"} {
		ctx, store := t.Context(), buckettest.NewVersions()
		alias := store.Upload("old/f", buckettest.Version{Body: body, ETag: etag})
		digest, err := bucket.NeededDigest(ctx, store, alias.Key(), int64(len(body)))
		if digest != "" {
			err = bucket.NoteDigest(ctx, store, alias.Key(), digest)
		}
		if err != nil || (digest != "") != (etag == "opaque") {
			t.Fatalf("%s: it needs the digest %q: %v", upload, digest, err)
		}
		current := alias
		for _, move := range []struct {
			to   buckettest.Version
			want bucket.Recognition
		}{
			{buckettest.Version{Body: body, ETag: etag}, bucket.Recognized},
			{buckettest.Version{Body: body, ETag: "moved"}, bucket.Recognized},
			{buckettest.Version{Body: body[:99] + "x" + body[100:], ETag: "changed"}, bucket.Unrecognized},
			{buckettest.Version{Body: body, ETag: "put back"}, bucket.Recognized},
		} {
			store.Expire(current)
			current = store.Upload("old/f", move.to)
			got, err := bucket.Recognize(ctx, store, alias, int64(len(body)))
			_, readErr := store.GetRange(ctx, alias.Key(), 0, 1)
			if err != nil || got != move.want || (readErr == nil) != (got == bucket.Recognized) {
				t.Errorf("%s, then %q: got %v and %v, and a read gives %v", upload, move.to.ETag, got, err, readErr)
			}
		}
		err = store.Delete(ctx, []string{alias.Key()})
		if _, _, left := store.Get(ctx, "old/f"); err != nil || left == nil {
			t.Errorf("%s: the copy has outlived its file's delete: %v", upload, err)
		}
	}
}

func TestACopyOfAnEncryptedOriginalOfAnEarlierReleaseIsRecognized(t *testing.T) {
	store := buckettest.NewVersions()
	alias := store.Upload("old/f", buckettest.Version{Body: "rows", ETag: "opaque"})
	store.Expire(alias)
	store.Upload("old/f", buckettest.Version{Body: "rows", ETag: "moved"})
	if _, err := bucket.Recognize(t.Context(), store, alias, 4); err != nil {
		t.Fatal(err)
	}
	_, err := store.GetRange(t.Context(), alias.Key(), 0, 1)
	known.Bug(t, err, "has changed since it was adopted")
}

func TestACopyOfAnEncryptedOriginalIsRecognizedOnceThatHasBeenVouchedFor(t *testing.T) {
	ctx, store, checks := t.Context(), buckettest.NewVersions(), 0
	alias := store.Upload("old/f", buckettest.Version{Body: "rows", ETag: "opaque"})
	for range 2 {
		if err := bucket.Vouch(ctx, store, alias.Key(), 4, func() error { checks++; return nil }); err != nil || checks != 1 {
			t.Fatalf("got %v after %d checks", err, checks)
		}
	}
	store.Expire(alias)
	store.Upload("old/f", buckettest.Version{Body: "rows", ETag: "moved"})
	if got, err := bucket.Recognize(ctx, store, alias, 4); err != nil || got != bucket.Recognized {
		t.Errorf("got %v and %v", got, err)
	}
}
