package ingest

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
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
		n.MustWrite(t, text)
		if row := n.Total(t, "m", "f"); row.Count != 2 || row.Sum != 3 || row.Time.AsTime().UnixNano() != 1 {
			t.Errorf("%s: %v", name, row)
		}
	}
}

func TestEscapesAreUndone(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, `../a\ b\,c,k\ 1=v\,\=1,k\=2=é\ 2 f\ x=3 1`)
	rows, err := n.Query(&api.QueryRequest{Table: "../a b,c", Field: "f x", Tags: map[string]string{"k 1": "v,=1", "k=2": "é 2"}})
	if err != nil || len(rows) != 1 || !strings.HasPrefix(n.Files[0].Key, "cluster/data/___a_b_c/") {
		t.Fatalf("rows %v, error %v, key %s", rows, err, n.Files[0].Key)
	}
}

func TestBadLineIsNamedAndTheOthersAreSaved(t *testing.T) {
	t.Parallel()
	inFakeTime(t, testBadLineIsNamedAndTheOthersAreSaved) // A crowded machine would let a long line pass its deadline.
}

func testBadLineIsNamedAndTheOthersAreSaved(t *testing.T) {
	var tags string
	for i := range 1001 {
		tags += fmt.Sprintf(",t%d=v", i)
	}
	for line, cause := range map[string]string{
		"m":                               "expected tag key or field",
		"m,t= f=1":                        "expected tag value",
		"m,t=a,t=b f=1":                   `the tag "t" appears twice`,
		"m,time=a f=1":                    `tag may not be named "time"`,
		"m time=1":                        `field may not be named "time"`,
		"m f=":                            "unrecognized type",
		"m f=NaN":                         "unrecognized type",
		"m f=-Inf":                        `"f"`,
		"m f=1,5":                         "want '='",
		"m f=1e999":                       "out of range",
		"m f=9223372036854775808i":        "out of range",
		`m f="open`:                       "after field",
		"m f=1 2027-01-05T00:00:00Z":      "invalid timestamp",
		"m f=1 99999999999999999999":      "out of range",
		"m f=1 9223372036854775807":       "timestamp is outside",
		"m f=1,s=\"\nm f=9 9\n\" x":       "invalid timestamp",
		"m\tf=1":                          `'\t'`,
		"m\xff f=1":                       "utf-8",
		"\x00m f=1":                       `'\x00'`,
		"m f=1,s=high":                    "unrecognized type",
		"m f=1,s=":                        "unrecognized type",
		"m f=1,s=NaN x":                   "invalid timestamp",
		"\uFEFFm f=1":                     "U+FEFF",
		"m" + tags + " f=1":               "at most 1000 tags",
		strings.Repeat("m", 256) + " f=1": "the limit is 255",

		"m,t=" + strings.Repeat("v", 65535) + " f=1": "at most 65535 bytes",
		`m f="` + strings.Repeat("v", 65537) + `"`:   "at most 65536 bytes",
		"m f=1" + strings.Repeat(",f=1", 1<<16):      "at most 65536 fields",
		"m f=1 1 " + strings.Repeat("junk", 10_000):  "unexpected text",
	} {
		n := newFakeNode()
		reply := n.Post("# note\r\nm f=1,s=\"two\nlines\" 1\r\n\n" + line + "\nm f=2 2\nm f=4,s=\"x\" 3\n")
		var body errorBody
		_ = json.Unmarshal(reply.Body.Bytes(), &body)
		if row := n.Total(t, "m", "f"); reply.Code != http.StatusBadRequest || body.Code != "invalid" || body.Line != 5 || len(body.Message) > 400 ||
			!strings.HasPrefix(body.Message, "line 5: ") || !strings.Contains(body.Message, cause) || body.Saved != 3 || body.Refused != 1 || row.Count != 3 || row.Sum != 7 {
			t.Errorf("%.40q: %d %.600s, and %v", line, reply.Code, reply.Body, row)
		}
	}
	if reply := newFakeNode().Post("# note\rm f=1 1\r"); !strings.Contains(reply.Body.String(), "line 1: lines must end in LF or CRLF") {
		t.Error(reply.Body)
	}
}

