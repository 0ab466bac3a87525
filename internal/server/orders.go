package server

import (
	"context"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// maintenanceService has the changes of api.MaintenanceService in this file, and its lists in work.go.
type maintenanceService struct{ *Server }

func (s maintenanceService) SetRetention(ctx context.Context, req *connect.Request[api.SetRetentionRequest]) (*connect.Response[api.SetRetentionResponse], error) {
	keep, err := parseDuration("keep", req.Msg.Keep)
	if err != nil {
		return nil, err
	}
	policy := &logpb.Policy{Kind: jobs.Retention, Keep: keep}
	order := &logpb.Order{Table: req.Msg.Table, IfIndex: req.Msg.IfIndex, Action: &logpb.Order_Set{Set: policy}}
	res := &api.SetRetentionResponse{}
	if req.Msg.DryRun {
		res.Impact, err = s.rehearseRetention(ctx, order)
	} else {
		res.Index, err = s.order(ctx, req.Msg.Id, order)
	}
	return respond(res, err)
}

func (s maintenanceService) SetRollup(ctx context.Context, req *connect.Request[api.SetRollupRequest]) (*connect.Response[api.SetRollupResponse], error) {
	policy := &logpb.Policy{Kind: jobs.Rollup, Into: req.Msg.Into}
	var err error
	if policy.Window, err = parseDuration("window", req.Msg.Window); err == nil && req.Msg.Delay != nil {
		policy.Delay, err = parseDuration("delay", req.Msg.Delay)
	}
	if err != nil {
		return nil, err
	}
	index, err := s.order(ctx, req.Msg.Id, &logpb.Order{Table: req.Msg.Table, IfIndex: req.Msg.IfIndex, Action: &logpb.Order_Set{Set: policy}})
	return respond(&api.SetRollupResponse{Index: index}, err)
}

func (s maintenanceService) Delete(ctx context.Context, req *connect.Request[api.DeleteRequest]) (*connect.Response[api.DeleteResponse], error) {
	record, err := parseDelete(req.Msg)
	if err != nil {
		return nil, err
	}
	order := &logpb.Order{Table: req.Msg.Table, Action: &logpb.Order_Delete{Delete: record}}
	res := &api.DeleteResponse{}
	if req.Msg.DryRun {
		res, err = s.rehearseDelete(ctx, order)
	} else if res.Index, err = s.order(ctx, req.Msg.Id, order); err == nil {
		// The delete is saved, so failing to see it here must not read as a refusal.
		err = s.node.Replica().WaitApplied(ctx, res.Index)
	}
	if err != nil {
		return nil, err
	}
	res.FrozenRollups = s.node.Replica().View().Jobs().FrozenRollups(order.Table, jobs.SpanOf(record))
	return connect.NewResponse(res), nil
}

// parseDelete demands both ends of the span, so that a forgotten field deletes nothing.
func parseDelete(req *api.DeleteRequest) (*logpb.RowDelete, error) {
	if req.MinTime == nil || req.MaxTime == nil {
		return nil, model.Refuse(model.Invalid, "a delete needs both minTime and maxTime")
	}
	span, err := api.ParseSpan(req.MinTime, req.MaxTime)
	var id model.ID
	if err == nil && !req.DryRun {
		id, err = api.ParseID("id", req.Id)
	}
	record := &logpb.RowDelete{Id: id[:], MinTime: span.Min, MaxTime: span.Max, Shard: req.Shard}
	for _, name := range slices.Sorted(maps.Keys(req.Tags)) {
		record.Tags = append(record.Tags, &logpb.RowDelete_Tag{Name: name, Value: req.Tags[name]})
	}
	return record, err
}

func (s maintenanceService) ClearPolicy(ctx context.Context, req *connect.Request[api.PolicyRequest]) (*connect.Response[api.OrderResponse], error) {
	return s.changePolicy(ctx, req.Msg, func(o *logpb.Order, kind jobs.Kind) { o.Action = &logpb.Order_Clear{Clear: kind} })
}

func (s maintenanceService) PausePolicy(ctx context.Context, req *connect.Request[api.PolicyRequest]) (*connect.Response[api.OrderResponse], error) {
	return s.changePolicy(ctx, req.Msg, func(o *logpb.Order, kind jobs.Kind) { o.Action = &logpb.Order_Pause{Pause: kind} })
}

func (s maintenanceService) ResumePolicy(ctx context.Context, req *connect.Request[api.PolicyRequest]) (*connect.Response[api.OrderResponse], error) {
	return s.changePolicy(ctx, req.Msg, func(o *logpb.Order, kind jobs.Kind) { o.Action = &logpb.Order_Resume{Resume: kind} })
}

func (s maintenanceService) changePolicy(ctx context.Context, req *api.PolicyRequest, act func(*logpb.Order, jobs.Kind)) (*connect.Response[api.OrderResponse], error) {
	for _, kind := range policyKinds {
		if strings.EqualFold(req.Kind, jobs.KindName(kind)) {
			order := &logpb.Order{Table: req.Table, IfIndex: req.IfIndex}
			act(order, kind)
			return ordered(s.order(ctx, req.Id, order))
		}
	}
	return nil, model.Refuse(model.Invalid, `kind is %.64q; it must be "retention" or "rollup"`, req.Kind)
}

func (s maintenanceService) RetryJob(ctx context.Context, req *connect.Request[api.RetryJobRequest]) (*connect.Response[api.OrderResponse], error) {
	job, err := api.ParseID("job", req.Msg.Job)
	if err != nil {
		return nil, err
	}
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_Retry{Retry: job[:]}}))
}

func (s maintenanceService) HoldSweep(ctx context.Context, req *connect.Request[api.SweepRequest]) (*connect.Response[api.OrderResponse], error) {
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: true}}))
}

func (s maintenanceService) ReleaseSweep(ctx context.Context, req *connect.Request[api.SweepRequest]) (*connect.Response[api.OrderResponse], error) {
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: false}}))
}

func (s maintenanceService) ConfirmClock(ctx context.Context, req *connect.Request[api.ConfirmClockRequest]) (*connect.Response[api.OrderResponse], error) {
	wall, err := api.ParseTime("time", req.Msg.Time)
	if err != nil {
		return nil, err
	}
	return ordered(s.order(ctx, req.Msg.Id, &logpb.Order{Action: &logpb.Order_ConfirmClock{ConfirmClock: wall}}))
}

// order saves an order in the caller's name.
func (s maintenanceService) order(ctx context.Context, idText string, order *logpb.Order) (index uint64, err error) {
	id, err := api.ParseID("id", idText)
	if err != nil {
		return 0, err
	}
	if id.IsZero() {
		return 0, model.Refuse(model.Invalid, "id is zero")
	}
	if err := jobs.ValidateOrder(order); err != nil {
		return 0, err
	}
	order.By = callerName(ctx)
	command, err := state.EncodeJobs(id, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
	if err != nil {
		return 0, err
	}
	at, err := s.node.Propose(ctx, command)
	return at.Index, err
}

func parseDuration(field string, d *durationpb.Duration) (nanos int64, err error) {
	if !d.IsValid() {
		return 0, model.Refuse(model.Invalid, `%s is missing, or is not a duration such as "90s"`, field)
	}
	return int64(d.AsDuration()), nil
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
