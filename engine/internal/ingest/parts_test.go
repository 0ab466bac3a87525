package ingest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// manyLines need some twenty parts on a small writer.
const manyLines = 1 << 15

func smallWriter() *fakeNode {
	n := newFakeNode()
	n.Budget = budget.New(budget.Config{Heap: 8 << 20})
	n.Ingest = New(n, n)
	return n
}

// inFakeTime keeps a slow machine from missing a write's deadline.
func inFakeTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		test(t)
		time.Sleep(time.Minute) // for the queue's pause
	})
}

func post(n *fakeNode, target, encoding string, body io.Reader) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, target, body)
	request.Header.Set("Content-Encoding", encoding)
	return n.Serve(request)
}

// Telegraf's output for version 1 drops its batch after any 4xx, and never sends it in halves.
func TestAnAgentThatCannotSplitKeepsAWriteThatIsTooLarge(t *testing.T) {
	t.Parallel()
	long := numbered(2*manyLines, "m f=1 %d")
	for name, c := range map[string]struct {
		encoding string
		body     io.Reader
		points   uint64
	}{
		"long":              {"", strings.NewReader(long), 2 * manyLines},
		"of unknown length": {"", iotest.HalfReader(strings.NewReader(long)), 2 * manyLines},
		"gzip":              {"gzip", bytes.NewReader(gzipped([]byte(long))), 2 * manyLines},
		"wide":              {"", strings.NewReader(numbered(6000, "m f=1,a%[1]d=1,b%[1]d=1,c%[1]d=1 %[1]d")), 6000},
		"strings":           {"", strings.NewReader(numbered(600, "m f=1,s=\""+strings.Repeat("m f=1 -1\n", 100)+"\" %d")), 600},
	} {
		inFakeTime(t, func(t *testing.T) {
			n := smallWriter()
			reply := post(n, "/write?db=d", c.encoding, c.body)
			if held := n.Held(model.IngestMemory); reply.Code != http.StatusNoContent || len(n.Files) < 2 || held > 0 {
				t.Fatalf("%s: %d %s, in %d files, and %d bytes are still held", name, reply.Code, reply.Body, len(n.Files), held)
			}
			n.Budget = newFakeNode().Budget
			if count := n.Total(t, "m", "f").Count; count != c.points {
				t.Errorf("%s: %d of %d points", name, count, c.points)
			}
		})
	}
}

func TestARequestPastEachLimitOfOneChangeIsSaved(t *testing.T) {
	need.Long(t)
	t.Parallel()
	padded := "m f=1 %d" + strings.Repeat(" ", 1000)
	for name, c := range map[string]struct {
		text   string
		points uint64
	}{
		"bytes":   {numbered(2*wholeBytes/1000, padded), 2 * wholeBytes / 1000},
		"tables":  {numbered(points.MaxTables+1, "m%d f=1 1") + "m f=1 2", 1},
		"columns": {numbered(1200, "m%d "+strings.ReplaceAll(numbered(900, "f%d=1"), "\n", ",")+"f=1 1") + "m f=1 2", 1},
	} {
		inFakeTime(t, func(t *testing.T) {
			n := newFakeNode()
			if reply := n.Post(c.text); reply.Code != http.StatusNoContent || n.Total(t, "m", "f").Count != c.points {
				t.Errorf("%s: %d %s", name, reply.Code, reply.Body)
			}
		})
	}
}

func TestARequestThatIsRefusedForGoodHasSavedNothing(t *testing.T) {
	need.Long(t)
	t.Parallel()
	sound := numbered(manyLines, "m f=1 %d")
	zipped, blank := gzipped([]byte(sound)), strings.Repeat("#"+strings.Repeat(" ", 1022)+"\n", maxBodyBytes>>10)
	for name, c := range map[string]struct {
		node            func() *fakeNode
		query, encoding string
		body            io.Reader
		status          int
	}{
		"too long":           {newFakeNode, "", "", strings.NewReader(sound + blank), 413},
		"too long, untold":   {newFakeNode, "", "", iotest.HalfReader(strings.NewReader(sound + blank)), 413},
		"a gzip bomb":        {newFakeNode, "", "gzip", bytes.NewReader(gzipped([]byte(sound + blank))), 413},
		"too many tables":    {newFakeNode, "", "", strings.NewReader(numbered(maxPartTables+1, "m%d f=1 1")), 413},
		"too many parts":     {smallWriter, "", "", strings.NewReader(strings.Repeat("m f=1 1\n", 20*manyLines)), 413},
		"too long a line":    {smallWriter, "", "", strings.NewReader(sound + "m f=1" + strings.Repeat(" ", 1<<20) + "1\n" + sound), 413},
		"too many strings":   {smallWriter, "", "", strings.NewReader(sound + "m " + numbered(30_000, "\",s%d=\"")[2:] + "\" 1\n" + sound), 413},
		"gzip that is cut":   {smallWriter, "", "gzip", bytes.NewReader(zipped[:len(zipped)-4]), 400},
		"a body that is cut": {smallWriter, "", "", io.MultiReader(strings.NewReader(sound), iotest.ErrReader(io.ErrUnexpectedEOF)), 503},
		"all or nothing":     {smallWriter, "accept_partial=false", "", strings.NewReader(sound + "m"), 400},
	} {
		inFakeTime(t, func(t *testing.T) {
			n := c.node()
			if reply := post(n, "/write?"+c.query, c.encoding, c.body); reply.Code != c.status || len(n.Objects) > 0 || n.Held(model.IngestMemory) > 0 {
				t.Errorf("%s: %d %.300s, with %d objects", name, reply.Code, reply.Body, len(n.Objects))
			}
		})
	}
}

