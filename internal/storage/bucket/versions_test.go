package bucket_test

import (
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
)

// rewrite gives a new key so many versions. It repeats a write that fails, as the writers of records do.
func rewrite(t *testing.T, store bucket.Store, key string, versions int) {
	t.Helper()
	etag, err := store.Create(t.Context(), key, []byte("0"))
	if err != nil {
		t.Fatal(err)
	}
	deadline := time.Now().Add(30 * time.Second)
	for written := 1; written < versions; {
		next, err := store.Swap(t.Context(), key, []byte(strconv.Itoa(written)), etag)
		switch {
		case err == nil:
			etag = next
			written++
		case time.Now().After(deadline):
			t.Fatalf("%s stays at version %d: %v", key, written, err)
		default:
			time.Sleep(5 * time.Millisecond)
		}
	}
}

func TestARecordIsRewrittenPastACapOnVersions(t *testing.T) {
	const most = 20
	config, capped := buckettest.Capped(t, most)
	store := buckettest.Open(t, config)
	rewrite(t, store, "_keelson/writers/10", most)
	neighbours := capped.Versions("_keelson/writers/10")

	rewrite(t, store, "_keelson/writers/1", 3*most)
	wantBody(t, store, "_keelson/writers/1", strconv.Itoa(3*most-1))
	newest := []string{"80", "79", "78", "77", "76", "75", "74", "73", "72"}
	if left := capped.Versions("_keelson/writers/1"); len(left) < len(newest) || !slices.Equal(left[:len(newest)], newest) {
		t.Errorf("the versions that are left are %v", left)
	}
	if left := capped.Versions("_keelson/writers/10"); !slices.Equal(left, neighbours) {
		t.Errorf("another key is left with the versions %v", left)
	}
}

func TestAStoreThatKeepsItsVersionsIsNotAskedAtEachFailure(t *testing.T) {
	listed := make(chan bool, 100)
	store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Has("versions"):
			listed <- true
			refuse(http.StatusForbidden, "AccessDenied")(w, r)
		case r.Method == http.MethodPut:
			refuse(http.StatusBadRequest, "MaxVersionsExceeded")(w, r)
		default:
			w.Header().Set("ETag", `"e"`)
			w.Header().Set("X-Amz-Version-Id", "v")
		}
	})
	wantBody(t, store, "_keelson/head", "") // A node that starts at the cap learns of versions only by reading.
	for i := range 50 {
		if _, err := store.Swap(t.Context(), "_keelson/head", []byte("x"), `"e"`); err == nil {
			t.Fatal("the write passed")
		}
		if i == 0 {
			<-listed
		}
	}
	if len(listed) > 1 {
		t.Errorf("it asked %d more times", len(listed))
	}
}

func TestTheVersionsOfOtherObjectsStay(t *testing.T) {
	const most = 20
	config, capped := buckettest.Capped(t, most)
	store := buckettest.Open(t, config)
	for _, key := range []string{"theirs.parquet", "_keelson/cluster"} {
		rewrite(t, store, key, most)
		_, etag, _ := store.Get(t.Context(), key)
		if _, err := store.Swap(t.Context(), key, []byte("x"), etag); err == nil {
			t.Fatal("the write passed")
		}
	}
	rewrite(t, store, "_keelson/head", 2*most) // By now an attempt on those keys would have ended too.
	if theirs, claim := capped.Versions("theirs.parquet"), capped.Versions("_keelson/cluster"); len(theirs) != most || len(claim) != most {
		t.Errorf("%d and %d versions are left", len(theirs), len(claim))
	}
}
