package bucket_test

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
)

// partly serves a version of an object, but sends at most three bytes of each reply, and then calls end.
func partly(version func() string, end func(*http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		whole, body := httptest.NewRecorder(), version()
		whole.Header().Set("ETag", `"`+body+`"`)
		http.ServeContent(whole, r, "", time.Time{}, strings.NewReader(body))
		for name := range whole.Header() {
			w.Header().Set(name, whole.Header().Get(name))
		}
		w.WriteHeader(whole.Code)
		if _, _ = w.Write(whole.Body.Next(3)); whole.Body.Len() > 0 {
			_ = http.NewResponseController(w).Flush()
			end(r)
		}
	}
}

func TestABodyThatIsCutIsTakenUpWhereItEnded(t *testing.T) {
	store, _ := scripted(t, partly(func() string { return "0123456789" }, func(*http.Request) {}))
	wantBody(t, queued(store), "k", "0123456789")
	if body, err := queued(store).GetRange(t.Context(), "k", 2, 100); string(body) != "23456789" || err != nil {
		t.Errorf("got %q, %v", body, err)
	}
}

func TestABodyIsNeverMadeOfTwoVersions(t *testing.T) {
	var version atomic.Int32
	store, _ := scripted(t, partly(func() string { return strings.Repeat(fmt.Sprint(version.Add(1)), 5) }, func(*http.Request) {}))
	if body, _, err := queued(store).Get(t.Context(), "k"); err == nil {
		t.Errorf("got %q", body)
	}
}

func TestABodyThatFallsSilentIsTakenUp(t *testing.T) {
	need.Long(t)
	t.Parallel()
	store, _ := scripted(t, partly(func() string { return "01234" }, func(r *http.Request) { <-r.Context().Done() }))
	wantBody(t, queued(store), "k", "01234")
}

func TestAListingMayTakeLongerThanAnyOtherAnswer(t *testing.T) {
	need.Long(t)
	t.Parallel()
	store, _ := scripted(t, func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(21 * time.Second)
		fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>p/a</Key></Contents></ListBucketResult>")
	})
	wantKeys(t, store, "", "", "a")
}

func TestOnlyAWholeListingShowsThatThereIsNoKey(t *testing.T) {
	for page, whole := range map[string]bool{
		"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>": true,
		"": false,
		"<html><body>Down for maintenance</body></html>":                                                                          false,
		"<ListBucketResult><IsTruncated>false</IsTruncated>":                                                                      false,
		"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>":                                                    false,
		"<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>same</NextContinuationToken></ListBucketResult>": false,
	} {
		store, _ := scripted(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, page) })
		if _, _, err := store.List(t.Context(), "", ""); (err == nil) != whole {
			t.Errorf("%q: got %v", page, err)
		}
	}
}

func TestAnEmptyReplyIsNoEmptyObject(t *testing.T) {
	store, _ := scripted(t, func(http.ResponseWriter, *http.Request) {})
	if _, err := store.GetRange(t.Context(), "k", 0, 1); err == nil || errors.Is(err, bucket.ErrRange) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheStoresOwnAnswerShowsThatItWorks(t *testing.T) {
	need.Long(t)
	for name, c := range map[string]struct {
		reply http.HandlerFunc
		works bool
	}{
		"absent key":      {refuse(404, "NoSuchKey"), true},
		"absent bucket":   {refuse(404, "NoSuchBucket"), false},
		"a proxy's 404":   {http.NotFound, false},
		"a gateway's 200": {gatewayPage, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, _ := scripted(t, c.reply)
			_, _, _ = store.Get(t.Context(), "k")
			time.Sleep(3 * time.Second) // A failure must last so long.
			_, _, _ = store.Get(t.Context(), "k")
			if err := store.(*bucket.S3).Failure(); (err == nil) != c.works {
				t.Errorf("the failure is %v", err)
			}
		})
	}
}

func TestOnlyTheStoresWordIsThrottling(t *testing.T) {
	need.Long(t)
	failing, _ := scripted(t, refuse(http.StatusInternalServerError, "InternalError"))
	closed := httptest.NewServer(nil)
	closed.Close()
	for _, store := range []bucket.Store{failing, buckettest.Open(t, bucket.Config{URL: "s3://keelson", Endpoint: closed.URL, Credentials: testKey})} {
		queue := queued(store)
		_ = machine.Each(machine.System(), make([]int, 200), func(int, int) error {
			if _, _, err := queue.Get(t.Context(), "k"); err == nil || errors.Is(err, bucket.ErrThrottled) {
				t.Errorf("got %v", err)
			}
			return nil
		})
	}
}

func TestAReplyThatAFrontEndHasCompressedIsNoObject(t *testing.T) {
	store, _ := scripted(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"e"`)
		w.Header().Set("Content-Encoding", "gzip")
		fmt.Fprint(w, "\x1f\x8b")
	})
	if body, _, err := store.Get(t.Context(), "k"); err == nil {
		t.Errorf("got %q", body)
	}
}

// Over HTTP/2 a request that is sent again would share the connection that has died.
func TestRequestsNeverShareAConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"e"`)
		fmt.Fprint(w, r.Proto)
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	roots := filepath.Join(t.TempDir(), "roots.pem")
	if err := os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_CA_BUNDLE", roots)
	store := buckettest.Open(t, bucket.Config{URL: "s3://keelson", Endpoint: server.URL, Credentials: testKey})
	wantBody(t, store, "k", "HTTP/1.1")
	if _, _, err := store.List(t.Context(), "", ""); err == nil || strings.Contains(err.Error(), "certificate") {
		t.Errorf("a listing got %v", err)
	}
}
