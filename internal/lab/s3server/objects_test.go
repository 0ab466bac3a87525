package s3server

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestConditionalWrites(t *testing.T) {
	h := newHarness(t)
	h.want("404 NoSuchKey", "PUT /bkt/k", large, "If-Match: "+etagOf("A"))
	h.want("200", "PUT /bkt/k", "A", "If-None-Match: *")
	h.want("412 PreconditionFailed", "PUT /bkt/k", large, "If-None-Match: *")
	h.want("412", "PUT /bkt/k", "B", "If-Match: "+etagOf("B"))
	h.want("412", "PUT /bkt/k", "B", "If-Match:")
	h.want("501", "PUT /bkt/k", "B", "If-None-Match: "+etagOf("B"))
	h.want("501", "PUT /bkt/k", "B", "If-Match: *")
	h.wantObject("/bkt/k", "A")
	h.wantBlobs(0)
	h.want("200", "PUT /bkt/k", large, "If-Match: "+strings.Trim(etagOf("A"), `"`))
	h.want("412", "DELETE /bkt/k", "", "If-Match: "+etagOf("A"))
	h.wantObject("/bkt/k", large)
	h.want("204", "DELETE /bkt/k", "", "If-Match: "+etagOf(large))
	h.want("404 NoSuchKey", "DELETE /bkt/k", "", "If-Match: *")
	h.want("204", "DELETE /bkt/k", "")
	h.wantBlobs(0)
}

func TestOneOfManyRacingSwapsAndDeletesWins(t *testing.T) {
	h := newHarness(t)
	for round := range 100 {
		first := fmt.Sprint(round)
		h.want("200", "PUT /bkt/k", first)
		winners := make(chan string, 16)
		var racers sync.WaitGroup
		for i := range cap(winners) {
			racers.Go(func() {
				if line := []string{"PUT", "DELETE"}[i%2] + " /bkt/k"; h.do(line, "next", "If-Match: "+etagOf(first)).Code < 300 {
					winners <- line
				}
			})
		}
		if racers.Wait(); len(winners) != 1 {
			t.Fatalf("%d requests won on one ETag", len(winners))
		}
	}
}

func TestReadsDuringOverwritesAreWhole(t *testing.T) {
	need.Long(t)
	h := newHarness(t)
	bodies := []string{large, "small", large + "x"}
	h.want("200", "PUT /bkt/k", large)
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for i := range 200 {
				h.want("200", "PUT /bkt/k", bodies[i%len(bodies)])
				if reply := h.do("GET /bkt/k", ""); reply.Header().Get("ETag") != etagOf(reply.Body.String()) {
					t.Errorf("got %d with %d bytes that do not match their ETag", reply.Code, reply.Body.Len())
				}
			}
		})
	}
	clients.Wait()
}

func TestReads(t *testing.T) {
	h := newHarness(t)
	h.want("200", "PUT /bkt/k", "0123456789", "Content-Type: text/csv", "X-Amz-Meta-Site: Tromsø")
	for header, want := range map[string]string{
		"bytes=2-4": "206 234", "bytes=8-": "206 89", "bytes=-3": "206 789", "bytes=9-99": "206 9", "bytes=-99": "206 0123456789",
		"bytes=4-2": "200 0123456789", "bytes=0-1,4-5": "200 0123456789", "rows=1-2": "200 0123456789", "bytes=-": "200 0123456789",
	} {
		if reply := h.do("GET /bkt/k", "", "Range: "+header); fmt.Sprint(reply.Code, " ", reply.Body) != want {
			t.Errorf("%s: got %d %s, want %s", header, reply.Code, reply.Body, want)
		}
	}
	h.want("416 InvalidRange", "GET /bkt/k", "", "Range: bytes=10-")
	h.want("412", "GET /bkt/k", "", "If-Match: "+etagOf("other"))
	h.want("304", "GET /bkt/k", "", "If-None-Match: "+etagOf("0123456789"))
	h.want("404 NoSuchKey", "GET /bkt/absent", "")
	h.want("404 NoSuchBucket", "GET /absent/k", "")
	head := h.want("200", "HEAD /bkt/k", "").Header()
	if got := fmt.Sprint(head["Content-Length"], head["Content-Type"], head["x-amz-meta-site"]); got != "[10] [text/csv] [Tromsø]" { //nolint:staticcheck // lower case, as on the wire
		t.Errorf("HEAD has %s", got)
	}
}

func TestKeysAreNotPaths(t *testing.T) {
	h := newHarness(t)
	keys := []string{"f", "f/g", "f/", "f//g", "F", "../FORMAT", "./f", "/f", "%00", strings.Repeat("k", 1024)}
	for _, key := range keys {
		h.want("200", "PUT /bkt/"+key, large+key, "If-None-Match: *")
	}
	for _, key := range keys {
		h.wantObject("/bkt/"+key, large+key)
	}
}

