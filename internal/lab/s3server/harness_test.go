package s3server

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// testKey is the example key of Amazon's documentation, so that its worked signatures apply.
var testKey = bucket.Credentials{AccessKeyID: "AKIAIOSFODNN7EXAMPLE", SecretAccessKey: "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}

// harness is a server with the bucket "bkt", on a disk in memory.
type harness struct {
	testing.TB
	*Server
	fs vfs.FS
}

func newHarness(t testing.TB) harness { return harnessOn(t, vfs.NewMem()) }

func harnessOn(t testing.TB, fs vfs.FS) harness {
	t.Helper()
	server, err := open(fs, Config{Dir: "/data", Credentials: testKey, Buckets: []string{"bkt"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := server.Close(); err != nil {
			t.Error(err)
		}
	})
	return harness{t, server, fs}
}

// unsigned builds a request from "METHOD /target", a body, and headers as "Name: value".
func unsigned(line, body string, headers ...string) *http.Request {
	method, target, _ := strings.Cut(line, " ")
	r := httptest.NewRequest(method, target, strings.NewReader(body))
	r.Header.Set(payloadHashHeader, hexSHA256(body))
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ":")
		r.Header.Set(name, strings.TrimSpace(value))
	}
	return r
}

// sign uses the SDK's signer, which shares no code with the server's check.
func sign(r *http.Request, key bucket.Credentials, at time.Time) *http.Request {
	if r.ContentLength > 0 {
		r.Header.Set("Content-Length", fmt.Sprint(r.ContentLength))
	}
	r.URL.RawPath = escapePath(r.URL.Path)
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	credentials := aws.Credentials{AccessKeyID: key.AccessKeyID, SecretAccessKey: key.SecretAccessKey}
	if err := signer.SignHTTP(r.Context(), credentials, r, r.Header.Get(payloadHashHeader), "s3", "eu-west-1", at); err != nil {
		panic(err)
	}
	return r
}

func (h harness) send(r *http.Request) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	h.ServeHTTP(reply, r)
	return reply
}

func (h harness) do(line, body string, headers ...string) *httptest.ResponseRecorder {
	return h.send(sign(unsigned(line, body, headers...), testKey, time.Now()))
}

// want sends a request and checks the reply against "STATUS", or "STATUS text in its body".
func (h harness) want(answer, line, body string, headers ...string) *httptest.ResponseRecorder {
	h.Helper()
	reply := h.do(line, body, headers...)
	if !matches(reply, answer) {
		h.Errorf("%.80s %.200q: got %d %.400s, want %.80s", line, headers, reply.Code, reply.Body, answer)
	}
	return reply
}

func matches(reply *httptest.ResponseRecorder, answer string) bool {
	status, text, _ := strings.Cut(answer, " ")
	return fmt.Sprint(reply.Code) == status && strings.Contains(reply.Body.String(), text)
}

func (h harness) wantObject(path, body string) {
	h.Helper()
	if reply := h.do("GET "+path, ""); reply.Code != http.StatusOK || reply.Body.String() != body {
		h.Errorf("%s: got %d %.80q, want %.80q", path, reply.Code, reply.Body, body)
	}
}

func (h harness) wantBlobs(n int) {
	h.Helper()
	if blobs, err := h.fs.List("/data/blobs"); err != nil || len(blobs) != n {
		h.Errorf("the disk has %d blobs (%v), want %d", len(blobs), err, n)
	}
}

func etagOf(body string) string { return fmt.Sprintf(`"%x"`, md5.Sum([]byte(body))) }

func contentMD5(body string) string {
	sum := md5.Sum([]byte(body))
	return "Content-MD5: " + base64.StdEncoding.EncodeToString(sum[:])
}

// large is too big to be kept in the index.
var large = strings.Repeat("0123456789", 27_000)