// Whatever a line is spoiled with, it takes no neighbour along, and the numbers of the lines stay true.
func TestSpoiledLinesCostNoOther(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		n := newFakeNode()
		var text string
		var good uint64
		for i := range rapid.IntRange(1, 8).Draw(t, "lines") {
			line := fmt.Sprintf(`other,t=a g=1,s="x y" %d`, i)
			if rapid.Bool().Draw(t, "good") {
				line, good = fmt.Sprintf(`m,t=a f=1,s="x y" %d`, i), good+1
			} else {
				at := rapid.IntRange(0, len(line)).Draw(t, "at")
				line = line[:at] + rapid.SampledFrom([]string{"", " ", ",", "=", "\\", "\t", "\x00", "\xff", "\r", "#"}).Draw(t, "junk") + line[rapid.IntRange(at, len(line)).Draw(t, "resume"):]
			}
			text += line + "\n"
		}
		var body errorBody
		_ = json.Unmarshal(n.Post(text).Body.Bytes(), &body)
		for _, line := range body.Data {
			if sent := strings.Split(text, "\n")[line.Number-1]; strings.ToValidUTF8(strings.TrimSuffix(sent, "\r"), "\uFFFD") != line.Text {
				t.Fatalf("line %d is %q, not %q", line.Number, sent, line.Text)
			}
		}
		if count := n.Total(t, "m", "f").Count; count != good {
			t.Fatalf("%d of %d good lines were saved: %q, %v", count, good, text, body)
		}
	})
}

func TestAFieldThatNoTableCouldHoldCostsNoOther(t *testing.T) {
	t.Parallel()
	for field, cause := range map[string]string{
		"time=1700000000":         `may not be named "time"`,
		`time="noon"`:             `may not be named "time"`,
		"g=NaN":                   "unrecognized type",
		"g=+Inf":                  "unrecognized type",
		"g=-inf":                  "not a finite number",
		"g=None":                  "unrecognized type",
		"g=1e999":                 "out of range",
		"g=18446744073709551615i": "out of range",
		`g="` + strings.Repeat("v", 70_000) + `"`:    "at most 65536 bytes",
		`g="` + strings.Repeat("\xb0", 70_000) + `"`: "at most 65536 bytes",
		strings.Repeat("g", 70_000) + "=1":           "at most 65535 bytes",
	} {
		// The usual lines give the table a template.
		usual := numbered(40, "m f=1,g=1 %d")
		text := usual + "m " + field + ",f=100 100\nm f=200," + field + " 200\n" + usual
		n := newFakeNode()
		reply := n.Post(text)
		var body errorBody
		_ = json.Unmarshal(reply.Body.Bytes(), &body)
		if reply.Code != http.StatusBadRequest || !strings.HasPrefix(body.Message, "line 41: saved without the field") || !strings.Contains(body.Message, cause) ||
			!strings.HasSuffix(body.Message, "2 lines have faults (41, 42); saved 82 of 82 lines") || n.Total(t, "m", "f").Sum != 340 || n.Total(t, "m", "g").Count != 40 {
			t.Errorf("%.40q: %d %.600s", field, reply.Code, reply.Body)
		}
		if n := newFakeNode(); n.PostTo("/write?accept_partial=false", text).Code != http.StatusBadRequest || len(n.Files) > 0 {
			t.Errorf("%.40q: a part was saved unasked", field)
		}
	}
}

func TestBytesThatAreNoTextAreSpelledOutAndKeepSeriesApart(t *testing.T) {
	t.Parallel()
	for _, target := range []string{version1.path, version2.path} {
		n := newFakeNode()
		text := numbered(40, "m,unit=u f=1 %d") + "m,unit=u\x00 f=2 1\nm,unit=u\x00\x00 f=4 1\nm,unit=é\xe9 f=8 1\nm,unit=é\xe8 f=16,s=\"85 \xb0C\",\xb5g=1 1\n"
		if reply := n.PostTo(target, text); reply.Code != http.StatusBadRequest || !strings.Contains(reply.Body.String(), "saved 44 of 44 lines") {
			t.Errorf("%d %s", reply.Code, reply.Body)
		}
		for unit, sum := range map[string]float64{"u": 40, `u\x00`: 2, `u\x00\x00`: 4, `é\xe9`: 8, `é\xe8`: 16} {
			rows, err := n.Query(&api.QueryRequest{Table: "m", Field: "f", Tags: map[string]string{"unit": unit}})
			if err != nil || len(rows) != 1 || rows[0].Sum != sum {
				t.Errorf("%s: %v, %v", unit, rows, err)
			}
		}
		if n.Total(t, "m", "s").Strings != 1 || n.Total(t, "m", `\xb5g`).Count != 1 {
			t.Error("a field is missing")
		}
	}
}

