package bucket_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

var testKey = bucket.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}

// scripted returns a store whose every request is answered by reply, and a count of those requests.
func scripted(t *testing.T, reply http.HandlerFunc) (bucket.Store, *atomic.Int64) {
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		_, _ = io.Copy(io.Discard, r.Body)
		reply(w, r)
	}))
	t.Cleanup(server.Close)
	return buckettest.Open(t, bucket.Config{URL: "s3://keelson/p", Endpoint: server.URL, Credentials: testKey}), &requests
}

// queued puts a node's queue in front of a store.
func queued(store bucket.Store) transfer.Store {
	return transfer.New(machine.System(), store, 256).As(transfer.Query)
}

func refuse(status int, code string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
}

func gatewayPage(w http.ResponseWriter, _ *http.Request) {
	fmt.Fprint(w, "<html><body>Down for maintenance</body></html>")
}

func TestAGatewaysPageIsNoObject(t *testing.T) {
	store, _ := scripted(t, gatewayPage)
	if body, _, err := store.Get(t.Context(), "k"); err == nil || errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("got %q, %v", body, err)
	}
}

func TestAnUploadCarriesItsChecksum(t *testing.T) {
	store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) { w.Header().Set("ETag", r.Header.Get("Content-MD5")) })
	if sum, err := store.Create(t.Context(), "k", []byte("body")); sum != "hBotaJrYa9FhFEdFPCLG/A==" || err != nil {
		t.Errorf("it was sent with %q: %v", sum, err)
	}
}

func TestWritesAreSentOnceAndClaimOnlyProvenOutcomes(t *testing.T) {
	t.Setenv("AWS_MAX_ATTEMPTS", "5")
	t.Setenv("AWS_RETRY_MODE", "adaptive")
	for name, c := range map[string]struct {
		reply http.HandlerFunc
		want  error
	}{
		"412":             {refuse(412, "PreconditionFailed"), bucket.ErrPrecondition},
		"409":             {refuse(409, "ConditionalRequestConflict"), bucket.ErrConflict},
		"absent key":      {refuse(404, "NoSuchKey"), bucket.ErrNotFound},
		"slow down":       {refuse(503, "SlowDown"), bucket.ErrThrottled},
		"429":             {refuse(429, ""), bucket.ErrThrottled},
		"absent bucket":   {refuse(404, "NoSuchBucket"), nil},
		"a proxy's 404":   {http.NotFound, nil},
		"denied":          {refuse(403, "AccessDenied"), nil},
		"skewed clock":    {refuse(403, "RequestTimeTooSkewed"), nil},
		"request timeout": {refuse(400, "RequestTimeout"), nil},
		"500":             {refuse(500, "InternalError"), nil},
		"a gateway's 200": {gatewayPage, nil},
		"lost reply":      {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			store, requests := scripted(t, c.reply)
			_, createErr := store.Create(t.Context(), "k", []byte("x"))
			_, swapErr := store.Swap(t.Context(), "k", nil, `"e"`)
			for _, err := range []error{createErr, swapErr, store.Delete(t.Context(), []string{"k"})} {
				for _, outcome := range []error{bucket.ErrPrecondition, bucket.ErrConflict, bucket.ErrNotFound, bucket.ErrThrottled} {
					if err == nil || errors.Is(err, outcome) != errors.Is(c.want, outcome) {
						t.Fatalf("got %v, want the outcome %v", err, c.want)
					}
				}
			}
			if n := requests.Load(); n != 3 {
				t.Errorf("3 writes made %d requests", n)
			}
		})
	}
}

// net/http itself resends some requests when a pooled connection dies under them.
func TestWriteIsNotResentWhenPooledConnectionDies(t *testing.T) {
	store, requests := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/lost") {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("ETag", `"e"`)
	})
	create(t, store, "warm", "x")
	if _, err := store.Create(t.Context(), "lost", nil); err == nil || requests.Load() != 2 {
		t.Fatalf("got %v after %d requests", err, requests.Load())
	}
}

