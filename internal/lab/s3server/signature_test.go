package s3server

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

func TestOnlySignedRequestsAreServed(t *testing.T) {
	h := newHarness(t)
	put := func() *http.Request { return unsigned("PUT /bkt/k?x-id=PutObject", "body", "If-None-Match: *") }
	tampered := func(change func(*http.Request)) *http.Request {
		r := sign(put(), testKey, time.Now())
		change(r)
		return r
	}
	for i, c := range []struct {
		answer  string
		request *http.Request
	}{
		{"403 AccessDenied", put()},
		{"403 InvalidAccessKeyId", sign(put(), bucket.Credentials{AccessKeyID: "other", SecretAccessKey: testKey.SecretAccessKey}, time.Now())},
		{"403 SignatureDoesNotMatch", sign(put(), bucket.Credentials{AccessKeyID: testKey.AccessKeyID, SecretAccessKey: "guess"}, time.Now())},
		{"403 RequestTimeTooSkewed", sign(put(), testKey, time.Now().Add(-time.Hour))},
		{"403 RequestTimeTooSkewed", sign(put(), testKey, time.Now().Add(time.Hour))},
		{"403 SignatureDoesNotMatch", tampered(func(r *http.Request) { r.Method = http.MethodDelete })},
		{"403 SignatureDoesNotMatch", tampered(func(r *http.Request) { r.URL.Path += "2" })},
		{"403 SignatureDoesNotMatch", tampered(func(r *http.Request) { r.URL.RawQuery = "" })},
		{"403 SignatureDoesNotMatch", tampered(func(r *http.Request) { r.Host = "other" })},
		{"403 SignatureDoesNotMatch", tampered(func(r *http.Request) { r.Header.Del("If-None-Match") })},
		{"403 SignatureDoesNotMatch", tampered(func(r *http.Request) { r.Header.Set(payloadHashHeader, "UNSIGNED-PAYLOAD") })},
		{"403 not signed", tampered(func(r *http.Request) { r.Header.Set("X-Amz-Meta-A", "b") })},
		{"400 AuthorizationHeaderMalformed", tampered(func(r *http.Request) { r.Header.Set("Authorization", "AWS id:version2") })},
		{"400 XAmzContentSHA256Mismatch", tampered(func(r *http.Request) { r.Body = io.NopCloser(strings.NewReader("evil")) })},
		{"400 IncompleteBody", tampered(func(r *http.Request) { r.Body = io.NopCloser(strings.NewReader("bo")) })},
		{"200", tampered(func(*http.Request) {})}, // a create, so none of the above was stored
	} {
		if reply := h.send(c.request); !matches(reply, c.answer) {
			t.Errorf("case %d: got %d %s, want %s", i, reply.Code, reply.Body, c.answer)
		}
	}
}

func TestChecksums(t *testing.T) {
	h := newHarness(t)
	for _, header := range []string{ // each algorithm's published check value
		"X-Amz-Checksum-Crc32: y/Q5Jg==", "X-Amz-Checksum-Crc32c: 4waSgw==", "X-Amz-Checksum-Crc64nvme: rosUhgp5mIg=",
		"X-Amz-Checksum-Sha1: 98O8HYCOBHMq32eZZczDTKeuNEE=", contentMD5("123456789"),
	} {
		h.want("200", "PUT /bkt/k", "123456789", header)
		h.want("400 BadDigest", "PUT /bkt/k", large, header)
	}
	h.want("501", "PUT /bkt/k", "x", "X-Amz-Checksum-Unknown: AAAA")
	h.wantObject("/bkt/k", "123456789")
	h.wantBlobs(0)
}

const chunkedBody = "4\r\n1234\r\n5\r\n56789\r\n0\r\nx-amz-checksum-crc32:y/Q5Jg==\r\n\r\n"

var chunkedHeaders = []string{
	payloadHashHeader + ": STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding: aws-chunked",
	"X-Amz-Decoded-Content-Length: 9", "X-Amz-Trailer: x-amz-checksum-crc32",
}

func TestChunkedBodyIsDecodedOrRefused(t *testing.T) {
	h := newHarness(t)
	for cut := range len(chunkedBody) - len("\r\n") {
		h.want("400", "PUT /bkt/k", chunkedBody[:cut], chunkedHeaders...)
	}
	h.want("400 BadDigest", "PUT /bkt/k", strings.Replace(chunkedBody, "1234", "4321", 1), chunkedHeaders...)
	h.want("400 IncompleteBody", "PUT /bkt/k", "1\r\n0\r\n"+chunkedBody, chunkedHeaders...)
	h.want("411", "PUT /bkt/k", chunkedBody, chunkedHeaders[0])
	h.want("400 EntityTooLarge", "PUT /bkt/k", chunkedBody, chunkedHeaders[0], "X-Amz-Decoded-Content-Length: 6000000000")
	h.want("404", "GET /bkt/k", "")
	h.want("200", "PUT /bkt/k", chunkedBody, chunkedHeaders...)
	h.wantObject("/bkt/k", "123456789")
	if encoding := h.do("HEAD /bkt/k", "").Header().Get("Content-Encoding"); encoding != "" {
		t.Errorf("the object is stored with the encoding %q", encoding)
	}
}

// The request is the worked example of signed chunks with a trailer in Amazon's documentation.
func TestSignedChunks(t *testing.T) {
	example := "10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n" + strings.Repeat("a", 65536) +
		"\r\n400;chunk-signature=1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7\r\n" + strings.Repeat("a", 1024) +
		"\r\n0;chunk-signature=2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992\r\n" +
		"x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n"
	decode := func(body string) ([]byte, error) {
		r := unsigned("PUT http://s3.amazonaws.com/examplebucket/chunkObject.txt", body,
			payloadHashHeader+": STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER", "Content-Encoding: aws-chunked", "X-Amz-Date: 20130524T000000Z",
			"X-Amz-Decoded-Content-Length: 66560", "X-Amz-Storage-Class: REDUCED_REDUNDANCY", "X-Amz-Trailer: x-amz-checksum-crc32c",
			"Authorization: AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request,"+
				"SignedHeaders=content-encoding;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class;x-amz-trailer,"+
				"Signature=106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e")
		req, err := parseRequest(r, testKey, time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC), bucket.SignatureLife)
		if err != nil {
			t.Fatal(err)
		}
		payload, err := req.checkedPayload(maxPutBytes)
		if err != nil {
			t.Fatal(err)
		}
		return io.ReadAll(payload)
	}
	if body, err := decode(example); err != nil || string(body) != strings.Repeat("a", 66560) {
		t.Errorf("got %d bytes, %v", len(body), err)
	}
	for _, part := range []string{"aaaa", "1c13", "2ca2", "sOO8", "d81f"} {
		if _, err := decode(strings.Replace(example, part, "0000", 1)); !errors.Is(err, errBadSignature) {
			t.Errorf("with %q changed: got %v", part, err)
		}
	}
}
