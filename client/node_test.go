package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
)

// slowCatalog answers after a second.
type slowCatalog struct{ api.CatalogServiceClient }

func (slowCatalog) CommitBatch(context.Context, *connect.Request[api.CommitBatchRequest]) (*connect.Response[api.CommitBatchResponse], error) {
	time.Sleep(time.Second)
	return connect.NewResponse(&api.CommitBatchResponse{Results: []*api.CommitResult{{}}}), nil
}

func TestOnlyAnAnswerThatIsStillAwaitedLengthensThePatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{catalog: slowCatalog{}}
		send := func(awaited time.Duration) time.Duration {
			ctx, cancel := context.WithTimeout(t.Context(), awaited)
			defer cancel()
			a := attempt{ctx: ctx, request: &api.CommitRequest{}, answers: make(chan answer, 1)}
			patience := n.enqueue(a)
			<-a.answers
			return patience
		}
		send(time.Second / 10)
		if patience := send(time.Minute); patience != minPatience {
			t.Errorf("after an answer that came too late the patience is %v", patience)
		}
		if patience := send(time.Minute); patience <= minPatience {
			t.Errorf("after a slow answer the patience is %v", patience)
		}
	})
}
