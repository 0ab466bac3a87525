package client

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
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

// noBucket saves the changes of the table "plain" at once, and gives up on any other after 8 s.
type noBucket struct{ api.CatalogServiceClient }

func (noBucket) CommitBatch(_ context.Context, req *connect.Request[api.CommitBatchRequest]) (*connect.Response[api.CommitBatchResponse], error) {
	var res api.CommitBatchResponse
	var took time.Duration
	for _, change := range req.Msg.Changes {
		result := &api.CommitResult{Index: 1}
		if change.Add[0].Table != "plain" {
			result, took = &api.CommitResult{Code: uint32(connect.CodeUnavailable), Waits: true}, 8*time.Second
		}
		res.Results = append(res.Results, result)
	}
	time.Sleep(took)
	return connect.NewResponse(&res), nil
}

func TestChangesThatWaitForTheArchiveHoldUpNoOthers(t *testing.T) {
	for name, c := range map[string]struct {
		durability model.Durability
		learning   time.Duration
	}{"that ask to": {model.Archived, time.Second}, "by default": {model.DefaultDurability, 17 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{given: &route{nodes: []*node{{catalog: noBucket{}}}}}
			client.changes.Store(client.given)
			commit := func(table string, durability model.Durability) error {
				_, err := client.Commit(t.Context(), model.Change{Add: []model.File{{Table: table}}, Durability: durability})
				return err
			}
			var waiting sync.WaitGroup
			for range 2 * maxInFlight {
				waiting.Go(func() { _ = commit("owned", c.durability) })
				synctest.Wait()
			}
			time.Sleep(c.learning)
			began := time.Now()
			if err := commit("plain", model.DefaultDurability); err != nil || time.Since(began) > 0 {
				t.Errorf("beside those %s, a plain commit took %v and got %v", name, time.Since(began), err)
			}
			waiting.Wait()
		})
	}
}