// numbered gives each line its number.
func numbered(count int, format string) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, format+"\n", i)
	}
	return text.String()
}

func TestARequestMayHaveAnyNumberOfNames(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		text   string
		points uint64
	}{
		"a signal to a line":     {numbered(3000, "m,id=%[1]d f%[1]d=1,f=1 1"), 3000},
		"too wide for columns":   {numbered(20_000, "m,id=%[1]d f%[1]d=1,f=1 1"), 20_000},
		"all in one row":         {numbered(20_000, "m f%d=1,f=1 1"), 1},
		"all in one line":        {"m " + strings.ReplaceAll(numbered(5000, "f%d=1"), "\n", ",") + "f=1 1", 1},
		"a tag to a line":        {numbered(20_000, "m,t%d=v f0=1,f=1 1"), 20_000},
		"too sparse for columns": {numbered(10_000, "m f%[1]d=1,f=1 %[1]d") + numbered(10_000, "m f=1 -1%d"), 20_000},
	} {
		n := newFakeNode()
		n.MustWrite(t, c.text)
		n.MustWrite(t, "m f0=2 1")
		before := n.Total(t, "m", "f0")
		n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
		if after := n.Total(t, "m", "f0"); n.Total(t, "m", "f").Count != c.points || before.Max != 2 || after.Sum != before.Sum {
			t.Errorf("%s: %v, then %v", name, before, after)
		}
	}
}

func TestTextThatIsNoLineProtocolIsNotReadToItsEnd(t *testing.T) {
	t.Parallel()
	const want = "none from line 100002 on was read; saved 1 of 100001"
	if reply := newFakeNode().Post("m f=1 1\n" + numbered(200_000, "%d")); !strings.Contains(reply.Body.String(), want) {
		t.Errorf("%.500s", reply.Body)
	}
}

func TestATableTakesOneBucket(t *testing.T) {
	n := newFakeNode()
	for i, c := range []struct {
		target string
		status int
	}{
		{"/api/v2/write", 204},
		{"/api/v2/write?org=grid&bucket=prod", 204},
		{"/api/v2/write?org=grid&bucket=test", 422},
		{"/api/v2/write?org=other&bucket=prod", 422},
		{"/api/v2/write?bucket=production", 422},
		{"/api/v2/write?bucket=prod/autogen", 204},
		{"/api/v2/write", 422},
		{"/write?db=prod&rp=autogen", 204},
		{"/write?db=prod&rp=weekly", 400},
		{"/api/v3/write_lp?db=prod", 204},
		{"/api/v3/write_lp?db=test", 400},
	} {
		before, own := n.Total(t, "m", "f").Count, fmt.Sprint("own", i)
		reply := n.PostTo(c.target, fmt.Sprintf("m f=1 %d\n%s f=1 1", i, own))
		if saved := n.Total(t, "m", "f").Count > before; reply.Code != c.status || saved != (c.status == 204) || n.Total(t, own, "f").Count != 1 {
			t.Errorf("%s: %d %s", c.target, reply.Code, reply.Body)
		}
	}
}

