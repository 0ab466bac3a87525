package ingest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

func TestAWriteWaitsAMomentForMemory(t *testing.T) {
	for full, want := range map[time.Duration]int{memoryPatience / 2: http.StatusNoContent, 2 * memoryPatience: http.StatusTooManyRequests} {
		synctest.Test(t, func(t *testing.T) {
			n := newFakeNode()
			time.AfterFunc(full, n.LeaveRoom(model.IngestMemory, 0))
			if code := n.Post("m f=1 1").Code; code != want {
				t.Errorf("with no memory for %v, the answer is %d", full, code)
			}
			time.Sleep(time.Minute) // for the queue's pause
		})
	}
}

func TestAnAnnouncedLengthHoldsMemoryOnlyForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		body, client := io.Pipe()
		defer client.Close()
		r := httptest.NewRequest(http.MethodPost, version2.path, body)
		r.ContentLength = wholeBytes
		r.Header.Set("Authorization", "Token t") // Without one, nothing is held until the first line has come.
		go n.Serve(r)
		time.Sleep(2 * depositTime)
		if held := n.Held(model.IngestMemory); held != requestBytes {
			t.Errorf("a client that has sent nothing holds %d bytes", held)
		}
	})
}

func TestASmallWriterKeepsItsRateOnceItHasNoFilesToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := onStore(t, 10*time.Millisecond, rate.Inf)
		n.Budget = budget.New(budget.Config{Heap: 4 << 20})
		n.Ingest = New(n, n.Ingest.queue.uploader.objects)
		text := strings.Repeat("m f=1 1"+strings.Repeat(" ", 200)+"\n", 200) // Five such writes fit at once.
		if got := offer(n, 100, 8, func(int) string { return text }); got.saved.Load() != 800 {
			t.Errorf("%d of 800 were saved", got.saved.Load())
		}
	})
}