func TestAReadIsSentOnce(t *testing.T) {
	t.Setenv("AWS_MAX_ATTEMPTS", "5")
	store, requests := scripted(t, refuse(503, "SlowDown"))
	_, _, err := store.Get(t.Context(), "k")
	wantError(t, err, bucket.ErrThrottled)
	_, _, err = store.List(t.Context(), "", "")
	wantError(t, err, bucket.ErrThrottled)
	if n := requests.Load(); n != 2 {
		t.Errorf("two reads made %d requests", n)
	}
}

func TestCallEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	store, _ := scripted(t, func(_ http.ResponseWriter, r *http.Request) {
		cancel()
		<-r.Context().Done()
	})
	_, err := store.Create(ctx, "k", nil)
	wantError(t, err, context.Canceled)
}

func TestBatchDeleteReportsFailedKeys(t *testing.T) {
	answer := func(code string) error {
		store, _ := scripted(t, func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, "<DeleteResult><Error><Key>p/b</Key><Code>%s</Code></Error></DeleteResult>", code)
		})
		return store.Delete(t.Context(), []string{"a", "b"})
	}
	wantError(t, answer("NoSuchKey"), nil)
	wantError(t, answer("SlowDown"), bucket.ErrThrottled)
	if err := answer("AccessDenied"); err == nil || !strings.Contains(err.Error(), "p/b") {
		t.Errorf("got %v, want an error that names the key", err)
	}
	if left, named := errors.AsType[*bucket.UndeletedError](answer("AccessDenied")); !named || fmt.Sprint(left.Keys) != "[b]" {
		t.Errorf("the keys that are left are %v", left)
	}
	store, _ := scripted(t, refuse(http.StatusOK, "InternalError"))
	if store.Delete(t.Context(), []string{"a"}) == nil {
		t.Error("an error inside a 200 passed for success")
	}
}

func TestListReadsPastEmptyPages(t *testing.T) {
	store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		page := "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"
		if r.URL.Query().Get("continuation-token") == "next" {
			page = "<EncodingType>url</EncodingType><Contents><Key>p/</Key></Contents><Contents><Key>p/a+b%01</Key></Contents>"
		}
		if r.URL.Query().Has("start-after") {
			page = "<IsTruncated>false</IsTruncated>"
		}
		fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", page)
	})
	wantKeys(t, store, "", "", "a b\x01")
}

func TestAPatientListingGoesOnFromItsLastEmptyPage(t *testing.T) {
	var failed atomic.Bool
	store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		token := r.URL.Query().Get("continuation-token")
		switch {
		case r.URL.Query().Get("start-after") == "p/a":
			fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		case token == "" && failed.Load():
			t.Error("it started again")
			fallthrough
		case token == "xx" && !failed.Swap(true):
			refuse(http.StatusInternalServerError, "InternalError")(w, r)
		case token == "xxx":
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>p/a</Key></Contents></ListBucketResult>")
		default:
			fmt.Fprintf(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>%sx</NextContinuationToken></ListBucketResult>", token)
		}
	})
	var answered atomic.Int32
	page, _, err := queued(store).Watch(func(err error) {
		if err == nil {
			answered.Add(1)
		}
	}).List(t.Context(), "", "")
	if err != nil || len(page) != 1 || answered.Load() != 4 {
		t.Errorf("got %v, %v after %d pages", page, err, answered.Load())
	}
}

func TestWrongBytesAreNeverReturned(t *testing.T) {
	ignoresRange, _ := scripted(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "0123456789") })
	if body, err := ignoresRange.GetRange(t.Context(), "k", 5, 2); err == nil {
		t.Errorf("the whole object %q passed for a range", body)
	}
	cutShort, _ := scripted(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "10")
		fmt.Fprint(w, "01234")
	})
	if body, _, err := cutShort.Get(t.Context(), "k"); err == nil {
		t.Errorf("the partial body %q passed for the object", body)
	}
}

