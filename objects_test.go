package keelson_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestOneLostRequestHoldsUpNoUploadOrRead(t *testing.T) {
	need.Long(t)
	key := windFile().Key
	store, err := url.Parse(s3Endpoint)
	check(err)
	var seen sync.Map
	proxy := httputil.NewSingleHostReverseProxy(store)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, again := seen.LoadOrStore(r.Method+r.URL.Path, true); again || !strings.HasSuffix(r.URL.Path, key) {
			proxy.ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	defer front.Close()
	config := loneWriter()
	config.S3Endpoint = front.URL
	node, err := keelson.Open(t.Context(), config)
	check(err)
	defer run(node)()
	awaitReady(node)

	ctx, cancel := context.WithTimeout(t.Context(), 19*time.Second) // The S3 client gives a request up after 20.
	defer cancel()
	if err := node.Objects().Upload(ctx, key, []byte("rows")); err != nil {
		t.Fatal(err)
	}
	if body, err := node.Objects().GetRange(ctx, key, 0, 4); string(body) != "rows" || err != nil {
		t.Errorf("got %q, %v", body, err)
	}
}
