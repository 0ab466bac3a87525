package server

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// The orders that change no row, and only what answers say of how whole they are.

func (s maintenanceService) Vouch(ctx context.Context, req *connect.Request[api.SpanRequest]) (*connect.Response[api.OrderResponse], error) {
	span, err := parseRange("vouching", req.Msg.MinTime, req.Msg.MaxTime)
	if err != nil {
		return nil, err
	}
	action := &logpb.Order_Vouch{Vouch: &logpb.Span{MinTime: span.Min, MaxTime: span.Max}}
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Table: req.Msg.Table, Action: action}))
}

func (s maintenanceService) ReportLeft(ctx context.Context, req *connect.Request[api.SpanRequest]) (*connect.Response[api.OrderResponse], error) {
	span, err := parseRange("a report", req.Msg.MinTime, req.Msg.MaxTime)
	if err != nil {
		return nil, err
	}
	action := &logpb.Order_LeftBehind{LeftBehind: &logpb.Span{MinTime: span.Min, MaxTime: span.Max}}
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Table: req.Msg.Table, Action: action}))
}
