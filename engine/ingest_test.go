package engine

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/api"
)

func TestTextAsPeopleSaveIt(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{
		"clean":           "m,t=a f=1 1\nm,t=b f=2 2\n",
		"no last newline": "m,t=a f=1 1\nm,t=b f=2 2",
		"CRLF":            "m,t=a f=1 1\r\nm,t=b f=2 2\r\n",
		"blank lines":     "\n\r\n  \nm,t=a f=1 1\n\n\nm,t=b f=2 2\n\n",
		"comments":        "# a note\r\nm,t=a f=1 1\n  # another\nm,t=b f=2 2\n",
		"byte order mark": "\uFEFFm,t=a f=1 1\nm,t=b f=2 2\n",
		"spare spaces":    "  m,t=a  f=1  1  \nm,t=b f=2 2 \r\n",
		"spellings":       "m,t=a f=1.0E0 1\nm,t=b f=2i 2\n",
		"a long string":   "m,t=a s=\"x\ny" + strings.Repeat("z", 60_000) + "\",f=1 1\nm,t=b f=2 2\n",
	} {
		n := newFakeNode()
		n.mustWrite(t, text)
		if row := n.total(t, "m", "f"); row.Count != 2 || row.Sum != 3 || row.Time.AsTime().UnixNano() != 1 {
			t.Errorf("%s: %v", name, row)
		}
	}
}

func TestEscapesAreUndone(t *testing.T) {
	n := newFakeNode()
	n.mustWrite(t, `../a\ b\,c,k\ 1=v\,\=1,k\=2=é\ 2 f\ x=3 1`)
	rows, err := n.query(&api.QueryRequest{Table: "../a b,c", Field: "f x", Tags: map[string]string{"k 1": "v,=1", "k=2": "é 2"}})
	if err != nil || len(rows) != 1 || !strings.HasPrefix(n.files[0].Key, "data/___a_b_c/") {
		t.Fatalf("rows %v, error %v, key %s", rows, err, n.files[0].Key)
	}
}

func TestBadLineIsNamedAndChangesNothing(t *testing.T) {
	t.Parallel()
	var fields, tables string
	for i := range 1001 {
		fields, tables = fields+fmt.Sprintf("f%d=1,", i), tables+fmt.Sprintf("m%d f=1\n", i)
	}
	for line, cause := range map[string]string{
		"m":                           "expected tag key or field",
		"m,t= f=1":                    "expected tag value",
		"m,t=a,t=b f=1":               `the tag "t" appears twice`,
		"m,time=a f=1":                `tag may not be named "time"`,
		"m time=1":                    `field may not be named "time"`,
		"m f=":                        "unrecognized type",
		"m f=NaN":                     "unrecognized type",
		"m f=-Inf":                    `"f"`,
		"m f=1,5":                     "want '='",
		"m f=1e999":                   "out of range",
		"m f=9223372036854775808i":    "out of range",
		`m f="open`:                   "closing quote",
		"m f=1 2027-01-05T00:00:00Z":  "invalid timestamp",
		"m f=1 99999999999999999999":  "out of range",
		"m f=1 9223372036854775807":   "timestamp is outside",
		"m\tf=1":                      `'\t'`,
		"m,t=\xff f=1":                "utf-8",
		"\uFEFFm f=1":                 "U+FEFF",
		"m " + fields + "g=1":         "at most 1000 fields",
		strings.Repeat("m", 256) + "": "the limit is 255",

		"m,t=" + strings.Repeat("v", 65535) + " f=1": "at most 65535 bytes",
		`m f="` + strings.Repeat("v", 65537) + `"`:   "at most 65536 bytes",
		"m f=1 1 " + strings.Repeat("junk", 10_000):  "unexpected text",
	} {
		n := newFakeNode()
		reply := n.post("# note\r\nm s=\"two\nlines\" 1\r\n\n" + line + "\nm f=1 1\n")
		var body influxError
		_ = json.Unmarshal(reply.Body.Bytes(), &body)
		if reply.Code != http.StatusBadRequest || body.Code != "invalid" || body.Line != 5 || len(body.Message) > 400 ||
			!strings.HasPrefix(body.Message, "line 5: ") || !strings.Contains(body.Message, cause) || len(n.objects) > 0 {
			t.Errorf("%.40q: %d %s, and %d objects", line, reply.Code, reply.Body, len(n.objects))
		}
	}
	for text, cause := range map[string]string{
		tables:              "line 1001: a request may name at most 1000 tables",
		"# note\rm f=1 1\r": "line 1: lines must end in LF or CRLF",
	} {
		if reply := newFakeNode().post(text); !strings.Contains(reply.Body.String(), cause) {
			t.Error(reply.Body)
		}
	}
}

