package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/retry"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// ListJobs implements api.MaintenanceServiceHandler.
func (s Maintenance) ListJobs(ctx context.Context, req *connect.Request[api.ListJobsRequest]) (*connect.Response[api.ListJobsResponse], error) {
	return list(ctx, s.node, func(view *state.View, read *api.Read) *api.ListJobsResponse {
		res := health.JobsOf(s.node.Cached(view), health.PendingDeletes(view.Jobs(), time.Now()), req.Msg.Table, time.Now())
		res.Read = read
		return res
	})
}

// ListRuns implements api.MaintenanceServiceHandler.
func (s Maintenance) ListRuns(ctx context.Context, req *connect.Request[api.ListRunsRequest]) (*connect.Response[api.ListRunsResponse], error) {
	return list(ctx, s.node, func(view *state.View, read *api.Read) *api.ListRunsResponse {
		return &api.ListRunsResponse{Runs: health.RunsOf(view, req.Msg), Forgotten: view.Jobs().ForgottenRuns(), Read: read}
	})
}

// ListOrders implements api.MaintenanceServiceHandler.
func (s Maintenance) ListOrders(ctx context.Context, req *connect.Request[api.ListOrdersRequest]) (*connect.Response[api.ListOrdersResponse], error) {
	present, _, err := s.node.Read(ctx, model.Freshness{MinIndex: req.Msg.Index})
	if err != nil {
		return nil, err
	}
	var first uint64
	if req.Msg.Index == 0 { // One that is asked for by its index has usually just been given.
		first = s.firstRedoable(ctx, present)
	}
	return list(ctx, s.node, func(view *state.View, read *api.Read) *api.ListOrdersResponse {
		res := &api.ListOrdersResponse{Read: read}
		var askers askers
		for o, standing := range view.Standings() {
			if namesAsker(o) {
				askers = append(askers, o)
			} else if concerns(o, req.Msg.Table) && cmp.Or(req.Msg.Index, o.Index) == o.Index {
				order := orderOf(o)
				if order.UndoneAt = standing.UndoneAt; standing.Until != 0 && o.Index >= first && !state.PrecedesConversion(o) {
					order.UndoUntil = api.TimeOf(standing.Until)
				}
				res.Orders = append(res.Orders, order)
			}
		}
		if slices.Reverse(res.Orders); req.Msg.Table == "" && req.Msg.Index == 0 {
			res.Orders = withMemberEvents(res.Orders, view.Roster(), askers)
		}
		return res
	})
}

// firstRedoable goes by as much as the bucket shows in half of the caller's time.
func (s Maintenance) firstRedoable(ctx context.Context, view *state.View) uint64 {
	if s.surveyed == nil || view.OldestUndoable() == 0 {
		return 0
	}
	patience := retry.Limit
	if deadline, set := ctx.Deadline(); set {
		patience = time.Until(deadline)
	}
	ctx, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	store := bucket.Methods{Client: impatient{bucket.ClientOf(s.surveyed)}}
	first, _ := recovery.FirstRedoable(ctx, machine.System(), store, view, s.survey)
	return first
}

// impatient soon gives up on a silent bucket, since the history is needed most in an outage.
type impatient struct{ bucket.Client }

func (i impatient) Do(ctx context.Context, request bucket.Request) (bucket.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return i.Client.Do(ctx, request)
}

// concerns reports whether an order is about a table. Every order is about the table with no name.
func concerns(order *logpb.Order, table string) bool {
	return health.Wanted(table, order.Table) || slices.ContainsFunc(order.GetUndo().GetTables(), func(t *logpb.Undone_Table) bool { return t.Name == table })
}

// list answers with what build makes of the node's own state.
func list[T any](ctx context.Context, node *service.Service, build func(*state.View, *api.Read) *T) (*connect.Response[T], error) {
	var answer *T
	err := node.Report(ctx, func(view *state.View, read model.Read) { answer = build(view, api.ReadOf(read)) })
	return respond(answer, err)
}
