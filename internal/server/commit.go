package server

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxBatchChanges = 4096
	// changeBytes is what a change of a batch holds while it waits: its decoded forms, any goroutine that vets it, and its place in the queue.
	changeBytes = 12 << 10
)

// catalogService implements api.CatalogServiceHandler.
type catalogService struct{ s *Server }

func (c catalogService) Commit(ctx context.Context, req *connect.Request[api.CommitRequest]) (*connect.Response[api.CommitResponse], error) {
	change, err := changeOf(req.Msg)
	if err != nil {
		return nil, err
	}
	outcome := c.commit(ctx, change)[0]
	reply := &api.CommitResponse{Index: outcome.Saved.Index, Term: outcome.Saved.Term}
	reply.ArchivedIndex, reply.Epoch = c.archived()
	return namingLeader(c.s, reply), outcome.Err
}

func (c catalogService) CommitBatch(ctx context.Context, req *connect.Request[api.CommitBatchRequest]) (*connect.Response[api.CommitBatchResponse], error) {
	changes := req.Msg.Changes
	if len(changes) > maxBatchChanges {
		return nil, model.Refuse(model.Invalid, "the batch has %d changes, and the most is %d", len(changes), maxBatchChanges)
	}
	if err := admit.RequestOf(ctx).Take(int64(max(len(changes)-1, 0)) * changeBytes); err != nil {
		return nil, err
	}
	results, waits := make([]*api.CommitResult, len(changes)), make([]bool, len(changes))
	valid, places := make([]model.Change, 0, len(changes)), make([]int, 0, len(changes))
	onlyPlain := req.Header().Get(rpc.PlainHeader) != ""
	for i, request := range changes {
		change, err := changeOf(request)
		waits[i] = err == nil && c.s.node.Waits(change)
		if waits[i] && onlyPlain {
			err = errNotPlain
		}
		if err != nil {
			results[i] = api.CommitResultOf(model.Position{}, err)
			continue
		}
		valid, places = append(valid, change), append(places, i)
	}
	for i, outcome := range c.commit(ctx, valid...) {
		results[places[i]] = api.CommitResultOf(outcome.Saved, outcome.Err)
	}
	for i, result := range results {
		result.Waits = waits[i]
	}
	reply := &api.CommitBatchResponse{Results: results}
	reply.ArchivedIndex, reply.Epoch = c.archived()
	return namingLeader(c.s, reply), nil
}

// archived returns how far this node knows the archive to reach, and of which epoch that is.
func (c catalogService) archived() (index, epoch uint64) {
	if archive := c.s.node.Status().Archive; archive != nil {
		index = archive.Index
	}
	return index, c.s.node.Replica().Roster().Epoch
}

var errNotPlain = model.Refuse(model.Overloaded, "the change waits for the archive, and would hold up a batch of plain ones: send it apart")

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

func changeOf(req *api.CommitRequest) (model.Change, error) {
	if err := admit.CheckDecoded(req); err != nil {
		return model.Change{}, err
	}
	return req.Model()
}

func (c catalogService) commit(ctx context.Context, changes ...model.Change) []requests.Change {
	if access.CallerOf(ctx).May(model.AdminRight) {
		return c.s.node.CommitEach(ctx, changes...)
	}
	return c.s.node.Ingest(ctx, changes...)
}
