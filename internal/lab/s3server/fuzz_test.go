package s3server

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

// FuzzRequest sends any request twice: as it is, when it must be refused, and then signed, when it
// must not cause an internal error.
func FuzzRequest(f *testing.F) {
	const batch = "<Delete><Quiet>true</Quiet><Object><Key>k</Key><ETag>e</ETag></Object></Delete>"
	f.Add("PUT /bkt/k", "If-None-Match: *\r\nX-Amz-Meta-A: b", "body")
	f.Add("PUT /bkt/k", strings.Join(chunkedHeaders, "\r\n"), chunkedBody)
	f.Add("GET /bkt/k", "Range: bytes=1-2\r\nAuthorization: AWS4-HMAC-SHA256 Credential="+testKey.AccessKeyID+
		"/20130524/r/s3/aws4_request, SignedHeaders=host, Signature=0\r\nX-Amz-Date: 20130524T000000Z", "")
	f.Add("GET /bkt?list-type=2&prefix=k&delimiter=/&max-keys=1&continuation-token=aw&encoding-type=url", "Accept: */*", "")
	f.Add("POST /bkt?delete", contentMD5(batch), batch)
	f.Add("POST /bkt/k?uploadId=1", "If-Match: e", "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber></Part></CompleteMultipartUpload>")
	server := newHarness(f).Server
	f.Fuzz(func(t *testing.T, line, headers, body string) {
		h := harness{TB: t, Server: server}
		wire := fmt.Sprintf("%s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n%s\r\n\r\n%s", line, len(body), headers, body)
		r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(wire)))
		if err != nil {
			return
		}
		if reply := h.send(r); !slices.Contains([]int{400, 403, 501}, reply.Code) {
			t.Fatalf("an unsigned request got %d %s", reply.Code, reply.Body)
		}
		if r.Header.Get(payloadHashHeader) == "" {
			r.Header.Set(payloadHashHeader, "UNSIGNED-PAYLOAD")
		}
		if reply := h.send(sign(r, testKey, time.Now())); reply.Code == http.StatusInternalServerError {
			t.Fatalf("got %d %s", reply.Code, reply.Body)
		}
	})
}

// FuzzChunks checks that decoding does not depend on how the network splits a body, and that any
// data survives framing.
func FuzzChunks(f *testing.F) {
	f.Add([]byte(chunkedBody), uint8(3))
	f.Add([]byte("7fffffffffffffff;chunk-signature=0\r\nx"), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, size uint8) {
		whole, wholeErr := io.ReadAll(newChunkReader(bytes.NewReader(data), nil))
		split, splitErr := io.ReadAll(newChunkReader(iotest.OneByteReader(bytes.NewReader(data)), nil))
		if !bytes.Equal(whole, split) || (wholeErr == nil) != (splitErr == nil) {
			t.Fatalf("whole: %q, %v; byte by byte: %q, %v", whole, wholeErr, split, splitErr)
		}
		var framed []byte
		for chunk := range slices.Chunk(data, int(size)+1) {
			framed = fmt.Appendf(framed, "%x\r\n%s\r\n", len(chunk), chunk)
		}
		got, err := io.ReadAll(newChunkReader(bytes.NewReader(append(framed, "0\r\n\r\n"...)), nil))
		if err != nil || !bytes.Equal(got, data) {
			t.Fatalf("framed and decoded: %q, %v", got, err)
		}
	})
}
