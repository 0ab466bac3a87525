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

// The second viewer begins with the hours that the first will read last, while the first has the node's only turn.
func TestAQueryThatWaitsForItsTurnHoldsUpNoOther(t *testing.T) {
	const files, latency = 400, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		for hour := range files {
			n.MustLoad(t, fmt.Sprintf("m f=1 %d", time.Duration(hour)*time.Hour))
		}
		slow := enginetest.ObjectsFunc(func(ctx context.Context, key string, offset, length int64) ([]byte, error) {
			time.Sleep(latency)
			return n.GetRange(ctx, key, offset, length)
		})
		n.Budget = budget.New(budget.Config{Heap: 256 << 20}) // A query then reads one slice at a time.
		n.Queries = New(n, slow)
		n.Queries.cache = reading.NewCache(slow, budget.New(budget.Config{Heap: 1}))
		n.Queries.connections = newShare(1)
		var all sync.WaitGroup
		for _, from := range []time.Duration{0, 8 * 24 * time.Hour} {
			all.Go(func() {
				request := &api.QueryRequest{Table: "m", Field: "f", MinTime: api.TimeOf(int64(from)), MaxTime: api.TimeOf(int64(files * time.Hour))}
				if _, err := n.Query(request); err != nil {
					t.Errorf("the query from %v: %v", from, err)
				}
			})
			synctest.Wait()
		}
		all.Wait()
	})
}
