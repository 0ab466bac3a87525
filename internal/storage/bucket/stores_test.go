package bucket_test

import (
	"bytes"
	"crypto/fips140"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/s3server"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// probeBehind probes a sound store through a front end, which may change a request or answer it by itself.
func probeBehind(t *testing.T, front func(http.ResponseWriter, *http.Request) (answered bool)) error {
	cfg := buckettest.Local(t)
	store, err := url.Parse(cfg.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(store)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !front(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	cfg.Endpoint = server.URL
	return bucket.Probe(t.Context(), machine.System(), queued(buckettest.Open(t, cfg)).As(transfer.Control).Once(), "n")
}

func wantUnfit(t *testing.T, err error, reason string) {
	t.Helper()
	if !errors.Is(err, bucket.ErrUnfit) || !strings.Contains(err.Error(), reason) {
		t.Errorf("got %v, want ErrUnfit with %q", err, reason)
	}
}

func TestAStoreThatIgnoresContentMD5IsUnfit(t *testing.T) {
	wantUnfit(t, probeBehind(t, func(w http.ResponseWriter, r *http.Request) bool {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		sum := md5.Sum(body)
		wrong := r.Method == http.MethodPut && r.Header.Get("Content-Md5") != base64.StdEncoding.EncodeToString(sum[:])
		if wrong {
			w.Header().Set("ETag", `"stored"`)
		}
		return wrong
	}), "Content-MD5")
}

func TestAStoreThatRefusesOurListingsIsUnfit(t *testing.T) {
	for code, refuses := range map[string]func(url.Values) bool{
		"InvalidRequest":  func(q url.Values) bool { return q.Has("prefix") && !strings.HasSuffix(q.Get("prefix"), "/") },
		"InvalidArgument": func(q url.Values) bool { return q.Has("start-after") },
	} {
		wantUnfit(t, probeBehind(t, func(w http.ResponseWriter, r *http.Request) bool {
			if refuses(r.URL.Query()) {
				refuse(http.StatusBadRequest, code)(w, r)
			}
			return refuses(r.URL.Query())
		}), code)
	}
}

func TestAFrontEndMayChangeAcceptEncoding(t *testing.T) {
	wantError(t, probeBehind(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Accept-Encoding") != "identity" {
			t.Errorf("the request accepts %q", r.Header.Get("Accept-Encoding"))
		}
		r.Header.Set("Accept-Encoding", "identity,gzip")
		return false
	}), nil)
}

func TestProbeWarnsOfAStoreOnWhichSignaturesDoNotExpire(t *testing.T) {
	for life, want := range map[time.Duration]bool{bucket.SignatureLife: false, 24 * time.Hour: true} {
		server, err := s3server.Open(s3server.Config{Dir: t.TempDir(), Credentials: testKey, Buckets: []string{"keelson"}, Manners: s3server.Manners{SignatureLife: life}})
		wantError(t, err, nil)
		front := httptest.NewServer(server)
		store := buckettest.Open(t, bucket.Config{URL: "s3://keelson/p", Endpoint: front.URL, Credentials: testKey})
		var log strings.Builder
		wantError(t, bucket.ProbeAndWarn(t.Context(), machine.System(), store, "n", slog.New(slog.NewTextHandler(&log, nil))), nil)
		if strings.Contains(log.String(), "has expired") != want {
			t.Errorf("with a life of %v the log has %q", life, log.String())
		}
		front.Close()
		wantError(t, server.Close(), nil)
	}
}

func TestAStoreWorksWithOnlyTheAlgorithmsOfFIPS140(t *testing.T) {
	if !fips140.Enforced() {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "GODEBUG=fips140=only")
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	store := buckettest.Open(t, buckettest.Local(t))
	wantError(t, bucket.Probe(t.Context(), machine.System(), store, "n"), nil)
	wantError(t, store.Delete(t.Context(), []string{"k"}), nil)
	create(t, bucket.NewMemory(time.Now), "k", "x")
	for _, etag := range []string{"", "of-1"} { // An adoption works out the ETag of an upload in one piece, or in parts.
		originals := buckettest.NewVersions()
		alias := originals.Upload("old/f", buckettest.Version{Body: "x", ETag: etag})
		_, err := bucket.NeededDigest(t.Context(), originals, alias.Key(), 1)
		wantError(t, err, nil)
	}
}
