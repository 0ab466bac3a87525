package bucket_test

import (
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// failureWith returns that of opening a store with some keys, or else of a read.
func failureWith(t *testing.T, endpoint, id, secret string) error {
	store, err := bucket.Open(t.Context(), bucket.Config{URL: "s3://prod/a", Endpoint: endpoint, Credentials: bucket.Credentials{AccessKeyID: id, SecretAccessKey: secret}})
	if err == nil {
		_, _, err = store.Get(t.Context(), "key")
	}
	return err
}

func expectCause(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want %q", err, cause)
	}
}

func TestAnEndpointThatHoldsTheBucketsNameIsRefused(t *testing.T) {
	for endpoint, cause := range map[string]string{
		"http://127.0.0.1:1/prod": "in its path", "http://127.0.0.1:1/prod/": "in its path", "http://127.0.0.1:1/prod/a": "in its path",
		"https://prod.s3.eu-north-1.amazonaws.com": "in its host", "127.0.0.1:1": "must have the form",
	} {
		_, err := bucket.Open(t.Context(), bucket.Config{URL: "s3://prod/a", Endpoint: endpoint, Credentials: bucket.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}})
		expectCause(t, err, cause)
	}
}

func TestAWrongRegionIsNamedWithTheRightOne(t *testing.T) {
	t.Setenv("AWS_REGION", "us-east-1")
	for status, named := range map[int]bool{http.StatusMovedPermanently: true, http.StatusBadRequest: true, http.StatusNotFound: false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("X-Amz-Bucket-Region", "eu-north-1")
			refuse(status, "Some")(w, r)
		}))
		defer server.Close()
		if err := failureWith(t, server.URL, "id", "secret"); strings.Contains(err.Error(), `"eu-north-1" and not in "us-east-1"`) != named {
			t.Errorf("after %d: %v", status, err)
		}
	}
}

func TestSettingsWorkWithALineEndBehindThem(t *testing.T) {
	t.Setenv("AWS_REGION", "eu-north-1\r")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if signed := r.Header.Get("Authorization"); !strings.Contains(signed, "Credential=id/") || !strings.Contains(signed, "/eu-north-1/") {
			t.Errorf("it is signed with %q", signed)
		}
		refuse(http.StatusNotFound, "NoSuchKey")(w, r)
	}))
	defer server.Close()
	if err := failureWith(t, server.URL+"\r\n", "id\n", "secret\r\n"); !errors.Is(err, bucket.ErrNotFound) {
		t.Error(err)
	}
	expectCause(t, failureWith(t, server.URL, "id", "sec\nret"), "AWS_SECRET_ACCESS_KEY has a line break")
}

func TestAStoreWithAnUnknownAuthorityWorksAsTheMessageSays(t *testing.T) {
	server := httptest.NewUnstartedServer(refuse(http.StatusNotFound, "NoSuchKey"))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	expectCause(t, failureWith(t, server.URL, "id", "secret"), "set AWS_CA_BUNDLE")

	file := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_CA_BUNDLE", file)
	if err := failureWith(t, server.URL, "id", "secret"); !errors.Is(err, bucket.ErrNotFound) {
		t.Error(err)
	}
}
