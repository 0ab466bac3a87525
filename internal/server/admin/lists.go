package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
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
	if _, _, err := s.node.Read(ctx, model.Freshness{MinIndex: req.Msg.Index}); err != nil {
		return nil, err
	}
	return list(ctx, s.node, func(view *state.View, read *api.Read) *api.ListOrdersResponse {
		res := &api.ListOrdersResponse{Read: read}
		listed, _ := s.node.Cached(view.ForPlanning())() // An undo itself finds what this misses.
		var askers askers
		for o, undoneAt := range view.Jobs().History() {
			if namesAsker(o) {
				askers = append(askers, o)
			} else if concerns(o, req.Msg.Table) && cmp.Or(req.Msg.Index, o.Index) == o.Index {
				order := orderOf(ctx, o)
				order.UndoneAt = undoneAt
				res.Orders = append(res.Orders, withDeadline(order, view, listed))
			}
		}
		// An order can be undone for longer than a busy history remembers it.
		if open := view.Jobs().Revocable(req.Msg.Index); open != nil && len(res.Orders) == 0 && health.Wanted(req.Msg.Table, open.Table) {
			order := &api.Order{Index: open.Index, Time: api.TimeOf(open.At), Table: open.Table, Action: "an order whose text the history has forgotten"}
			res.Orders = append(res.Orders, withDeadline(order, view, listed))
		}
		if slices.Reverse(res.Orders); req.Msg.Table == "" && req.Msg.Index == 0 {
			res.Orders = withMemberEvents(res.Orders, view.Roster(), askers)
		}
		return res
	})
}

// withDeadline says until when an order that is not final can be undone, or what stands in the way.
func withDeadline(order *api.Order, view *state.View, files jobs.Lister) *api.Order {
	if revocable := view.Jobs().Revocable(order.Index); revocable != nil {
		if order.BlockedBy = view.Jobs().Blocker(revocable, files, view.Clock().Now); order.BlockedBy == "" {
			order.UndoUntil = api.TimeOf(view.UndoUntil(revocable))
		}
	}
	return order
}

// concerns reports whether an order is about a table. Every order is about the table with no name.
func concerns(order *logpb.Order, table string) bool {
	names := func(edit *logpb.Order) bool { return health.Wanted(table, edit.Table) }
	return slices.ContainsFunc(tables.EditsOf(order), names) || slices.ContainsFunc(order.GetUndo().GetTables(), func(t *logpb.Undone_Table) bool { return t.Name == table })
}

// list answers with what build makes of the node's own state.
func list[T any](ctx context.Context, node *service.Service, build func(*state.View, *api.Read) *T) (*connect.Response[T], error) {
	var answer *T
	err := node.Report(ctx, func(view *state.View, read model.Read) { answer = build(view, api.ReadOf(read)) })
	return respond(answer, err)
}