func TestOpenFollowsTheAWSSettings(t *testing.T) {
	local := buckettest.Local(t)
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": local.Credentials.AccessKeyID, "AWS_SECRET_ACCESS_KEY": local.Credentials.SecretAccessKey,
		"AWS_ENDPOINT_URL_S3": local.Endpoint, "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	create(t, buckettest.Open(t, bucket.Config{URL: local.URL + "/a"}), "k", "x")
	wantBody(t, buckettest.Open(t, local), "a/k", "x")
	if _, err := bucket.Open(t.Context(), bucket.Config{URL: local.URL, Endpoint: "localhost:7400"}); err == nil {
		t.Error("an endpoint without a scheme was accepted")
	}
}

func TestParseLocation(t *testing.T) {
	for text, want := range map[string]string{
		"s3://keelson": "s3://keelson/", "s3://keelson/": "s3://keelson/", "S3://keelson/a/b\r\n": "s3://keelson/a/b/",
		"s3://keelson/a/": "s3://keelson/a/", "s3://keelson/a%20b?c": "s3://keelson/a%20b?c/",
		"": "", "keelson": "", "http://keelson": "", "s3://": "", "s3://Keelson": "", "s3://host:9000/keelson": "",
		"s3://keelson//": "", "s3://keelson/a//b": "", "s3://keelson/../a": "", "s3://keelson/.": "",
	} {
		got, err := bucket.ParseLocation(text)
		if (err != nil) != (want == "") || (err == nil && got.String() != want) {
			t.Errorf("ParseLocation(%q) = %v, %v; want %q", text, got, err, want)
		}
	}
}

// A store may refuse before it reads the body, and then reset a client that goes on sending.
func TestSlowRefusalOfALargeWriteIsNotLost(t *testing.T) {
	need.Long(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		connection, stream, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer connection.Close()
		_ = connection.SetReadDeadline(time.Now().Add(1500 * time.Millisecond)) // past the SDK's own patience
		if _, err := stream.ReadByte(); err != nil {
			fmt.Fprint(connection, "HTTP/1.1 412 Precondition Failed\r\nConnection: close\r\n\r\n")
		}
	}))
	defer server.Close()
	store := buckettest.Open(t, bucket.Config{URL: "s3://keelson", Endpoint: server.URL, Credentials: testKey})
	_, err := store.Create(t.Context(), "k", make([]byte, 3<<20))
	wantError(t, err, bucket.ErrPrecondition)
}

func TestAStoreThatThrottlesGetsFewRetries(t *testing.T) {
	need.Long(t)
	store, requests := scripted(t, refuse(http.StatusServiceUnavailable, "SlowDown"))
	const reads = 300
	queue := queued(store)
	var group sync.WaitGroup
	for range reads {
		group.Go(func() {
			if _, _, err := queue.Get(t.Context(), "k"); !errors.Is(err, bucket.ErrThrottled) {
				t.Errorf("got %v", err)
			}
		})
	}
	if group.Wait(); requests.Load() > reads*6/5 {
		t.Errorf("%d reads took %d requests", reads, requests.Load())
	}
}

func TestAHugeObjectIsNotReadWholeForARecordOrARange(t *testing.T) {
	huge := make([]byte, 8<<20)
	store, _ := scripted(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("Content-Range", "bytes 0-8388607/8388608")
		_, _ = w.Write(huge)
	})
	for key, want := range map[string]int{
		layout.ClaimKey: 1 << 20, layout.HeadKey: 1 << 20, "_keelson/ledger/a": 1 << 20, "_keelson/checkpoints/packs/a": len(huge),
	} {
		if body, etag, err := store.Get(t.Context(), key); len(body) != want || etag == "" || err != nil {
			t.Errorf("%s: %d bytes, ETag %q, %v", key, len(body), etag, err)
		}
	}
	if body, err := store.GetRange(t.Context(), "data", 0, 10); len(body) != 10 || err != nil {
		t.Errorf("a range: %d bytes, %v", len(body), err)
	}
}
