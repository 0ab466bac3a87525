package admin

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// RetryJob implements api.MaintenanceServiceHandler.
func (s Maintenance) RetryJob(ctx context.Context, req *connect.Request[api.RetryJobRequest]) (*connect.Response[api.OrderResponse], error) {
	job, err := api.ParseID("job", req.Msg.Job)
	if err != nil {
		return nil, err
	}
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_Retry{Retry: job[:]}}))
}

// HoldSweep implements api.MaintenanceServiceHandler.
func (s Maintenance) HoldSweep(ctx context.Context, req *connect.Request[api.SweepRequest]) (*connect.Response[api.OrderResponse], error) {
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: true}}))
}

// ReleaseSweep implements api.MaintenanceServiceHandler.
func (s Maintenance) ReleaseSweep(ctx context.Context, req *connect.Request[api.SweepRequest]) (*connect.Response[api.OrderResponse], error) {
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: false}}))
}

// ConfirmClock implements api.MaintenanceServiceHandler.
func (s Maintenance) ConfirmClock(ctx context.Context, req *connect.Request[api.ConfirmClockRequest]) (*connect.Response[api.OrderResponse], error) {
	wall, err := api.ParseTime("time", req.Msg.Time)
	if err != nil {
		return nil, err
	}
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_ConfirmClock{ConfirmClock: wall}}))
}

// order saves an order in the caller's name.
func (s *operator) order(ctx context.Context, idText string, order *logpb.Order) (index uint64, err error) {
	id, err := api.ParseID("id", idText)
	if err != nil {
		return 0, err
	}
	if id.IsZero() {
		return 0, model.Refuse(model.Invalid, "id is zero")
	}
	if err := tables.ValidateOrder(order); err != nil {
		return 0, err
	}
	order.By = access.CallerName(ctx)
	command, err := state.EncodeJobs(id, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
	if err != nil {
		return 0, err
	}
	at, err := s.node.Propose(ctx, command)
	if err == nil {
		s.leaveSpareReceipt(ctx, at.Index)
	}
	return at.Index, err
}

// orderAndSee is order for a reply that tells of the outcome. It returns a view that holds the order.
func (s *operator) orderAndSee(ctx context.Context, idText string, order *logpb.Order) (index uint64, view *state.View, err error) {
	if index, err = s.order(ctx, idText, order); err == nil {
		// The order is saved, so failing to see it here must not read as a refusal.
		err = s.node.Replica().WaitApplied(ctx, index)
	}
	return index, s.node.Replica().View(), err
}

// beforeOrder returns a view that holds all saved changes, unless no state could accept the order.
func (s *operator) beforeOrder(ctx context.Context, order *logpb.Order) (*state.View, error) {
	if err := tables.ValidateOrder(order); err != nil {
		return nil, err
	}
	view, _, err := s.node.Read(ctx, model.Freshness{Linearizable: true})
	return view, err
}

func parseDuration(field string, d *durationpb.Duration) (nanos int64, err error) {
	length, err := api.ParseDuration(field, d)
	return int64(length), err
}

func ordered(index uint64, err error) (*connect.Response[api.OrderResponse], error) {
	return respond(&api.OrderResponse{Index: index}, err)
}

func respond[T any](message *T, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(message), nil
}
