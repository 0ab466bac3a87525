package server

import (
	"context"
	"sync"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxBatchChanges = 4096
	// changeBytes is what a change of a batch holds while it waits: its goroutine, and its place in the queue.
	changeBytes = 12 << 10
)

// catalogService implements api.CatalogServiceHandler.
type catalogService struct{ s *Server }

func (c catalogService) Commit(ctx context.Context, req *connect.Request[api.CommitRequest]) (*connect.Response[api.CommitResponse], error) {
	at, _, err := c.commit(ctx, req.Msg)
	return namingLeader(c.s, &api.CommitResponse{Index: at.Index, Term: at.Term}), err
}

func (c catalogService) CommitBatch(ctx context.Context, req *connect.Request[api.CommitBatchRequest]) (*connect.Response[api.CommitBatchResponse], error) {
	changes := req.Msg.Changes
	if len(changes) > maxBatchChanges {
		return nil, model.Refuse(model.Invalid, "the batch has %d changes, and the most is %d", len(changes), maxBatchChanges)
	}
	if err := admit.RequestOf(ctx).Take(int64(max(len(changes)-1, 0)) * changeBytes); err != nil {
		return nil, err
	}
	results := make([]*api.CommitResult, len(changes))
	var committing sync.WaitGroup
	for i, change := range changes {
		committing.Go(func() {
			at, waits, err := c.commit(ctx, change)
			results[i] = api.CommitResultOf(at, err)
			results[i].Waits = waits
		})
	}
	committing.Wait()
	return namingLeader(c.s, &api.CommitBatchResponse{Results: results}), nil
}

// namingLeader lets a writer's client spare its next change the round trip of being passed on. A reader's
// client is left where it is, since its reads would move with it.
func namingLeader[T any](s *Server, answer *T) *connect.Response[T] {
	res := connect.NewResponse(answer)
	if status := s.node.Status(); status.Self.Role == model.Writer {
		if leader, ok := s.node.Replica().Roster().Named(status.Leader); ok {
			res.Header().Set(rpc.LeaderHeader, leader.Address)
		}
	}
	return res
}

// commit also reports whether the change is one that waits for the archive.
func (c catalogService) commit(ctx context.Context, req *api.CommitRequest) (at model.Position, waits bool, _ error) {
	if err := admit.CheckDecoded(req); err != nil {
		return at, false, err
	}
	change, err := req.Model()
	if err != nil {
		return at, false, err
	}
	if waits = c.s.node.Waits(change); access.CallerOf(ctx).May(model.AdminRight) {
		at, err = c.s.node.Commit(ctx, change)
	} else {
		at, err = c.s.node.Ingest(ctx, change)
	}
	return at, waits, err
}