func TestOfTwoBucketsThatArriveTogetherOneIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		var log sync.Mutex
		n.OnCommit = func(change model.Change, _ func()) error {
			log.Lock()
			defer log.Unlock()
			return n.Admit(change)
		}
		n.MustWrite(t, "first f=1")
		statuses := make(chan int)
		for _, bucket := range []string{"prod", "test"} {
			go func() { statuses <- n.PostTo("/api/v2/write?bucket="+bucket, "m f=1 1").Code }()
		}
		if a, b := <-statuses, <-statuses; min(a, b) != 204 || max(a, b) != 422 {
			t.Errorf("statuses %d and %d", a, b)
		}
		time.Sleep(maxPause)
	})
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
	line := []byte("m f=1 7\n")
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
		"version 1":         {"/write?db=d", "", line, 204, 7},
		"version 1, hours":  {"/write?db=d&precision=h", "", line, 204, 7 * time.Hour},
		"version 3":         {"/api/v3/write_lp?db=d&precision=microsecond&no_sync=true", "gzip", gzipped(line), 204, 7 * time.Microsecond},
		"guessed seconds":   {"/api/v3/write_lp?db=d", "", line, 204, 7 * time.Second},
		"guessed ms":        {"/api/v3/write_lp?db=d", "", []byte("m f=1 1700000000000"), 204, 17e17},
		"guessed ns":        {"/api/v3/write_lp?precision=auto", "", []byte("m f=1 1700000000000000001"), 204, 17e17 + 1},
		"whole or nothing":  {"accept_partial=false", "", []byte("m f=1 7\nm"), 400, 0},
		"a long bucket":     {"bucket=" + strings.Repeat("b", 2000), "", line, 400, 0},
		"time overflows":    {"precision=s", "", []byte("m f=1 1700000000000"), 400, 0},
		"empty":             {"", "", nil, 204, 0},
		"gzip":              {"", "GZIP", gzipped(line), 204, 7},
		"gzip cut short":    {"", "gzip", gzipped(line)[:len(gzipped(line))-4], 400, 0},
		"not gzip":          {"", "gzip", line, 400, 0},
		"undeclared gzip":   {"", "", gzipped(line), 400, 0},
		"unknown encoding":  {"", "br", line, 400, 0},
	} {
		n, target := newFakeNode(), c.query
		if !strings.HasPrefix(target, "/") {
			target = version2.path + "?" + target
		}
		request := httptest.NewRequest(http.MethodPost, target, bytes.NewReader(c.body))
		request.Header.Set("Content-Encoding", c.encoding)
		reply := n.Serve(request)
		if saved := n.Total(t, "m", "f").Time.AsTime().UnixNano(); reply.Code != c.status || saved != int64(c.saved) {
			t.Errorf("%s: %d %s, saved at %d", name, reply.Code, reply.Body, saved)
		}
		if n.Held(model.IngestMemory) > 0 {
			t.Errorf("%s: the buffer was not given back", name)
		}
	}
}

func TestLineWithoutATimeTakesTheWritersClock(t *testing.T) {
	n, before := newFakeNode(), time.Now()
	n.MustWrite(t, "m f=1")
	if at := n.Total(t, "m", "f").Time.AsTime(); at.Before(before) || at.After(time.Now()) {
		t.Fatal(at)
	}
	n.Skew.Store(int64(-time.Hour))
	n.MustWrite(t, "fast f=1")
	if at := n.Total(t, "fast", "f").Time.AsTime(); at.After(n.Now()) {
		t.Fatalf("a writer whose clock is an hour ahead wrote at %v", at)
	}
}

func TestOnlyTheExpiredLineIsRefused(t *testing.T) {
	n := newFakeNode()
	n.Rules.Cutoff = 10
	reply := n.Post("m f=1 10\nm f=1 9\n")
	if reply.Code != http.StatusUnprocessableEntity || !strings.Contains(reply.Body.String(), "line 2") || n.Total(t, "m", "f").Count != 1 {
		t.Fatalf("%d %s", reply.Code, reply.Body)
	}
}

func TestOverloadIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sick, full, busy := newFakeNode(), newFakeNode(), newFakeNode()
		sick.Shedding = true
		full.LeaveRoom(model.IngestMemory, requestBytes+3)
		busy.LeaveCores(t, 0)
		for _, n := range []*fakeNode{sick, full, busy} {
			reply := n.Post("m f=1 1")
			if reply.Code != http.StatusTooManyRequests || reply.Header().Get("Retry-After") != "1" || len(n.Objects) > 0 {
				t.Errorf("%d %v %s", reply.Code, reply.Header(), reply.Body)
			}
			if reply := n.PostTo("/write", "m f=1 1"); reply.Code != http.StatusServiceUnavailable {
				t.Errorf("Telegraf would drop the batch after %d", reply.Code)
			}
		}
	})
}

