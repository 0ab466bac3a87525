package server

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// genesis is the index of a cluster's first state, which has no files.
const genesis = 1

var errStopping = model.Refuse(model.Unreachable, "this node is stopping; watch on another")

// Watch calls send with each batch of changes to a table after an index, until send fails or ctx
// ends. The first batch comes at once, and may be empty. Nothing queues for a slow watcher: it
// reads the replica's bounded history, and is refused once that has moved past it.
func (s *Server) Watch(ctx context.Context, table string, afterIndex uint64, send func([]model.Event) error) error {
	if err := model.ValidateTable(table); err != nil {
		return err
	}
	afterIndex = max(afterIndex, genesis)
	for first := true; s.stopping.Err() == nil; first = false {
		changed := s.replica.Changed()
		events, through, err := s.replica.Watch(table, afterIndex)
		if err == nil && (first || len(events) > 0) {
			err = send(events)
		}
		if err != nil {
			return err
		}
		if afterIndex = through; through < s.replica.Position().Index {
			continue
		}
		select {
		case <-changed:
		case <-s.stopping.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errStopping
}

func (c catalogService) Watch(ctx context.Context, req *connect.Request[api.WatchRequest], stream *connect.ServerStream[api.WatchResponse]) error {
	accepted := false
	return c.s.Watch(ctx, req.Msg.Table, req.Msg.AfterIndex, func(events []model.Event) error {
		if !accepted {
			accepted = true
			stream.ResponseHeader().Set(api.WatchingHeader, "true")
			if err := stream.Send(nil); err != nil { // the headers alone
				return err
			}
		}
		for _, event := range events {
			if err := stream.Send(api.WatchResponseOf(event)); err != nil {
				return err
			}
		}
		return nil
	})
}