func gzipped(text []byte) []byte {
	var body bytes.Buffer
	w := gzip.NewWriter(&body)
	_, _ = w.Write(text)
	_ = w.Close()
	return body.Bytes()
}

func TestRequests(t *testing.T) {
	t.Parallel()
	line, huge := []byte("m f=1 7\n"), bytes.Repeat([]byte("\n"), maxBodyBytes+1)
	for name, c := range map[string]struct {
		query, encoding string
		body            []byte
		status          int
		saved           time.Duration // the point's time
	}{
		"nanoseconds":       {"org=o&bucket=b&precision=ns", "", line, 204, 7},
		"microseconds":      {"precision=us", "", line, 204, 7 * time.Microsecond},
		"milliseconds":      {"precision=MS", "identity", line, 204, 7 * time.Millisecond},
		"seconds":           {"precision=s", "", line, 204, 7 * time.Second},
		"unknown precision": {"precision=h", "", line, 400, 0},
		"time overflows":    {"precision=s", "", []byte("m f=1 1700000000000"), 400, 0},
		"empty":             {"", "", nil, 204, 0},
		"gzip":              {"", "GZIP", gzipped(line), 204, 7},
		"gzip cut short":    {"", "gzip", gzipped(line)[:len(gzipped(line))-4], 400, 0},
		"not gzip":          {"", "gzip", line, 400, 0},
		"undeclared gzip":   {"", "", gzipped(line), 400, 0},
		"unknown encoding":  {"", "br", line, 400, 0},
		"too large":         {"", "", huge, 413, 0},
		"gzip bomb":         {"", "gzip", gzipped(huge), 413, 0},
	} {
		n := newFakeNode()
		request := httptest.NewRequest(http.MethodPost, "/?"+c.query, bytes.NewReader(c.body))
		request.Header.Set("Content-Encoding", c.encoding)
		reply := n.serve(request)
		if saved := n.total(t, "m", "f").Time.AsTime().UnixNano(); reply.Code != c.status || saved != int64(c.saved) {
			t.Errorf("%s: %d %s, saved at %d", name, reply.Code, reply.Body, saved)
		}
		if !n.ingest.buffer.TryAcquire(bufferBytes) {
			t.Errorf("%s: the buffer was not given back", name)
		}
	}
}

func TestLineWithoutATimeTakesTheWritersClock(t *testing.T) {
	n, before := newFakeNode(), time.Now()
	n.mustWrite(t, "m f=1")
	if at := n.total(t, "m", "f").Time.AsTime(); at.Before(before) || at.After(time.Now()) {
		t.Fatal(at)
	}
}

func TestExpiredWriteIsRefusedWhole(t *testing.T) {
	n := newFakeNode()
	n.policy.Cutoff = 10
	reply := n.post("m f=1 10\nm f=1 9\n")
	if reply.Code != http.StatusUnprocessableEntity || !strings.Contains(reply.Body.String(), "line 2") || len(n.objects) > 0 {
		t.Fatalf("%d %s", reply.Code, reply.Body)
	}
	n.mustWrite(t, "m f=1 10")
}

func TestOverloadIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sick, full, busy := newFakeNode(), newFakeNode(), newFakeNode()
		sick.overloaded = true
		full.ingest.buffer.TryAcquire(bufferBytes - requestBytes - 3)
		busy.ingest.cores = make(cores)
		for _, n := range []*fakeNode{sick, full, busy} {
			reply := n.post("m f=1 1")
			if reply.Code != http.StatusTooManyRequests || reply.Header().Get("Retry-After") != "1" || len(n.objects) > 0 {
				t.Errorf("%d %v %s", reply.Code, reply.Header(), reply.Body)
			}
		}
	})
}
