package client

import (
	"context"
	"io"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/retry"
	"github.com/tidewell-grid/keelson/internal/rpc"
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

// sorting is a noBucket that knows rpc.PlainHeader.
type sorting struct{ noBucket }

func (s sorting) CommitBatch(ctx context.Context, req *connect.Request[api.CommitBatchRequest]) (*connect.Response[api.CommitBatchResponse], error) {
	if req.Header().Get(rpc.PlainHeader) == "" {
		return s.noBucket.CommitBatch(ctx, req)
	}
	var res api.CommitBatchResponse
	for _, change := range req.Msg.Changes {
		result := &api.CommitResult{Index: 1}
		if change.Add[0].Table != "plain" {
			result = api.CommitResultOf(model.Position{}, model.Refuse(model.Overloaded, "send it apart"))
			result.Waits = true
		}
		res.Results = append(res.Results, result)
	}
	return connect.NewResponse(&res), nil
}

// The callers give up before a node answers.
func TestANewClientsPlainCommitsGoOnBesideThoseThatWait(t *testing.T) {
	for name, c := range map[string]struct {
		node     api.CatalogServiceClient
		waits    []model.File
		learning time.Duration
	}{
		"a node of this build": {sorting{}, []model.File{{Table: "owned"}, {Table: "plain"}}, 0},
		"an older node":        {noBucket{}, []model.File{{Table: "owned"}}, 25 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{given: &route{nodes: []*node{{catalog: c.node}}}}
			client.changes.Store(client.given)
			commit := func(files ...model.File) error {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				_, err := client.Commit(ctx, model.Change{Add: files})
				return err
			}
			var callers sync.WaitGroup
			var failed atomic.Int32
			for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(50 * time.Millisecond) {
				callers.Go(func() { _ = commit(c.waits...) })
				callers.Go(func() {
					if time.Since(began) >= c.learning && commit(model.File{Table: "plain"}) != nil {
						failed.Add(1)
					}
				})
			}
			callers.Wait()
			if failed.Load() > 0 {
				t.Errorf("through %s, %d plain commits failed", name, failed.Load())
			}
			time.Sleep(time.Minute) // The bubble must outlast the batches.
		})
	}
}

// bareMajority saves changes in rounds. A batch waits for the round that is under way, and then for its own.
type bareMajority struct{ api.CatalogServiceClient }

const round = 60 * time.Millisecond

func (bareMajority) CommitBatch(_ context.Context, req *connect.Request[api.CommitBatchRequest]) (*connect.Response[api.CommitBatchResponse], error) {
	time.Sleep(time.Until(time.Now().Truncate(round).Add(2 * round)))
	return connect.NewResponse(&api.CommitBatchResponse{Results: slices.Repeat([]*api.CommitResult{{Index: 1}}, len(req.Msg.Changes))}), nil
}

func TestAChangeDoesNotWaitForTheAnswersToEarlierBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &Client{given: &route{nodes: []*node{{catalog: bareMajority{}}}}}
		client.changes.Store(client.given)
		var commits sync.WaitGroup
		took := make([]time.Duration, 1000)
		for i := range took {
			commits.Go(func() {
				began := time.Now()
				if _, err := client.Commit(t.Context(), model.Change{}); err != nil {
					t.Error(err)
				}
				took[i] = time.Since(began)
			})
			time.Sleep(time.Millisecond)
		}
		if commits.Wait(); slices.Max(took) > 2*round+round/3 {
			t.Errorf("a change took %v, where a round takes %v", slices.Max(took), round)
		}
	})
}

// writer names the node "leader" as such, and answers after a delay.
type writer struct {
	api.CatalogServiceClient
	delay, batches atomic.Int64
}

func (w *writer) CommitBatch(context.Context, *connect.Request[api.CommitBatchRequest]) (*connect.Response[api.CommitBatchResponse], error) {
	w.batches.Add(1)
	time.Sleep(time.Duration(w.delay.Load()))
	res := connect.NewResponse(&api.CommitBatchResponse{Results: []*api.CommitResult{{Index: 1, Term: 1}}})
	res.Header().Set(rpc.LeaderHeader, "leader")
	return res, nil
}

func TestCommitsReturnToALeaderThatWasSlowOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var leader, follower writer
		client := &Client{given: &route{nodes: []*node{{url: &url.URL{Host: "leader"}, catalog: &leader}, {url: &url.URL{Host: "follower"}, catalog: &follower}}}}
		client.changes.Store(client.given)
		for _, delay := range []time.Duration{0, time.Second, 0, 0, 0} {
			leader.delay.Store(int64(delay))
			if _, err := client.Commit(t.Context(), model.Change{}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(followEvery / 2)
		}
		if got := follower.batches.Load(); got != 2 {
			t.Errorf("the follower got %d changes, and not the slow one and the next", got)
		}
	})
}

func TestEveryRequestThatWaitsForAnIndexCanLeaveANodeThatLacksIt(t *testing.T) {
	for _, request := range []any{&api.ListFilesRequest{MinIndex: 9}, &api.ListDeletesRequest{Index: 9}, &api.ListOrdersRequest{Index: 9}} {
		if got := minIndexOf(request); got != 9 {
			t.Errorf("%T is taken to wait for index %d", request, got)
		}
	}
}

// lateReader looks at each change only after a second, as a connection that is slow to open does.
type lateReader struct {
	api.CatalogServiceClient
	got chan *api.CommitRequest
}

func (l lateReader) Commit(_ context.Context, req *connect.Request[api.CommitRequest]) (*connect.Response[api.CommitResponse], error) {
	time.Sleep(time.Second)
	l.got <- proto.CloneOf(req.Msg)
	return connect.NewResponse(&api.CommitResponse{}), nil
}

func TestAChangeMayBeReusedOnceItsCommitHasReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := lateReader{got: make(chan *api.CommitRequest, 1)}
		c := &Client{}
		c.changes.Store(&route{nodes: []*node{{catalog: reader}}})
		change := model.Change{AsOf: 1, Add: []model.File{{Meta: []byte("first")}}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := c.Commit(ctx, change); err == nil {
			t.Fatal("the commit has outlasted its context")
		}
		copy(change.Add[0].Meta, "other")
		if meta := (<-reader.got).Add[0].Meta; string(meta) != "first" {
			t.Errorf("the node got the meta %q", meta)
		}
	})
}

func TestALongCallIsRetriedForTheWholeLimitAfterItsFirstFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{given: &route{nodes: []*node{{}, {}}}}
		var failed time.Time
		err := c.try(t.Context(), 0, func(context.Context) error {
			if failed.IsZero() {
				time.Sleep(2 * retry.Limit)
				failed = time.Now()
			}
			return io.ErrUnexpectedEOF
		})
		if retried := time.Since(failed); err == nil || retried < retry.Limit || retried > retry.Limit+time.Second {
			t.Errorf("it was retried for %v, and ended with %v", retried, err)
		}
	})
}
