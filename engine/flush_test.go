package engine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

var errLost = errors.New("the reply was lost")

func parsed(t failer, text string) write {
	t.Helper()
	parser := points.Parser{Admit: func(string) (int64, error) { return math.MinInt64, nil }}
	tables, err := parser.Parse([]byte(text))
	if err != nil {
		t.Fatalf("%v", err)
	}
	return write{tables, context.Background(), make(chan error, 1)}
}

// postTogether sends the texts during the pause after another flush, and returns their statuses.
func postTogether(t *testing.T, n *fakeNode, texts ...string) []int {
	n.mustWrite(t, "first f=1")
	statuses := make([]int, len(texts))
	var clients sync.WaitGroup
	for i, text := range texts {
		clients.Go(func() { statuses[i] = n.post(text).Code })
	}
	clients.Wait()
	time.Sleep(maxPause)
	return statuses
}

func TestWritesThatArriveTogetherShareOneChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		postTogether(t, n, "m f=1 1", "m f=2 2\nother f=1 1", "m f=4 3")
		if sum := n.total(t, "m", "f").Sum; n.index != 2 || len(n.files) != 3 || sum != 7 {
			t.Fatalf("%d changes, %d files, sum %v", n.index, len(n.files), sum)
		}
	})
}

func TestRefusedWriteDoesNotFailItsFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		// The cutoff passes after the engine has checked it.
		n.onCommit = func(change model.Change, apply func()) error {
			for _, file := range change.Add {
				if file.Table == "old" {
					n.expired.Store("old", true)
					return model.Refuse(model.Precondition, "expired")
				}
			}
			apply()
			return nil
		}
		statuses := postTogether(t, n, "m f=1 1", "m f=2 2\nold f=1 1", "m f=4 3", "m f=8 4")
		if sum := n.total(t, "m", "f").Sum; fmt.Sprint(statuses) != "[204 422 204 204]" || sum != 13 {
			t.Fatalf("statuses %v, sum %v", statuses, sum)
		}
	})
}

func TestClientIsToldToRetryAfterAFaultOfTheCluster(t *testing.T) {
	for _, refusal := range []error{model.Refuse(model.Precondition, "halted"), model.Refuse(model.Invalid, "the id is ahead")} {
		n := newFakeNode()
		n.onCommit = func(model.Change, func()) error { return refusal }
		if reply := n.post("m f=1 1"); reply.Code != http.StatusServiceUnavailable || reply.Header().Get("Retry-After") == "" {
			t.Errorf("%v: %d %s", refusal, reply.Code, reply.Body)
		}
	}
}

func TestWritesThatAreOnlyTooWideTogetherAreSaved(t *testing.T) {
	wide := func(prefix string, tags int) string {
		line := "m"
		for i := range tags {
			line += fmt.Sprintf(",%s%d=v", prefix, i)
		}
		return line + " f=1 1"
	}
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		statuses := postTogether(t, n, wide("a", 600), wide("b", 600), wide("c", 1000))
		if count := n.total(t, "m", "f").Count; fmt.Sprint(statuses) != "[204 204 400]" || count != 2 {
			t.Fatalf("statuses %v, count %v", statuses, count)
		}
	})
}

// A second change after an unknown outcome could be overtaken by the first.
func TestFailedCommitIsNeitherRepeatedNorCleanedUp(t *testing.T) {
	for answer, want := range map[error]string{
		errLost: "503 the points may or may not have been saved",
		model.Refuse(model.NoMajority, "no majority"): "503 nothing was written: no majority",
		model.Refuse(model.Overloaded, "full"):        "429 nothing was written: full",
	} {
		n, commits := newFakeNode(), 0
		n.onCommit = func(model.Change, func()) error {
			commits++
			return answer
		}
		writes := []write{parsed(t, "m f=1 1"), parsed(t, "m f=1 2")}
		(&flusher{n, n, quarterOfCores()}).flush(writes)
		for _, w := range writes {
			reply := httptest.NewRecorder()
			writeError(reply, <-w.done)
			status, message, _ := strings.Cut(want, " ")
			if strconv.Itoa(reply.Code) != status || !strings.Contains(reply.Body.String(), message) || commits != 1 || len(n.objects) != 1 {
				t.Errorf("%v: %d %s after %d commits, with %d objects", answer, reply.Code, reply.Body, commits, len(n.objects))
			}
		}
	}
}

func TestNothingIsCommittedUntilItIsUploaded(t *testing.T) {
	for failures, want := range map[int]int{uploadAttempts - 1: http.StatusNoContent, uploadAttempts: http.StatusServiceUnavailable} {
		n := newFakeNode()
		n.onUpload = func(apply func()) error {
			apply()
			if failures--; failures >= 0 {
				return errLost
			}
			return nil
		}
		status := n.post("m f=1 1").Code
		if count := n.total(t, "m", "f").Count; status != want || (count == 1) != (status == http.StatusNoContent) {
			t.Errorf("status %d, want %d; count %d", status, want, count)
		}
	}
}

func TestWriteWhoseClientHasLeftIsNotSaved(t *testing.T) {
	n := newFakeNode()
	flush := (&flusher{n, n, quarterOfCores()}).flush
	left, stayed, leaving := parsed(t, "m f=1 1"), parsed(t, "m f=2 2"), parsed(t, "m f=4 3")
	var leave context.CancelFunc
	left.client, leave = context.WithCancel(t.Context())
	leave()
	flush([]write{left, stayed})
	leaving.client, leave = context.WithCancel(t.Context())
	n.onUpload = func(func()) error { leave(); return nil }
	flush([]write{leaving})
	if sum := n.total(t, "m", "f").Sum; sum != 2 || <-left.done == nil || <-stayed.done != nil || <-leaving.done == nil {
		t.Fatalf("the sum is %v, or an answer was wrong", sum)
	}
}

func TestLatePointsAreFiledApartFromFreshOnes(t *testing.T) {
	n := newFakeNode()
	n.policy.Window = 100
	n.mustWrite(t, "m f=1 5\nm f=1 9900\nm f=1 99\nm f=1 9999")
	if len(n.files) != 2 || len(n.filesOf("m", model.Span{Min: 100, Max: 9899})) != 0 {
		t.Fatalf("files: %v", n.files)
	}
}

func TestSparseBackfillMakesBoundedFiles(t *testing.T) {
	n := newFakeNode()
	n.policy.Window = 1
	text := fmt.Appendf(nil, "m f=1 %d\nm f=1 %d\n", math.MinInt64+2, math.MaxInt64-1)
	for i := range 3 * filesPerFlush {
		text = fmt.Appendf(text, "m f=1 %d\n", i*7)
	}
	n.mustWrite(t, string(text))
	if count := n.total(t, "m", "f").Count; len(n.files) > filesPerFlush || count != 3*filesPerFlush+2 {
		t.Fatalf("%d files, %d points", len(n.files), count)
	}
}
