package server

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/model"
)

func (c catalogService) Watch(ctx context.Context, req *connect.Request[api.WatchRequest], stream *connect.ServerStream[api.WatchResponse]) error {
	accepted, out := false, admit.ReplyTo(ctx)
	return c.s.node.Watch(ctx, req.Msg.Table, req.Msg.AfterIndex, out.HasRoom, func(events []model.Event) error {
		defer out.Release()
		if err := access.CheckStillAllowed(ctx); err != nil {
			return err
		}
		if !accepted {
			accepted = true
			stream.ResponseHeader().Set(api.WatchingHeader, "true")
			if err := stream.Send(nil); err != nil { // the headers alone
				return err
			}
		}
		for _, event := range events {
			message := api.WatchResponseOf(event)
			c.s.fitLevel(message.Add)
			c.s.fitLevel(message.Remove)
			if err := stream.Send(message); err != nil {
				return err
			}
		}
		return nil
	})
}
