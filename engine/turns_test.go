package engine

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// fewSlots is a bucket that takes half a second for an upload, and only so many at once.
type fewSlots struct {
	uploader
	slots chan struct{}
}

func (s fewSlots) Upload(ctx context.Context, key string, body []byte) error {
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if !pause(ctx, 500*time.Millisecond) {
		return ctx.Err()
	}
	return s.uploader.Upload(ctx, key, body)
}

func TestWideWritesTakeTurnsAtFewUploadsOrAreRefusedEarly(t *testing.T) {
	const slots, tables, agents = 128, 1000, 6
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		f := newFlusher(n, fewSlots{n, make(chan struct{}, slots)}, quarterOfCores())
		f.turns = newUploadTurns(slots)
		n.ingest.queue = newFlushQueue(f.flush)
		n.mustWrite(t, "first f=1")
		var text []byte
		for i := range tables {
			text = fmt.Appendf(text, "m%d f=1\n", i)
		}
		var clients sync.WaitGroup
		for range agents {
			clients.Go(func() {
				for range agents {
					began := time.Now()
					switch answer := n.post(string(text)); {
					case answer.Code == http.StatusNoContent:
						return
					case answer.Code != http.StatusTooManyRequests || time.Since(began) > uploadPatience+maxPause:
						t.Errorf("after %v a write got %d: %s", time.Since(began), answer.Code, answer.Body)
						return
					}
				}
				t.Error("a write never got its turn")
			})
		}
		clients.Wait()
		time.Sleep(maxPause)
	})
}
