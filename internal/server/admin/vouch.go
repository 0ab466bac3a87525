package admin

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// Vouch implements api.MaintenanceServiceHandler.
func (s Maintenance) Vouch(ctx context.Context, req *connect.Request[api.VouchRequest]) (*connect.Response[api.OrderResponse], error) {
	span, err := parseRange("vouching", req.Msg.MinTime, req.Msg.MaxTime)
	if err != nil {
		return nil, err
	}
	action := &logpb.Order_Vouch{Vouch: &logpb.Span{MinTime: span.Min, MaxTime: span.Max}}
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Table: req.Msg.Table, Action: action}))
}
