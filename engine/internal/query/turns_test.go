package query

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/budget"
)

func TestQueriesThatAreTooLargeForTheCacheDoNotAllTimeOutTogether(t *testing.T) {
	const clients, files, fewReads, deadline = 8, 400, 48, 30 * time.Second // Alone, one takes 9 s.
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		for hour := range files {
			n.MustLoad(t, fmt.Sprintf("m f=1 %d", time.Duration(hour)*time.Hour))
		}
		slots := make(chan struct{}, fewReads)
		slow := enginetest.ObjectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
			slots <- struct{}{}
			defer func() { <-slots }()
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(time.Second):
				return n.GetRange(ctx, key, offset, length)
			}
		})
		n.Queries = New(n, slow)
		n.Queries.cache = reading.NewCache(slow, budget.New(budget.Config{Heap: 1}))
		n.Queries.connections = newShare(fewReads)
		ctx, cancel := context.WithTimeout(t.Context(), deadline)
		defer cancel()
		var all sync.WaitGroup
		failures := make([]error, clients)
		for i := range failures {
			all.Go(func() {
				_, failures[i] = n.Queries.Query(ctx, connect.NewRequest(&api.QueryRequest{Table: "m", Field: "f"}))
			})
		}
		if all.Wait(); ctx.Err() != nil || !slices.Contains(failures, nil) {
			t.Errorf("a query timed out, or none was answered: %v", failures)
		}
		time.Sleep(time.Second) // The write's pause must end within the bubble.
	})
}
