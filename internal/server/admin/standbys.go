package admin

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// AddStandby implements api.RecoveryServiceHandler.
func (r Recovery) AddStandby(ctx context.Context, req *connect.Request[api.AddStandbyRequest]) (*connect.Response[api.OrderResponse], error) {
	location, err := bucket.ParseLocation(req.Msg.Location)
	if err != nil {
		return nil, model.Refuse(model.Invalid, "%v", err)
	}
	standby := &logpb.Standby{Name: strings.TrimSpace(req.Msg.Name), Location: location.String()}
	return ordered(r.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_AddStandby{AddStandby: standby}}))
}

// RemoveStandby implements api.RecoveryServiceHandler.
func (r Recovery) RemoveStandby(ctx context.Context, req *connect.Request[api.RemoveStandbyRequest]) (*connect.Response[api.OrderResponse], error) {
	return ordered(r.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_RemoveStandby{RemoveStandby: strings.TrimSpace(req.Msg.Name)}}))
}

// ListStandbys implements api.RecoveryServiceHandler.
func (r Recovery) ListStandbys(ctx context.Context, _ *connect.Request[api.ListStandbysRequest]) (*connect.Response[api.ListStandbysResponse], error) {
	view, read, err := r.node.Read(ctx, model.Freshness{})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&api.ListStandbysResponse{Standbys: r.monitor.Standbys(view), Primary: r.location.String(), Read: api.ReadOf(read)}), nil
}
