package ingest

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

var errLost = errors.New("the reply was lost")

func parsed(t enginetest.Failer, n *fakeNode, text string) write {
	return sentBy(t, n, txn.Client{Context: context.Background(), Arrived: n.Now()}, text)
}

func sentBy(t enginetest.Failer, log txn.Log, client txn.Client, text string) write {
	t.Helper()
	parser := points.Parser{Precision: time.Nanosecond, Door: func(string) func(int64) error { return func(int64) error { return nil } }}
	batch := parser.Parse([]byte(text))
	if batch.Refused > 0 {
		t.Fatalf("%v", batch.Named)
	}
	w := newWrite(txn.Begin(log, client), 0)
	w.tables = batch.Tables
	return w
}

// postTogether sends the texts during the pause after another flush, and returns their statuses.
func postTogether(t *testing.T, n *fakeNode, texts ...string) []int {
	for slot := range n.Ingest.queue.sharing { // No write is lone.
		n.Ingest.queue.sharing[slot].last = time.Now()
	}
	n.MustWrite(t, "first f=1")
	statuses := make([]int, len(texts))
	var clients sync.WaitGroup
	for i, text := range texts {
		clients.Go(func() { statuses[i] = n.Post(text).Code })
	}
	clients.Wait()
	time.Sleep(maxPause)
	return statuses
}

func TestWritesThatArriveTogetherShareOneChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		postTogether(t, n, "m f=1 1", "m f=2 2\nother f=1 1", "m f=4 3")
		if sum := n.Total(t, "m", "f").Sum; n.Index != 4 || len(n.Files) != 3 || sum != 7 {
			t.Fatalf("%d changes, %d files, sum %v", n.Index/2, len(n.Files), sum)
		}
	})
}

func TestLineThatExpiresOnTheWayCostsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		// The cutoff passes after the engine has checked it.
		n.OnCommit = func(change model.Change, apply func()) error {
			for _, file := range change.Add {
				if file.Table == "old" {
					n.Expired.Store("old", true)
					return model.Refuse(model.Precondition, "expired")
				}
			}
			apply()
			return nil
		}
		statuses := postTogether(t, n, "m f=1 1", "m f=2 2\nold f=1 1", "m f=4 3", "m f=8 4")
		if sum := n.Total(t, "m", "f").Sum; fmt.Sprint(statuses) != "[204 422 204 204]" || sum != 15 {
			t.Fatalf("statuses %v, sum %v", statuses, sum)
		}
	})
}

// The retention was lengthened before the write was sent, and this writer has yet to apply that.
func TestAWriterThatLagsTurnsNoLineAwayForGood(t *testing.T) {
	for want, unconfirmed := range map[string]error{"[204 204] 6": nil, "[503 503] 0": model.Refuse(model.NoMajority, "no leader")} {
		synctest.Test(t, func(t *testing.T) {
			n := newFakeNode()
			n.Expired.Store("m", true)
			n.OnConfirm = func() error {
				if unconfirmed == nil {
					n.Expired.Delete("m")
				}
				return unconfirmed
			}
			statuses := postTogether(t, n, "m f=2 2", "other f=1 1\nm f=4 3")
			if got := fmt.Sprint(statuses, n.Total(t, "m", "f").Sum); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
}

func TestClientIsToldToRetryAfterAFaultOfTheCluster(t *testing.T) {
	for _, refusal := range []error{model.Refuse(model.Precondition, "halted"), model.Refuse(model.Invalid, "the id is ahead")} {
		n := newFakeNode()
		n.OnCommit = func(model.Change, func()) error { return refusal }
		if reply := n.Post("m f=1 1"); reply.Code != http.StatusServiceUnavailable || reply.Header().Get("Retry-After") == "" {
			t.Errorf("%v: %d %s", refusal, reply.Code, reply.Body)
		}
	}
}

func TestWritesThatAreOnlyTooWideTogetherAreSavedApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		statuses := postTogether(t, n, numbered(9000, "m a%d=1,f=1 1"), numbered(9000, "m b%d=1,f=1 2"))
		if count := n.Total(t, "m", "f").Count; fmt.Sprint(statuses) != "[204 204]" || count != 2 || len(n.FilesOf("m", model.AllTime())) != 2 {
			t.Fatalf("statuses %v, count %v, files %v", statuses, count, n.Files)
		}
	})
}

