package s3server

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// request is an HTTP request whose signature has been checked. Its body has not: read that
// through payload.
type request struct {
	*http.Request
	bucket, key string
	query       url.Values
	signer      *signer
}

func parseRequest(r *http.Request, credentials bucket.Credentials, now time.Time, signatureLife time.Duration) (*request, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, errInvalidArgument.because("the query string is malformed: %v", err)
	}
	req := &request{Request: r, query: query}
	if req.signer, err = authenticate(r, query, credentials, now, signatureLife); err != nil {
		return nil, err
	}
	req.bucket, req.key, _ = strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if req.key == "" {
		return req, nil
	}
	if req.bucket == "" {
		return nil, errInvalidBucketName
	}
	return req, checkKey(req.key)
}

func checkKey(key string) error {
	switch {
	case len(key) > bucket.MaxKeyBytes:
		return errKeyTooLong
	case key == "" || !utf8.ValidString(key):
		return errInvalidArgument.because("a key must be UTF-8 and not empty")
	}
	return nil
}

type handler func(*Server, http.ResponseWriter, *request) error

type target int

const (
	onService target = iota
	onBucket
	onObject
)

// calls is all that the server offers. The first match wins.
var calls = []struct {
	target     target
	method     string
	parameters []string // all that it understands
	selector   string   // the parameter that it requires, if any
	handle     handler
}{
	{onService, http.MethodGet, nil, "", (*Server).listBuckets},
	{onBucket, http.MethodPut, nil, "", (*Server).createBucket},
	{onBucket, http.MethodHead, nil, "", (*Server).headBucket},
	{onBucket, http.MethodGet, nil, "location", (*Server).bucketLocation},
	{onBucket, http.MethodGet, listParameters, "", (*Server).listObjects},
	{onBucket, http.MethodPost, nil, "delete", (*Server).deleteObjects},
	{onObject, http.MethodGet, nil, "", (*Server).getObject},
	{onObject, http.MethodHead, nil, "", (*Server).getObject},
	{onObject, http.MethodPost, nil, "uploads", (*Server).createUpload},
	{onObject, http.MethodPut, []string{"partNumber"}, "uploadId", (*Server).uploadPart},
	{onObject, http.MethodPost, nil, "uploadId", (*Server).completeUpload},
	{onObject, http.MethodDelete, nil, "uploadId", (*Server).abortUpload},
	{onObject, http.MethodPut, nil, "", (*Server).putObject},
	{onObject, http.MethodDelete, nil, "", (*Server).deleteObject},
}

// unsupportedHeaders start the names of headers that change what a call means.
var unsupportedHeaders = []string{
	"X-Amz-Copy-Source", "X-Amz-Rename-Source", "X-Amz-Write-Offset-Bytes", "X-Amz-If-Match-",
	"X-Amz-Server-Side-Encryption", "X-Amz-Object-Lock-", "X-Amz-Tagging",
}

// route never lets an unknown call pass for a known one: PUT ?tagging must not replace the object.
func route(r *request) (handler, error) {
	for name := range r.Header {
		if slices.ContainsFunc(unsupportedHeaders, func(start string) bool { return strings.HasPrefix(name, start) }) {
			return nil, errNotImplemented.because("the header %s is not implemented", name)
		}
	}
	for _, call := range calls {
		if call.target != r.target() || call.method != r.Method || (call.selector != "" && !r.query.Has(call.selector)) {
			continue
		}
		for name := range r.query {
			if name != "x-id" && name != call.selector && !slices.Contains(call.parameters, name) {
				return nil, errNotImplemented.because("the parameter %q is not implemented", name)
			}
		}
		return call.handle, nil
	}
	return nil, errNotImplemented
}

func (r *request) target() target {
	switch {
	case r.key != "":
		return onObject
	case r.bucket != "":
		return onBucket
	}
	return onService
}