func TestAStringThatWasCutOffCostsOneLine(t *testing.T) {
	for _, next := range []string{"  at Pitch.run", ", and so on", "\nat Pitch.run"} {
		n := newFakeNode()
		reply := n.Post("events message=\"pitch contr\nm f=1 1\nm f=2 2\nevents message=\"" + next + "\" 1\nm f=4 3")
		if sum := n.Total(t, "m", "f").Sum; sum != 7 || !strings.Contains(reply.Body.String(), "saved 4 of 5 lines") {
			t.Errorf("before %q: the sum is %v, and the answer %s", next, sum, reply.Body)
		}
	}
	n := newFakeNode()
	n.MustWrite(t, "events key=\"AAAA\nm f=\"\nevents message=\" \"")
	if reply := n.Post("events message=\"a\nm f=1 1\nb\" soon"); !strings.Contains(reply.Body.String(), "with the next 2 lines") || n.Total(t, "m", "f").Count > 0 {
		t.Errorf("the inside of a string was taken for lines, or not named: %s", reply.Body)
	}
}

// A proxy may give up on the body and still pass the answer on.
func TestABodyThatWasCutShortIsAskedForAgain(t *testing.T) {
	for encoding, body := range map[string][]byte{"": []byte("m f=1 1\nm f=2"), "gzip": gzipped([]byte("m f=1 1"))[:20]} {
		n := newFakeNode()
		request := httptest.NewRequest(http.MethodPost, version2.path, io.MultiReader(bytes.NewReader(body), iotest.ErrReader(io.ErrUnexpectedEOF)))
		request.Header.Set("Content-Encoding", encoding)
		if reply := n.Serve(request); reply.Code != http.StatusServiceUnavailable || len(n.Objects) > 0 {
			t.Errorf("%q: %d %s", encoding, reply.Code, reply.Body)
		}
	}
}

func TestASmallWriteDoesNotHoldALargeOnesMemory(t *testing.T) {
	n := newFakeNode()
	n.MustWrite(t, strings.Repeat("\n", wholeBytes/2))
	for range 100 {
		if held := bodyBuffers.Get().(*bytes.Buffer).Cap(); held >= wholeBytes/2 {
			t.Fatalf("the next write is charged %d bytes, and would hold %d", requestBytes, held)
		}
	}
}

func TestARefusedWriteLeavesNoBufferBehind(t *testing.T) {
	n := newFakeNode()
	runtime.GC() // Two collections empty the pool.
	runtime.GC()
	n.LeaveRoom(model.IngestMemory, 1<<20)
	const line = "refused f=1 1\n"
	if code := n.Post(strings.Repeat(line, 100_000)).Code; code != http.StatusTooManyRequests {
		t.Fatal(code)
	}
	for range 100 {
		if kept := bodyBuffers.Get().(*bytes.Buffer).AvailableBuffer(); bytes.HasPrefix(kept[:cap(kept)], []byte(line)) {
			t.Fatalf("%d bytes are kept, and charged to nobody", cap(kept))
		}
	}
}

// The cluster's time waits for clocks that were set back.
func TestUntimedLinesOverwriteNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.WallClock = time.Now
		for second := range 75 {
			n.Skew.Store(int64(10*time.Minute - time.Duration(second)*time.Second))
			n.PostTo("/api/v2/write?precision=s", "m f=1")
			time.Sleep(time.Second)
		}
		if count := n.Total(t, "m", "f").Count; count != 75 {
			t.Errorf("%d of 75 are left", count)
		}
	})
}

// A client that reads only once it has sent would see a reset connection.
func TestAnOversizedBodyIsReadToItsEnd(t *testing.T) {
	body := bytes.NewReader(make([]byte, maxBodyBytes+1))
	if reply := newFakeNode().Serve(httptest.NewRequest(http.MethodPost, version2.path, body)); reply.Code != http.StatusRequestEntityTooLarge || body.Len() > 0 {
		t.Errorf("%d, with %d bytes unread", reply.Code, body.Len())
	}
}
