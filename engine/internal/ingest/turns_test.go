package ingest

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
)

const fewUploads = 128

// fewSlots is a bucket that takes half a second for an upload, and only so many at once. Those of table "hung" never end.
type fewSlots struct {
	host.Uploader
	slots chan struct{}
}

func (s fewSlots) Upload(ctx context.Context, key string, body []byte) error {
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if strings.Contains(key, "/hung/") {
		<-ctx.Done()
	}
	if !pause(ctx, 500*time.Millisecond) {
		return ctx.Err()
	}
	return s.Uploader.Upload(ctx, key, body)
}

func withFewUploads(t *testing.T) *fakeNode {
	n := newFakeNode()
	f := newFlusher(n, fewSlots{n, make(chan struct{}, fewUploads)})
	f.turns = make(uploadTurns, fewUploads)
	n.Ingest.queue = newFlushQueue(f.flush)
	n.MustWrite(t, "first f=1")
	return n
}

func linesOfTables(tables int) string {
	var text []byte
	for i := range tables {
		text = fmt.Appendf(text, "m%d f=1\n", i)
	}
	return string(text)
}

func TestWideWritesTakeTurnsAtFewUploadsOrAreRefusedEarly(t *testing.T) {
	const agents = 6
	synctest.Test(t, func(t *testing.T) {
		n := withFewUploads(t)
		var clients sync.WaitGroup
		for range agents {
			clients.Go(func() {
				for range agents {
					began := time.Now()
					switch answer := n.Post(linesOfTables(1000)); {
					case answer.Code == http.StatusNoContent:
						return
					case answer.Code != http.StatusTooManyRequests || time.Since(began) > uploadPatience+maxPause:
						t.Errorf("after %v a write got %d: %s", time.Since(began), answer.Code, answer.Body)
						return
					}
				}
				t.Error("a write never got its turn")
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		if began := time.Now(); n.Post("small f=1").Code != http.StatusNoContent || time.Since(began) > 2*time.Second {
			t.Errorf("a small write failed, or took %v", time.Since(began))
		}
		clients.Wait()
		time.Sleep(maxPause)
	})
}

func TestAnUploadThatHangsHoldsOnlyItsOwnTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := withFewUploads(t)
		var clients sync.WaitGroup
		for range fewUploads / parallelUploads {
			clients.Go(func() { n.Post("hung f=1\n" + linesOfTables(parallelUploads)) })
			time.Sleep(maxPause)
		}
		n.MustWrite(t, linesOfTables(1000))
		clients.Wait()
		time.Sleep(maxPause)
	})
}