func TestRefusalsChangeNothing(t *testing.T) {
	h := newHarness(t)
	h.want("200", "PUT /bkt/k", "kept")
	h.want("400 KeyTooLongError", "PUT /bkt/"+strings.Repeat("k", 1025), "x")
	h.want("400 UTF-8", "PUT /bkt/%ff", "x")
	h.want("400 MetadataTooLarge", "PUT /bkt/k", "x", "X-Amz-Meta-A: "+strings.Repeat("a", 2048))
	h.want("400 InvalidBucketName", "PUT /Bad_Name", "")
	h.want("404 NoSuchBucket", "PUT /absent/k", "x")
	for _, line := range []string{
		"PUT /bkt/k?tagging", "PUT /bkt/k?partNumber=1", "DELETE /bkt/k?versionId=1", "GET /bkt/k?acl", "POST /bkt/k", "PATCH /bkt/k",
		"PUT /bkt?versioning", "GET /bkt?versions", "DELETE /bkt", "POST /",
	} {
		h.want("501 NotImplemented", line, "x")
	}
	h.want("501", "PUT /bkt/k", "", "X-Amz-Copy-Source: /bkt/other")
	h.want("501", "PUT /bkt/k", "x", "X-Amz-Server-Side-Encryption: AES256")
	h.wantObject("/bkt/k", "kept")
}

func TestBatchDelete(t *testing.T) {
	h := newHarness(t)
	for _, key := range []string{"a", "b", "c"} {
		h.want("200", "PUT /bkt/"+key, large)
	}
	batch := func(answer, objects string) {
		t.Helper()
		body := "<Delete>" + objects + "</Delete>"
		h.want(answer, "POST /bkt?delete", body, contentMD5(body))
	}
	const a = "<Object><Key>a</Key></Object>"
	h.want("400 InvalidRequest", "POST /bkt?delete", "<Delete>"+a+"</Delete>")
	batch("400 MalformedXML", strings.Repeat(a, 1001))
	batch("400 MalformedXML", a+"<Object>")
	batch("400 MalformedXML", "")
	batch("501 VersionId", "<Object><Key>a</Key><VersionId>1</VersionId></Object>")
	h.wantBlobs(3)
	batch("200 <Deleted><Key>a</Key></Deleted><Deleted><Key>absent</Key></Deleted><Deleted><Key>c</Key></Deleted><Error><Key>b</Key><Code>PreconditionFailed",
		a+"<Object><Key>absent</Key></Object><Object><Key>b</Key><ETag>x</ETag></Object><Object><Key>c</Key><ETag>"+etagOf(large)+"</ETag></Object>")
	h.want("404", "GET /bkt/a", "")
	h.wantObject("/bkt/b", large)
	h.wantBlobs(1)
}

func TestMultipartUpload(t *testing.T) {
	h := newHarness(t)
	start := func() string {
		var started struct {
			ID string `xml:"UploadId"`
		}
		if err := xml.Unmarshal(h.want("200", "POST /bkt/k?uploads", "").Body.Bytes(), &started); err != nil {
			t.Fatal(err)
		}
		return " /bkt/k?uploadId=" + started.ID
	}
	upload, parts := start(), []string{1: strings.Repeat("a", minPartBytes), 2: "b", 3: "c"}
	list := func(numbers ...int) (text string) {
		for _, n := range numbers {
			text += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", n, etagOf(parts[n]))
		}
		return "<CompleteMultipartUpload>" + text + "</CompleteMultipartUpload>"
	}
	h.want("200", "PUT"+upload+"&partNumber=1", "replaced")
	h.want("400 InvalidPart", "POST"+upload, list(1))
	for n := 1; n <= 3; n++ {
		h.want("200", fmt.Sprintf("PUT%s&partNumber=%d", upload, n), parts[n])
	}
	h.want("400 InvalidPartOrder", "POST"+upload, list(2, 1))
	h.want("400 EntityTooSmall", "POST"+upload, list(2, 3))
	h.want("200", "PUT /bkt/k", "", "If-None-Match: *") // an unfinished upload reserves nothing
	h.want("412", "POST"+upload, list(1, 3), "If-None-Match: *")
	h.want("200 -2&#34;</ETag>", "POST"+upload, list(1, 3), "If-Match: "+etagOf(""))
	h.wantObject("/bkt/k", parts[1]+parts[3])
	h.want("404 NoSuchUpload", "PUT"+upload+"&partNumber=1", "late")

	aborted, abandoned := start(), start()
	h.want("200", "PUT"+aborted+"&partNumber=1", "x")
	h.want("200", "PUT"+abandoned+"&partNumber=1", "x")
	h.want("204", http.MethodDelete+aborted, "")
	for _, u := range h.uploads.byID {
		u.started = u.started.Add(-2 * uploadLifetime)
	}
	for range maxUploads {
		start()
	}
	h.want("503 SlowDown", "POST /bkt/k?uploads", "")
	h.wantBlobs(1)
}