// A second change after an unknown outcome could be overtaken by the first.
func TestFailedCommitIsNeitherRepeatedNorCleanedUp(t *testing.T) {
	for answer, want := range map[error]string{
		errLost: "503 the write may or may not have been saved",
		model.Refuse(model.NoMajority, "no majority"): "503 nothing was written: no majority",
		model.Refuse(model.Overloaded, "full"):        "429 nothing was written: full",
	} {
		n, commits := newFakeNode(), 0
		n.OnCommit = func(model.Change, func()) error {
			commits++
			return answer
		}
		writes := []write{parsed(t, n, "m f=1 1"), parsed(t, n, "m f=1 2")}
		n.Ingest.queue.flush(writes)
		for _, w := range writes {
			reply := httptest.NewRecorder()
			version2.writeError(reply, w.wait())
			status, message, _ := strings.Cut(want, " ")
			if strconv.Itoa(reply.Code) != status || !strings.Contains(reply.Body.String(), message) || commits != 1 || len(n.Objects) != 1 {
				t.Errorf("%v: %d %s after %d commits, with %d objects", answer, reply.Code, reply.Body, commits, len(n.Objects))
			}
		}
	}
}

func TestNothingIsCommittedUntilItIsUploaded(t *testing.T) {
	for failures, want := range map[int]int{0: http.StatusNoContent, 1: http.StatusServiceUnavailable} {
		n := newFakeNode()
		n.OnUpload = func(apply func()) error {
			apply()
			if failures--; failures >= 0 {
				return errLost
			}
			return nil
		}
		status := n.Post("m f=1 1").Code
		if count := n.Total(t, "m", "f").Count; status != want || (count == 1) != (status == http.StatusNoContent) {
			t.Errorf("status %d, want %d; count %d", status, want, count)
		}
	}
}

func TestWriteWhoseClientHasLeftIsNotSaved(t *testing.T) {
	for when, arrange := range map[string]func(n *fakeNode, leave func()){
		"before the flush": func(_ *fakeNode, leave func()) { leave() },
		"during the upload": func(n *fakeNode, leave func()) {
			n.OnUpload = func(apply func()) error { leave(); apply(); return nil }
		},
		"while the commit is held up": func(n *fakeNode, leave func()) {
			n.OnCommit = func(change model.Change, _ func()) error {
				leave()
				n.OnCommit = nil
				n.Skew.Add(int64(3 * time.Second))
				return n.Admit(change)
			}
		},
	} {
		n := newFakeNode()
		client, leave := context.WithCancel(t.Context())
		stayed, left := parsed(t, n, "m f=1 1"), sentBy(t, n, txn.Client{Context: client, Arrived: n.Now()}, "m f=2 2")
		arrange(n, leave)
		n.Ingest.queue.flush([]write{left, stayed})
		if sum := n.Total(t, "m", "f").Sum; sum != 1 || left.wait() == nil || stayed.wait() != nil {
			t.Errorf("%s: the sum is %v, or an answer was wrong", when, sum)
		}
	}
}

// The cluster's clock runs on while a writer's machine is suspended, and its own does not.
func TestWriteIsSavedWithinSecondsOrNever(t *testing.T) {
	for delay, want := range map[time.Duration]int{3 * time.Second: http.StatusNoContent, 6 * time.Second: http.StatusServiceUnavailable, time.Minute: http.StatusServiceUnavailable} {
		n := newFakeNode()
		n.OnCommit = func(change model.Change, _ func()) error {
			n.Skew.Add(int64(delay))
			return n.Admit(change)
		}
		if reply := n.Post("m f=1 1"); reply.Code != want || (len(n.Files) == 1) != (want == http.StatusNoContent) {
			t.Errorf("commits of %v: %d %s, and %d files", delay, reply.Code, reply.Body, len(n.Files))
		}
	}
}

