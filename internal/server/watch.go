package server

import (
	"context"

	"google.golang.org/protobuf/proto"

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
		for i := range events {
			message := api.WatchResponseOf(events[i])
			events[i] = model.Event{} // A client that stalls is to hold only the bytes that it has yet to take.
			if err := checkReceivable(req.Peer().Protocol, message); err != nil {
				return err
			}
			if err := stream.Send(message); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkReceivable ends a watch at an event that a gRPC client would refuse, and would meet again each time that it
// resumed. The event is not split: a client that resumed between its parts would miss the rest.
func checkReceivable(protocol string, event *api.WatchResponse) error {
	if protocol != connect.ProtocolGRPC || proto.Size(event) <= maxMessageBytes {
		return nil
	}
	return model.Refuse(model.OutOfRange, "the change at index %d is too large for one message of gRPC; list the table again, and watch from the listing's index", event.Index)
}