func TestTheLastLineWinsInWhateverOrderThePartsLand(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := smallWriter()
		var uploads atomic.Int64
		n.OnUpload = func(apply func()) error {
			time.Sleep(time.Duration(400-10*uploads.Add(1)) * time.Millisecond)
			apply()
			return nil
		}
		began := time.Now()
		if reply := n.Post(numbered(manyLines, "m f=%d 1")); reply.Code != http.StatusNoContent {
			t.Fatal(reply.Body)
		}
		if row := n.Total(t, "m", "f"); row.Count != 1 || row.Sum != manyLines-1 {
			t.Errorf("after %v: %v", time.Since(began), row)
		}
	})
}

// Its client may have given up unseen, and have sent a correction.
func TestAPartThatIsSavedAfterTheDeadlineUndoesNothing(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := smallWriter()
		n.OnUpload = func(apply func()) error {
			time.Sleep(time.Second)
			apply()
			return nil
		}
		first := make(chan int)
		go func() { first <- n.Post(numbered(manyLines, "m f=1 %d")).Code }()
		time.Sleep(txn.Patience)
		n.MustWrite(t, fmt.Sprint("m f=0 ", manyLines-1))
		corrected := time.Now()
		if code := <-first; code != http.StatusNoContent || time.Since(corrected) < time.Second {
			t.Fatalf("%d, %v after the correction", code, time.Since(corrected))
		}
		if row := n.Total(t, "m", "f"); row.Count != manyLines || row.Sum != manyLines-1 {
			t.Error(row)
		}
	})
}

func TestNoPartIsSavedForAClientThatMayHaveLeft(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		text := numbered(manyLines, "m f=1 %d")
		gone, late := smallWriter(), smallWriter()
		gone.OnRecheck = func(context.Context) error { return errors.New("it has hung up") }
		request := httptest.NewRequest(http.MethodPost, version1.path, strings.NewReader(text))
		request.Header.Set(txn.DeadlineHeader, time.Now().Add(-time.Second).Format(time.RFC3339))
		if a, b := gone.Post(text).Code, late.Serve(request).Code; a != http.StatusServiceUnavailable || b != a || len(gone.Objects)+len(late.Objects) > 0 {
			t.Errorf("%d and %d, with %d and %d objects", a, b, len(gone.Objects), len(late.Objects))
		}
	})
}

func TestAFailureMidwayAsksForAllAgain(t *testing.T) {
	t.Parallel()
	for _, failure := range []error{errors.New("the log is gone"), model.Refuse(model.Overloaded, "busy"), model.Refuse(model.Invalid, "halted")} {
		inFakeTime(t, func(t *testing.T) {
			n, text := smallWriter(), numbered(manyLines, "m f=1 %d")
			var commits atomic.Int64
			n.OnCommit = func(_ model.Change, apply func()) error {
				if commits.Add(1) == 5 {
					return failure
				}
				apply()
				return nil
			}
			if reply := n.Post(text); reply.Code != http.StatusServiceUnavailable || len(n.Files) == 0 || n.Held(model.IngestMemory) > 0 {
				t.Errorf("%v: %d %s", failure, reply.Code, reply.Body)
			}
			if reply := n.Post(text); reply.Code != http.StatusNoContent || n.Total(t, "m", "f").Count != manyLines {
				t.Errorf("sent again: %d %s", reply.Code, reply.Body)
			}
		})
	}
}

func TestPartsGetTheAnswerOfTheWhole(t *testing.T) {
	t.Parallel()
	sound := numbered(manyLines/2, "m f=1 1%d")
	for name, text := range map[string]string{
		"bad lines":         "\uFEFF" + sound + "m f=\r\n\n" + sound + "m f=1,g=NaN 7\nm s=\"open\n" + sound + "m f=1 1",
		"a late section":    section("d", "autogen", 1) + sound + sound + section("other", "autogen", 2) + sound,
		"another's section": section("other", "autogen", 1) + sound + sound,
	} {
		inFakeTime(t, func(t *testing.T) {
			whole, parts := newFakeNode(), smallWriter()
			whole.Rules.Cutoff, parts.Rules.Cutoff = 2, 2
			want, got := whole.PostTo("/write?db=d", text), parts.PostTo("/write?db=d", text)
			var answer errorBody
			_ = json.Unmarshal(got.Body.Bytes(), &answer)
			if got.Code != want.Code || got.Body.String() != want.Body.String() || len(parts.Files) < 2 || answer.Saved == 0 {
				t.Errorf("%s: in %d parts it is %d %.300s, and whole %d %.300s", name, len(parts.Files), got.Code, got.Body, want.Code, want.Body)
			}
			if a, b := parts.Total(t, "m", "f"), whole.Total(t, "m", "f"); a.Count != b.Count || a.Sum != b.Sum {
				t.Errorf("%s: %v, and whole %v", name, a, b)
			}
		})
	}
}
