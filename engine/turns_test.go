package engine

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/known"
)

const fewUploads = 128

// fewSlots is a bucket that takes half a second for an upload, and only so many at once. Those of table "hung" never end.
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
	if strings.Contains(key, "/hung/") {
		<-ctx.Done()
	}
	if !pause(ctx, 500*time.Millisecond) {
		return ctx.Err()
	}
	return s.uploader.Upload(ctx, key, body)
}

func withFewUploads(t *testing.T) *fakeNode {
	n := newFakeNode()
	f := newFlusher(n, fewSlots{n, make(chan struct{}, fewUploads)}, quarterOfCores())
	f.turns = make(uploadTurns, fewUploads)
	n.ingest.queue = newFlushQueue(f.flush)
	n.mustWrite(t, "first f=1")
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
					switch answer := n.post(linesOfTables(1000)); {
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
		if began := time.Now(); n.post("small f=1").Code != http.StatusNoContent || time.Since(began) > 2*time.Second {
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
			clients.Go(func() { n.post("hung f=1\n" + linesOfTables(parallelUploads)) })
			time.Sleep(maxPause)
		}
		n.mustWrite(t, linesOfTables(1000))
		clients.Wait()
		time.Sleep(maxPause)
	})
}

func TestQueriesThatAreTooLargeForTheCacheDoNotAllTimeOutTogether(t *testing.T) {
	const clients, files, fewReads, deadline = 8, 400, 48, 30 * time.Second // Alone, one takes 9 s.
	var wrong error
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		var text []byte
		for hour := range files {
			text = fmt.Appendf(text, "m f=1 %d\n", time.Duration(hour)*time.Hour)
		}
		n.mustWrite(t, string(text))
		slots := make(chan struct{}, fewReads)
		slow := objectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
			slots <- struct{}{}
			defer func() { <-slots }()
			if !pause(ctx, time.Second) {
				return nil, ctx.Err()
			}
			return n.GetRange(ctx, key, offset, length)
		})
		n.queries = newQueries(n, slow)
		n.queries.cache = reading.NewCache(slow, 0)
		ctx, cancel := context.WithTimeout(t.Context(), deadline)
		defer cancel()
		var all sync.WaitGroup
		failures := make([]error, clients)
		for i := range failures {
			all.Go(func() {
				_, failures[i] = n.queries.Query(ctx, connect.NewRequest(&api.QueryRequest{Table: "m", Field: "f"}))
			})
		}
		if all.Wait(); ctx.Err() != nil && !slices.Contains(failures, nil) {
			wrong = errors.New("every query timed out")
		}
		time.Sleep(maxPause)
	})
	known.Bug(t, wrong)
}