// frozen is a door that is closed in some spans. It names the last, which a door is free to do.
type frozen []model.Span

func (f frozen) Closed(span model.Span) (model.Span, error) {
	for _, part := range slices.Backward(f) {
		if part.Overlaps(span) {
			return part, errors.New("it is frozen")
		}
	}
	return model.Span{}, nil
}

func TestOnlyTheLinesInAFrozenSpanAreRefused(t *testing.T) {
	n := newFakeNode()
	n.Rules.Door = frozen{{Min: 10, Max: 19}, {Min: 30, Max: 39}, {Min: 50, Max: 59}}
	reply := n.Post("m f=1 9\nm f=100 10\nm f=2 20\nm f=4 29\nm f=100 39\nm f=8 40\nm f=16 60")
	if sum := n.Total(t, "m", "f").Sum; reply.Code != http.StatusUnprocessableEntity || sum != 31 || len(n.Files) != 4 ||
		!strings.Contains(reply.Body.String(), "line 2: it is frozen; 2 lines were refused (2, 5); saved 5 of 7 lines") {
		t.Fatalf("%d %s; %d files sum to %v", reply.Code, reply.Body, len(n.Files), sum)
	}
}

func TestLatePointsAreFiledApartFromFreshOnes(t *testing.T) {
	n := newFakeNode()
	n.Rules.Window = 100
	n.MustWrite(t, "m f=1 5\nm f=1 9900\nm f=1 99\nm f=1 9999")
	if len(n.Files) != 2 || len(n.FilesOf("m", model.Span{Min: 100, Max: 9899})) != 0 {
		t.Fatalf("files: %v", n.Files)
	}
}

func TestSparseBackfillMakesBoundedFiles(t *testing.T) {
	n := newFakeNode()
	n.Rules.Window = 1
	text := fmt.Appendf(nil, "m f=1 %d\nm f=1 %d\n", math.MinInt64+2, math.MaxInt64-1)
	for i := range 3 * filesPerFlush {
		text = fmt.Appendf(text, "m f=1 %d\n", i*7)
	}
	n.MustWrite(t, string(text))
	if count := n.Total(t, "m", "f").Count; len(n.Files) > filesPerFlush || count != 3*filesPerFlush+2 {
		t.Fatalf("%d files, %d points", len(n.Files), count)
	}
}

func TestAFlushFitsASlowBucket(t *testing.T) {
	for name, line := range map[string]string{"many windows": "m f=1 %[1]d\n", "many tables and windows": "m%[2]d f=1 %[1]d\n"} {
		synctest.Test(t, func(t *testing.T) {
			n := newFakeNode()
			n.Rules.Window = 1
			n.OnUpload = func(apply func()) error { time.Sleep(300 * time.Millisecond); apply(); return nil }
			n.MustWrite(t, "first f=1")
			var text []byte
			for i := range filesPerFlush {
				text = fmt.Appendf(text, line, i, i/3)
			}
			if began := time.Now(); n.Post(string(text)).Code != http.StatusNoContent || time.Since(began) > 5*time.Second {
				t.Errorf("%s: it failed, or took %v", name, time.Since(began))
			}
			time.Sleep(maxPause)
		})
	}
}

func TestAWriterThatLagsStillSaves(t *testing.T) {
	n := newFakeNode()
	n.OnCommit = func(change model.Change, apply func()) error {
		if n.Now().Add(3*time.Second).UnixNano() > change.NotAfter {
			return model.Refuse(model.Precondition, "late")
		}
		apply()
		return nil
	}
	n.MustWrite(t, "m f=1 1")
}

func TestAFlushNamesItsStripes(t *testing.T) {
	n := newFakeNode()
	n.Rules.StripeTag = "turbine"
	n.MustWrite(t, "m,turbine=t7 f=1 1\nm f=1 2")
	if want := (model.Striping{Tag: "turbine", Stripes: model.StripeOf("t7") | model.StripeOf("")}); n.Files[0].Striping != want {
		t.Errorf("got %v, want %v", n.Files[0].Striping, want)
	}
}
